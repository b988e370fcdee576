package io.callswitch.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Reads a client's socket once per round. In between, its input waits in the kernel and wakes no thread. */
public final class ReadPacer extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final EventLoopScheduler scheduler;
    private boolean reading = true;
    private boolean suspended;
    private boolean drained;

    public ReadPacer(Channel channel, EventLoopScheduler scheduler) {
        this.channel = channel;
        this.scheduler = scheduler;
    }

    public void startPacing() {
        if (scheduler.hasRounds()) {
            channel.pipeline().addFirst(this);
        }
    }

    /** Stops or resumes reading, independently of the pacing. */
    public void setReading(boolean reading) {
        this.reading = reading;
        updateAutoRead();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        drained = ((ByteBuf) message).isWritable();
        context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        if (drained && !suspended) {
            setSuspended(true);
            scheduler.runBeforeRoundReads(() -> setSuspended(false));
        }
    }

    private void setSuspended(boolean suspended) {
        this.suspended = suspended;
        updateAutoRead();
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(reading && !suspended);
    }
}

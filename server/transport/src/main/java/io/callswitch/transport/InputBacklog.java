package io.callswitch.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Measures for how long a thread's sockets have had more input than it reads. Confined to that thread. */
public final class InputBacklog {
    private static final long NO_BACKLOG = Long.MIN_VALUE;
    /** A smaller buffer is full only because the allocator has shrunk it. */
    private static final int MIN_FULL_READ_BYTES = 8192;

    private long longestNanos;

    /** Returns the longest backlog of any socket since the previous call. */
    public long takeLongestMicros() {
        long micros = longestNanos / 1000;
        longestNanos = 0;
        return micros;
    }

    /** Returns the first handler of one socket. */
    ChannelHandler createHandler() {
        return new ChannelInboundHandlerAdapter() {
            private long backlogStartNanos = NO_BACKLOG;

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                var bytes = (ByteBuf) message;
                if (bytes.isWritable() || bytes.readableBytes() < MIN_FULL_READ_BYTES) {
                    backlogStartNanos = NO_BACKLOG;
                } else if (backlogStartNanos == NO_BACKLOG) {
                    backlogStartNanos = System.nanoTime();
                } else {
                    longestNanos = Math.max(longestNanos, System.nanoTime() - backlogStartNanos);
                }
                context.fireChannelRead(message);
            }
        };
    }
}

package io.callswitch.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Holds each read of a socket, undecoded, until a scheduling function runs its handler. */
final class DeferredReads extends ChannelDuplexHandler {
    /** A client's last message before it disconnects is still delivered. A larger backlog is dropped. */
    private static final int MAX_FINAL_READ_BYTES = 1024;

    private final Consumer<IntSupplier> scheduleRead;
    private final Consumer<Boolean> setHolding;
    private final Queue<ByteBuf> reads = new ArrayDeque<>(1);

    /** {@code scheduleRead} gets a handler that returns its read's size. {@code setHolding} must stop and resume reading. */
    DeferredReads(Consumer<IntSupplier> scheduleRead, Consumer<Boolean> setHolding) {
        this.scheduleRead = scheduleRead;
        this.setHolding = setHolding;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        if (!reads.isEmpty() && bytes.readableBytes() > MAX_FINAL_READ_BYTES) {
            // Netty reads a paused socket only after its client has disconnected, and would then copy the whole
            // backlog.
            bytes.release();
            context.close();
            return;
        }
        reads.add(bytes);
        scheduleRead.accept(() -> deliverRead(context));
        setHolding.accept(!reads.isEmpty());
    }

    /** The TLS handler requests another read whenever one has produced no message. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (reads.isEmpty()) {
            context.read();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (!reads.isEmpty() && reads.element().readableBytes() <= MAX_FINAL_READ_BYTES) {
            context.fireChannelRead(reads.remove());
        }
        reads.forEach(ByteBuf::release);
        reads.clear();
        context.fireChannelInactive();
    }

    private int deliverRead(ChannelHandlerContext context) {
        if (reads.isEmpty()) {
            return 0;
        }
        int byteCount = reads.element().readableBytes();
        context.fireChannelRead(reads.remove());
        setHolding.accept(!reads.isEmpty());
        return byteCount;
    }
}

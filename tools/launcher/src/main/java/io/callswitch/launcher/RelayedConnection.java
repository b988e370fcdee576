package io.callswitch.launcher;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection through a relay of {@link LinkRelays}. Confined to that relay's thread. */
final class RelayedConnection {
    // The kernel would otherwise queue megabytes for a slow link, besides the sender's own buffer.
    static final int RECEIVE_BUFFER_BYTES = 128 * 1024;

    private final LinkRelays.Route route;
    private final Forwarder inbound;
    private @Nullable Forwarder outbound;

    RelayedConnection(LinkRelays.Route route, Channel socket) {
        this.route = route;
        inbound = new Forwarder(socket, /* fromDialer= */ true);
    }

    /** Connects, closes, pauses or resumes the sockets, as the route's faults require. */
    void updateSockets() {
        boolean forwardCut = route.isCut(/* fromDialer= */ true);
        boolean backwardCut = route.isCut(/* fromDialer= */ false);
        // Opening and closing a connection need both directions.
        boolean cut = forwardCut || backwardCut;
        if (outbound == null) {
            if (!inbound.socket.isOpen()) {
                route.removeConnection(this);
            } else if (!cut) {
                route.connectToListener(socket -> outbound = new Forwarder(socket, /* fromDialer= */ false));
            }
        } else if (!cut && (inbound.hasEnded() || outbound.hasEnded())) {
            route.removeConnection(this);
            inbound.closeAfterWrites();
            outbound.closeAfterWrites();
        } else {
            inbound.setReading(!forwardCut && outbound.socket.isActive() && outbound.socket.isWritable());
            outbound.setReading(!backwardCut && inbound.socket.isWritable());
        }
    }

    /** Writes what one socket receives to the other. */
    private final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel socket;
        private final boolean fromDialer;
        private final Queue<ByteBuf> delayedBuffers = new ArrayDeque<>();
        private int transmittingCount;

        Forwarder(Channel socket, boolean fromDialer) {
            this.socket = socket;
            this.fromDialer = fromDialer;
            socket.pipeline().addLast(this);
        }

        boolean hasEnded() {
            return !socket.isOpen() && delayedBuffers.isEmpty();
        }

        void setReading(boolean reading) {
            socket.config().setAutoRead(reading && transmittingCount == 0);
        }

        void closeAfterWrites() {
            socket.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var buffer = (ByteBuf) message;
            if (outbound == null) {
                // Netty reads a paused socket when its peer closes it. That dialer has not reached the listener.
                buffer.release();
                return;
            }
            long transmissionNanos = 0;
            long delayNanos = 0;
            for (SlowLink link : route.listSlowLinks(fromDialer)) {
                transmissionNanos =
                        Math.max(transmissionNanos, link.reserveBytes(buffer.readableBytes(), System.nanoTime()));
                delayNanos += link.delayNanos;
            }
            route.countBytes(fromDialer, buffer.readableBytes());
            delayedBuffers.add(buffer);
            if (transmissionNanos > 0) {
                transmittingCount++;
                setReading(false);
                runLater(transmissionNanos, () -> transmittingCount--);
            }
            if (transmissionNanos + delayNanos > 0) {
                runLater(transmissionNanos + delayNanos, this::forwardOldestBuffer);
            } else {
                forwardOldestBuffer();
            }
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            updateSockets();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            updateSockets();
        }

        @Override
        public void channelUnregistered(ChannelHandlerContext context) {
            updateSockets();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void forwardOldestBuffer() {
            Objects.requireNonNull(fromDialer ? outbound : inbound).socket.writeAndFlush(delayedBuffers.remove());
        }

        private void runLater(long delayNanos, Runnable task) {
            Runnable update = () -> {
                task.run();
                updateSockets();
            };
            var _ = socket.eventLoop().schedule(update, delayNanos, TimeUnit.NANOSECONDS);
        }
    }
}

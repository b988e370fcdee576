package io.callswitch.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a channel's socket without its pipeline. That needs no buffer per write, and any thread can do it while the
 * event loop waits. Bytes that the socket does not accept go to the pipeline, as do all bytes while that holds output. So
 * the order of the bytes and {@link Channel#isWritable} are as if the pipeline had sent everything.
 */
public final class DirectOutput {
    private static final int MAX_RECORD_CONTENT_BYTES = 16 << 10;

    /** The limit of TLS 1.2 (RFC 5246, section 6.2.3), which is above that of TLS 1.3, and the header. */
    private static final int MAX_RECORD_BYTES = MAX_RECORD_CONTENT_BYTES + 2048 + 5;

    private static final ScratchBuffer RECORDS = new ScratchBuffer();

    private final Channel channel;
    private final @Nullable Socket socket;
    private final @Nullable SSLEngine tlsEngine;
    private @Nullable Runnable completion;
    private @Nullable IntFunction<Runnable> deferralListener;

    /** The TLS handshake of {@code channel}, if any, must have finished. */
    public DirectOutput(Channel channel) {
        this.channel = channel;
        socket = channel instanceof UnixChannel unixChannel ? (Socket) unixChannel.fd() : null;
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        tlsEngine = tls == null ? null : tls.engine();
    }

    /**
     * Sends the readable part of the direct buffer {@code bytes}, which it neither changes nor retains. The event loop
     * must not use the channel until it has called {@link #completeSend}.
     *
     * @param copier returns a buffer with the same content, which this object then owns
     */
    public void sendBytes(ByteBuf bytes, Supplier<ByteBuf> copier) {
        if (!channel.isActive()) {
            return;
        }
        if (socket == null || hasPendingOutput()) {
            deferWrite(channel, copier.get());
        } else if (tlsEngine != null) {
            sendEncrypted(socket, tlsEngine, bytes);
        } else {
            int sentCount = trySend(socket, bytes);
            if (sentCount < bytes.readableBytes()) {
                deferWrite(channel, copier.get().skipBytes(sentCount));
            }
        }
    }

    /** {@code listener} gets the size of each buffer that goes to the pipeline, on the event loop. Its result runs once that is sent or discarded. */
    public void setDeferralListener(IntFunction<Runnable> listener) {
        deferralListener = listener;
    }

    /** Passes what {@link #sendBytes} left unsent to the pipeline. Must be called on the event loop. */
    public void completeSend() {
        Runnable task = completion;
        if (task != null) {
            completion = null;
            task.run();
        }
    }

    /** Netty's count includes the queue of the TLS handler. */
    private boolean hasPendingOutput() {
        return channel.unsafe().outboundBuffer().totalPendingWriteBytes() > 0;
    }

    private void deferWrite(ChannelOutboundInvoker target, ByteBuf bytes) {
        completion = () -> {
            if (deferralListener == null) {
                target.writeAndFlush(bytes, channel.voidPromise());
            } else {
                Runnable onReleased = deferralListener.apply(bytes.capacity());
                target.writeAndFlush(bytes)
                        .addListener(_ -> onReleased.run())
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            }
        };
    }

    private void sendEncrypted(Socket socket, SSLEngine engine, ByteBuf bytes) {
        try {
            ByteBuf records = encryptBytes(engine, bytes);
            if (records.skipBytes(trySend(socket, records)).isReadable()) {
                deferWrite(
                        channel.pipeline().context(SslHandler.class),
                        channel.alloc().ioBuffer(records.readableBytes()).writeBytes(records));
            }
        } catch (SSLException exception) {
            completion = channel::close;
        }
    }

    private static ByteBuf encryptBytes(SSLEngine engine, ByteBuf bytes) throws SSLException {
        ByteBuf records = RECORDS.getEmptyBuffer();
        for (int index = bytes.readerIndex(); index < bytes.writerIndex(); ) {
            SSLEngineResult result = engine.wrap(
                    bytes.internalNioBuffer(index, Math.min(bytes.writerIndex() - index, MAX_RECORD_CONTENT_BYTES)),
                    records.ensureWritable(MAX_RECORD_BYTES)
                            .internalNioBuffer(records.writerIndex(), MAX_RECORD_BYTES));
            if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
                throw new SSLException("The TLS session accepts no data: " + result);
            }
            index += result.bytesConsumed();
            records.writerIndex(records.writerIndex() + result.bytesProduced());
        }
        return records;
    }

    /** Returns the number of bytes sent. After an error it is 0, so that the pipeline's write fails and closes the channel. */
    private static int trySend(Socket socket, ByteBuf bytes) {
        ByteBuffer buffer = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
        IoCounters.SOCKET_WRITES.increment();
        try {
            return socket.send(buffer, buffer.position(), buffer.limit());
        } catch (IOException exception) {
            return 0;
        }
    }
}

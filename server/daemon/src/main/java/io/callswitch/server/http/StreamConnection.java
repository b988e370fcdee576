package io.callswitch.server.http;

import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FlushTask;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** The output of a server-sent event stream or a WebSocket. Use it only on the connection's scheduler. */
public final class StreamConnection {
    /** How long {@link #close} waits for a client to read the remaining output and to disconnect. */
    private static final long CLOSE_TIMEOUT_MICROS = TimeUnit.MICROSECONDS.convert(HttpServer.UNACKNOWLEDGED_TIMEOUT);

    /** Each of a gateway's streams may hold one read. */
    static final int MAX_DEFERRED_READ_BYTES = 4096;

    private final Channel channel;
    private final EventLoopScheduler scheduler;
    private final boolean webSocket;
    private final FlushTask flushTask;
    private final StreamListener listener;
    private boolean listenerNotified;
    private boolean closing;
    private boolean reading = true;
    private boolean holdingRead;

    StreamConnection(Channel channel, EventLoopScheduler scheduler, boolean webSocket, StreamListener listener) {
        this.listener = listener;
        this.channel = channel;
        this.scheduler = scheduler;
        this.webSocket = webSocket;
        this.flushTask = new FlushTask(scheduler, channel::flush);
    }

    public ByteBufAllocator getAllocator() {
        return channel.alloc();
    }

    /**
     * Takes ownership of {@code bytes} and sends them unchanged at the end of the cycle. On a WebSocket they must be
     * whole frames (see {@link WebSocketFrames}). The caller bounds the buffered bytes with {@link #isWritable}.
     */
    public void write(ByteBuf bytes) {
        if (closing || !channel.isActive()) {
            bytes.release();
            return;
        }
        channel.write(bytes, channel.voidPromise());
        flushTask.requestFlush();
    }

    public boolean isWritable() {
        return !closing && channel.isWritable();
    }

    /** Stops or resumes reading from the socket. Messages that were already read are still delivered. */
    public void setReading(boolean reading) {
        this.reading = reading;
        channel.config().setAutoRead((reading || closing) && !holdingRead);
    }

    /** From now on, each read waits until {@code scheduleRead} runs its handler, which returns its size. */
    public void deferReads(Consumer<IntSupplier> scheduleRead) {
        channel.config().<ReceiveBufferAllocator>getRecvByteBufAllocator().setMaxReadBytes(MAX_DEFERRED_READ_BYTES);
        channel.pipeline().addFirst(new DeferredReads(scheduleRead, holding -> {
            holdingRead = holding;
            setReading(reading);
        }));
    }

    /** From now on, a busy thread reads the socket once per round. */
    public void paceReads() {
        scheduler.paceReads(channel);
    }

    /** Sends what was written, then closes the connection. Idempotent. */
    public void close() {
        closeWithStatus(WebSocketCloseStatus.NORMAL_CLOSURE);
    }

    /** Closes the connection with a TCP reset, which discards the output that the client has not received. */
    public void reset() {
        if (channel.isActive()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.close();
        }
    }

    boolean isClosing() {
        return closing;
    }

    /** Ends the stream for its listener at once, since the client can keep the socket open for {@code CLOSE_TIMEOUT_MICROS}. */
    void abortWithStatus(WebSocketCloseStatus status) {
        closeWithStatus(status);
        notifyClosed();
    }

    void notifyClosed() {
        if (!listenerNotified) {
            listenerNotified = true;
            scheduler.execute(listener::onClosed);
        }
    }

    private void closeWithStatus(WebSocketCloseStatus status) {
        if (closing) {
            return;
        }
        closing = true;
        setReading(true);
        channel.writeAndFlush(webSocket ? new CloseWebSocketFrame(status) : Unpooled.EMPTY_BUFFER)
                .addListener(_ -> shutDownOutput());
        var timeout = scheduler.schedule(CLOSE_TIMEOUT_MICROS, channel::close);
        channel.closeFuture().addListener(_ -> timeout.cancel());
    }

    /**
     * Leaves the input open until the client disconnects. A closed socket answers input with a reset and discards its
     * unsent output, which ends with the reason for the close (RFC 6455, section 7.1.1).
     */
    private void shutDownOutput() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        ChannelFuture tlsClosed = tls == null ? channel.newSucceededFuture() : tls.closeOutbound();
        tlsClosed.addListener(
                _ -> ((DuplexChannel) channel).shutdownOutput().addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
    }
}

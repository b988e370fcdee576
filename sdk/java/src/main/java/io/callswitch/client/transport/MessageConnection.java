package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A long-lived connection that receives JSON messages. Confined to its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A close has no failure to handle.
public abstract class MessageConnection extends SimpleChannelInboundHandler<Object> implements MessageSink {
    static final int MAX_MESSAGE_BYTES = 16 << 20;

    final Connector connector;
    final Endpoint endpoint;
    final String path;
    final HttpHeaders additionalHeaders = new DefaultHttpHeaders();
    final DeferredInput deferredInput = new DeferredInput(this::reportReadComplete);
    private final Listener listener;
    private @Nullable Channel channel;
    private boolean open;
    private boolean closed;
    private boolean resumeScheduled;

    /** Receives a connection's messages. Nothing but {@link #releaseMessages} is called after {@link #close} or {@link #onFailure}. */
    public interface Listener extends MessageSink {
        /** Called when the node has accepted the request. */
        default void onOpen() {}

        /** Called after the messages of one read from the socket, and within a read that decompresses to many bytes. */
        default void onReadComplete() {}

        void onFailure(CallswitchException failure);
    }

    MessageConnection(Connector connector, Endpoint endpoint, String path, Listener listener) {
        this.connector = connector;
        this.endpoint = endpoint;
        this.path = path;
        this.listener = listener;
    }

    /** Must precede {@link #connect}. */
    public final void setRequestHeader(String name, String value) {
        additionalHeaders.set(name, value);
    }

    /** Starts to connect. The listener is not called before this method returns. */
    public final void connect(EventLoop loop) {
        ChannelFuture connection = connector.connect(loop, endpoint, this);
        channel = connection.channel();
        connection.addListener(ignored -> {
            if (!connection.isSuccess()) {
                loop.execute(() -> fail(Responses.createConnectionError(endpoint, false, connection.cause())));
            }
        });
    }

    /** Stops or resumes reading from the socket, which applies backpressure to the node. */
    public final void setReading(boolean reading) {
        deferredInput.setPaused(!reading);
        getChannel().config().setAutoRead(deferredInput.acceptsInput());
        if (reading && deferredInput.hasTasks() && !resumeScheduled) {
            resumeScheduled = true;
            getChannel().eventLoop().execute(this::resumeDeferredInput);
        }
    }

    private void resumeDeferredInput() {
        resumeScheduled = false;
        try {
            deferredInput.runTasks();
            reportReadComplete();
            getChannel().config().setAutoRead(deferredInput.acceptsInput());
        } catch (RuntimeException | Error cause) {
            fail(Responses.createConnectionError(endpoint, open, cause));
        }
    }

    /** Ends the calls of the listener as {@link #close} does, but leaves the socket open. */
    public final void detachListener() {
        closed = true;
        deferredInput.discardTasks();
    }

    public final void close() {
        detachListener();
        // A channel whose socket could not be created, as with no free file descriptor, has no event loop.
        if (getChannel().isRegistered()) {
            getChannel().close();
        }
    }

    /** Closes the connection and reports {@code failure} to the listener, unless it is closed already. */
    public final void fail(CallswitchException failure) {
        if (!closed) {
            close();
            listener.onFailure(failure);
        }
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {
        reportReadComplete();
    }

    private void reportReadComplete() {
        if (!closed) {
            listener.onReadComplete();
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        CallswitchException failure = Responses.createConnectionError(endpoint, open, null);
        if (deferredInput.hasTasks()) {
            deferredInput.addTask(() -> fail(failure));
        } else {
            fail(failure);
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(Responses.createConnectionError(endpoint, open, cause));
    }

    final Channel getChannel() {
        return Objects.requireNonNull(channel);
    }

    final boolean isOpen() {
        return open && !closed;
    }

    final void reportOpen() {
        open = true;
        if (!closed) {
            listener.onOpen();
        }
    }

    @Override
    public final void onMessage(byte[] bytes, int start, int end) {
        if (!closed) {
            listener.onMessage(bytes, start, end);
        }
    }

    @Override
    public final void releaseMessages() {
        listener.releaseMessages();
    }
}

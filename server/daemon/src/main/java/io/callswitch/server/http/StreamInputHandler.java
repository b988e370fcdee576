package io.callswitch.server.http;

import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.runtime.Scheduler;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import org.jspecify.annotations.Nullable;

/** Passes a stream's input to its listener and answers WebSocket control frames. */
final class StreamInputHandler extends SimpleChannelInboundHandler<Object> {
    private final StreamConnection connection;
    private final StreamListener listener;
    private final Scheduler scheduler;
    private boolean writingPong;
    private byte @Nullable [] unansweredPing;

    StreamInputHandler(StreamConnection connection, StreamListener listener, Scheduler scheduler) {
        this.connection = connection;
        this.listener = listener;
        this.scheduler = scheduler;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (connection.isClosing()) {
            return;
        }
        switch (message) {
            case byte[] text -> handleText(text);
            case TextWebSocketFrame text -> handleText(ByteBufUtil.getBytes(text.content()));
            case PingWebSocketFrame ping -> answerPing(context, ByteBufUtil.getBytes(ping.content()));
            case CloseWebSocketFrame _ -> connection.abortWithStatus(WebSocketCloseStatus.NORMAL_CLOSURE);
            case BinaryWebSocketFrame _ -> connection.abortWithStatus(WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
            default -> {}
        }
    }

    private void handleText(byte[] text) {
        if (UnsafeByteOperations.unsafeWrap(text).isValidUtf8()) {
            listener.onTextMessage(text);
        } else {
            connection.abortWithStatus(WebSocketCloseStatus.INVALID_PAYLOAD_DATA);
        }
    }

    /** Buffers at most one pong. Of the pings that arrive meanwhile, RFC 6455 requires an answer only to the last. */
    private void answerPing(ChannelHandlerContext context, byte[] payload) {
        if (writingPong) {
            unansweredPing = payload;
            return;
        }
        writingPong = true;
        unansweredPing = null;
        context.writeAndFlush(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload)))
                .addListener(_ -> {
                    writingPong = false;
                    if (unansweredPing != null && !connection.isClosing()) {
                        answerPing(context, unansweredPing);
                    }
                });
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (connection.isWritable()) {
            // Deferred to the next cycle, so that a fast reader cannot hold the thread in one flush.
            scheduler.execute(() -> {
                if (connection.isWritable()) {
                    listener.onWritable();
                }
            });
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        switch (cause) {
            case CorruptedWebSocketFrameException corrupted -> connection.abortWithStatus(corrupted.closeStatus());
            case TooLongFrameException _ -> connection.abortWithStatus(WebSocketCloseStatus.MESSAGE_TOO_BIG);
            default -> HttpConnection.closeAfterError(context, cause);
        }
    }
}

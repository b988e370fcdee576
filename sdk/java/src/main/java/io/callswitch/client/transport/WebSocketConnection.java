package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.CallswitchException.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker13;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.util.Arrays;

/** A WebSocket with one JSON message in each text frame, and compressed server-sent events in each binary frame. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in channelInactive.
public final class WebSocketConnection extends MessageConnection {
    private final WebSocketClientHandshaker handshaker;
    private final WebSocketParser parser = new WebSocketParser(new FrameListener());
    private boolean flushScheduled;

    public WebSocketConnection(Connector connector, Endpoint endpoint, String path, Listener listener) {
        super(connector, endpoint, path, listener);
        handshaker =
                new WebSocketClientHandshaker13(
                        endpoint.getUrl().resolve(endpoint.resolvePath(path)),
                        WebSocketVersion.V13,
                        null,
                        /* allowExtensions= */ false,
                        connector.createHeaders(endpoint),
                        MAX_MESSAGE_BYTES,
                        /* performMasking= */ true,
                        /* allowMaskMismatch= */ false,
                        /* forceCloseTimeoutMillis= */ -1) {
                    @Override
                    protected FullHttpRequest newHandshakeRequest() {
                        FullHttpRequest request = super.newHandshakeRequest();
                        request.headers().remove(HttpHeaderNames.ORIGIN).add(additionalHeaders);
                        return request;
                    }

                    @Override
                    protected WebSocketFrameDecoder newWebsocketDecoder() {
                        return new PassThroughDecoder();
                    }
                };
    }

    /** Sends a message on the open connection. The messages of one event loop cycle share one socket write. */
    public void sendMessage(byte[] json) {
        Channel channel = getChannel();
        channel.write(new TextWebSocketFrame(Unpooled.wrappedBuffer(json)), channel.voidPromise());
        if (!flushScheduled) {
            flushScheduled = true;
            channel.eventLoop().execute(() -> {
                flushScheduled = false;
                channel.flush();
            });
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.pipeline()
                .addBefore(context.name(), null, new UpgradeDetector())
                .addBefore(context.name(), null, new HttpObjectAggregator(MAX_MESSAGE_BYTES));
        handshaker.handshake(context.channel());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (message instanceof ByteBuf chunk) {
            parser.parseChunk(chunk);
        } else if (message instanceof FullHttpResponse response) {
            if (response.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS)) {
                handshaker.finishHandshake(context.channel(), response);
                reportOpen();
            } else {
                fail(CallswitchException.fromResponse(
                        response.status().code(), Responses.parseBody(response, response.content())));
            }
        }
    }

    private static final class PassThroughDecoder extends ChannelInboundHandlerAdapter
            implements WebSocketFrameDecoder {}

    private final class FrameListener implements WebSocketParser.Listener {
        private final ChunkParser decompressor =
                new FrameDecompressor(new ServerSentEventParser(WebSocketConnection.this), deferredInput);

        @Override
        public void onMessage(byte[] bytes, int start, int end) {
            if (!deferredInput.hasTasks()) {
                WebSocketConnection.this.onMessage(bytes, start, end);
                return;
            }
            byte[] message = Arrays.copyOfRange(bytes, start, end);
            deferredInput.addTask(() -> {
                WebSocketConnection.this.onMessage(message, 0, message.length);
                releaseMessages();
            });
        }

        @Override
        public void releaseMessages() {
            WebSocketConnection.this.releaseMessages();
        }

        @Override
        public void onBinaryFragment(byte[] bytes, int start, int end) {
            decompressor.parseBytes(bytes, start, end);
        }

        @Override
        public void onPing(byte[] payload) {
            getChannel().writeAndFlush(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload)));
        }

        @Override
        public void onClose() {
            getChannel().close();
        }
    }

    /**
     * Detects a proxy that removes the {@code Upgrade} header, as nginx does by default. A node then refuses the command
     * route, and answers any other with an event stream, whose end the aggregator would wait for.
     */
    private final class UpgradeDetector extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            HttpResponseStatus statusWithoutUpgrade =
                    path.equals(CommandSocket.PATH) ? HttpResponseStatus.BAD_REQUEST : HttpResponseStatus.OK;
            if (message instanceof HttpResponse response && response.status().equals(statusWithoutUpgrade)) {
                endpoint.disableWebSocket();
                String detail = endpoint + " answered a WebSocket upgrade with status " + response.status();
                fail(CallswitchException.createLocal("connection_failed", Outcome.REFUSED, detail, null));
            }
            context.fireChannelRead(message);
            context.pipeline().remove(this);
        }
    }
}

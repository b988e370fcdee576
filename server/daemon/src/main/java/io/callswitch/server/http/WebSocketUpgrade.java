package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.util.concurrent.TimeUnit;

/** The WebSocket opening handshake. */
final class WebSocketUpgrade {
    static final String VERSION = "13";

    /** By default, Debian's haproxy closes a connection after 50 idle seconds, and nginx after 60. */
    private static final long PING_INTERVAL_SECONDS = 20;

    /** Above the request limit, so that a slightly oversized command gets a 413 reply and not a closed connection. */
    private static final int MAX_MESSAGE_BYTES = 4 * HttpServer.MAX_REQUEST_BYTES;

    private static final WebSocketDecoderConfig DECODER_CONFIG = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .closeOnProtocolViolation(false)
            .build();

    private WebSocketUpgrade() {}

    static boolean isRequested(Request request) {
        return request.headers().contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
    }

    static void validateHeaders(HttpHeaders headers) {
        if (!headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
                || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)
                || !VERSION.equals(headers.get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
            throw new ProblemException(
                    ErrorCode.INVALID_REQUEST,
                    "A WebSocket upgrade needs Connection: Upgrade, Sec-WebSocket-Key and Sec-WebSocket-Version: 13.");
        }
    }

    /** Sends the 101 response, adds the frame codec to the pipeline and starts the pings. */
    static void acceptUpgrade(Channel channel, Request request) {
        var message = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, request.method(), request.rawPath());
        message.headers().set(request.headers());
        new WebSocketServerHandshaker13(request.rawPath(), null, DECODER_CONFIG).handshake(channel, message);
        // Netty removes the HTTP encoder by name once the socket has taken the response, and frames may precede that.
        ChannelHandlerContext encoder = channel.pipeline().context(HttpResponseEncoder.class);
        if (encoder != null) {
            channel.pipeline().replace(encoder.name(), encoder.name(), new ChannelOutboundHandlerAdapter());
        }
        channel.pipeline()
                .addBefore(
                        channel.pipeline().context(WebSocketFrameDecoder.class).name(), null, new TextFrameDecoder());
        channel.pipeline().addLast(new WebSocketFrameAggregator(MAX_MESSAGE_BYTES));
        var pings = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> sendPing(channel), PING_INTERVAL_SECONDS, PING_INTERVAL_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> pings.cancel(false));
    }

    private static void sendPing(Channel channel) {
        if (channel.isWritable()) {
            channel.writeAndFlush(new PingWebSocketFrame());
        }
    }
}

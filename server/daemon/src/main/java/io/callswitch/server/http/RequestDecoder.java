package io.callswitch.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ByteProcessor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes requests, and exposes the state of an incomplete one, which Netty's {@code HttpServerCodec} hides. */
final class RequestDecoder extends HttpRequestDecoder {
    private static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;
    private static final int MAX_HEADER_BYTES = 16 * 1024;

    private boolean incomplete;
    private @Nullable HttpRequest latestRequest;

    RequestDecoder() {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES));
    }

    boolean hasIncompleteRequest() {
        return incomplete;
    }

    /** Returns the latest request with the headers that are decoded so far, or null if it has no valid request line. */
    @Nullable
    HttpRequest getLatestRequest() {
        return latestRequest;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) throws Exception {
        // RFC 9112 allows empty lines between requests.
        if (!incomplete) {
            incomplete = input.forEachByte(ByteProcessor.FIND_NON_CRLF) >= 0;
            latestRequest = null;
        }
        super.decode(context, input, messages);
        if (!messages.isEmpty() && messages.getLast() instanceof LastHttpContent) {
            incomplete = false;
        }
    }

    @Override
    protected HttpMessage createMessage(String[] requestLine) throws Exception {
        var request = (HttpRequest) super.createMessage(requestLine);
        latestRequest = request;
        return request;
    }

    /** RFC 9112 requires the close, because a proxy may have used the other length. */
    @Override
    protected void handleTransferEncodingChunkedWithContentLength(HttpMessage message) {
        super.handleTransferEncodingChunkedWithContentLength(message);
        HttpUtil.setKeepAlive(message, false);
    }
}

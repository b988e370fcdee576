package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.server.auth.TenantSelector;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A complete, decoded request that holds no pooled buffer. */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared, and the parsers need an array.
record Request(
        HttpMethod method,
        String rawPath,
        List<String> segments,
        Map<String, List<String>> query,
        HttpHeaders headers,
        byte[] body,
        boolean keepAlive,
        boolean acceptsChunks) {

    /** Copies {@code message}, or throws a {@link ProblemException} if it is malformed. */
    static Request decode(FullHttpRequest message) {
        Throwable failure = message.decoderResult().cause();
        if (failure != null) {
            throw new ProblemException(
                    failure instanceof TooLongFrameException ? ErrorCode.REQUEST_TOO_LARGE : ErrorCode.INVALID_REQUEST,
                    "Invalid HTTP request: " + failure.getMessage());
        }
        try {
            // By default, the decoder drops every parameter after the first 1,024.
            var uri = QueryStringDecoder.builder().maxParams(Integer.MAX_VALUE).build(message.uri());
            List<String> segments = new ArrayList<>();
            for (String segment : Router.splitPath(uri.rawPath())) {
                segments.add(segment.indexOf('%') < 0 ? segment : new QueryStringDecoder(segment).path());
            }
            return new Request(
                    message.method(),
                    uri.rawPath(),
                    segments,
                    uri.parameters(),
                    message.headers(),
                    ByteBufUtil.getBytes(message.content()),
                    HttpUtil.isKeepAlive(message),
                    !message.protocolVersion().equals(HttpVersion.HTTP_1_0));
        } catch (IllegalArgumentException _) {
            throw new ProblemException(ErrorCode.INVALID_REQUEST, "The URL has an invalid percent-encoding.");
        }
    }

    /** Returns the values of the parameter and the header that select a tenant. */
    List<String> listNamedTenants() {
        List<String> parameters = query.getOrDefault(TenantSelector.QUERY_PARAMETER, List.of());
        return headers.contains(TenantSelector.HEADER)
                ? Stream.concat(parameters.stream(), headers.getAll(TenantSelector.HEADER).stream())
                        .distinct()
                        .toList()
                : parameters;
    }
}

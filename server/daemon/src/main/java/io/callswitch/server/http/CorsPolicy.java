package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;

/**
 * Decides which origins' pages may call the API. Netty's {@code CorsHandler} cannot serve pipelined requests: it answers
 * a preflight ahead of earlier responses, and gives each response the origin of the latest request.
 */
record CorsPolicy(List<String> allowedOrigins) {
    private static final String ANY_ORIGIN = "*";
    private static final int MAX_AGE_SECONDS = 3600;

    boolean isPreflight(Request request) {
        return !allowedOrigins.isEmpty()
                && request.method().equals(HttpMethod.OPTIONS)
                && request.headers().contains(HttpHeaderNames.ORIGIN)
                && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
    }

    /** The response allows nothing until {@link #addOriginHeaders} has accepted the request's origin. */
    static FullHttpResponse createPreflightResponse() {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, PATCH, DELETE")
                .set(
                        HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
                        "authorization, content-type, idempotency-key, last-event-id, callswitch-resume-epoch, callswitch-barriers, callswitch-tenant")
                .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, MAX_AGE_SECONDS)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, 0);
        return response;
    }

    void addOriginHeaders(HttpHeaders requestHeaders, HttpHeaders responseHeaders) {
        String origin = requestHeaders.get(HttpHeaderNames.ORIGIN);
        if (origin != null && isAllowed(origin)) {
            responseHeaders
                    .set(
                            HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN,
                            allowedOrigins.contains(ANY_ORIGIN) ? ANY_ORIGIN : origin)
                    .add(HttpHeaderNames.VARY, HttpHeaderNames.ORIGIN);
        }
    }

    /** Browsers apply no CORS check to a WebSocket, so the server must refuse a page of another origin. */
    void requireAllowedOrigin(Request request) {
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        if (origin != null
                && !isAllowed(origin)
                && !origin.endsWith("://" + request.headers().get(HttpHeaderNames.HOST))) {
            throw new ProblemException(ErrorCode.FORBIDDEN, "The Origin header names no origin of http.cors_origins.");
        }
    }

    private boolean isAllowed(String origin) {
        return allowedOrigins.contains(ANY_ORIGIN) || allowedOrigins.contains(origin);
    }
}

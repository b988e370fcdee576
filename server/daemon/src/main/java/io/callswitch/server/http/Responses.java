package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;

/** Builds complete responses. */
final class Responses {
    private Responses() {}

    static FullHttpResponse createResponse(int status, CharSequence contentType, byte[] body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set("x-content-type-options", "nosniff");
        return response;
    }

    static FullHttpResponse createProblemResponse(Problem problem) {
        byte[] body = Json.write(generator -> ProblemJson.write(generator, problem));
        FullHttpResponse response = createResponse(problem.code().getStatus(), "application/problem+json", body);
        if (problem.code() == ErrorCode.UNAUTHORIZED) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        } else if (isTemporary(problem)) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        return response;
    }

    /** Refuses an {@code EventSource} with status 200, because it never reconnects after any other status. */
    static FullHttpResponse createEventStreamRefusal(Problem problem, int retryMillis) {
        byte[] data = Json.write(generator -> {
            generator.writeStartObject();
            generator.writeStringProperty("type", "closing");
            ProblemJson.writeClosingProperties(generator, problem, retryMillis);
            generator.writeEndObject();
        });
        String body = "retry: " + retryMillis + "\nevent: closing\ndata: " + new String(data, StandardCharsets.UTF_8)
                + "\n\n";
        return createResponse(200, HttpHeaderValues.TEXT_EVENT_STREAM, body.getBytes(StandardCharsets.UTF_8));
    }

    static boolean isTemporary(Problem problem) {
        return problem.code() == ErrorCode.OVERLOADED || problem.code() == ErrorCode.UNAVAILABLE;
    }
}

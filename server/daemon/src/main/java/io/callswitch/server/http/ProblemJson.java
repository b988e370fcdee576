package io.callswitch.server.http;

import io.callswitch.protocol.Problem;
import io.netty.handler.codec.http.HttpResponseStatus;
import tools.jackson.core.JsonGenerator;

/** Writes RFC 9457 problem documents. */
public final class ProblemJson {
    private ProblemJson() {}

    /** Writes the properties of a stream's {@code closing} message, after its {@code type}. */
    public static void writeClosingProperties(JsonGenerator generator, Problem problem, long retryMillis) {
        generator.writeStringProperty("reason", problem.detail());
        generator.writeStringProperty("code", Json.formatEnum(problem.code()));
        generator.writeNumberProperty("retry_ms", retryMillis);
    }

    public static void write(JsonGenerator generator, Problem problem) {
        int status = problem.code().getStatus();
        generator.writeStartObject();
        generator.writeStringProperty("type", "about:blank");
        generator.writeStringProperty(
                "title", HttpResponseStatus.valueOf(status).reasonPhrase());
        generator.writeNumberProperty("status", status);
        generator.writeStringProperty("detail", problem.detail());
        generator.writeStringProperty("code", Json.formatEnum(problem.code()));
        generator.writeStringProperty("outcome", Json.formatEnum(problem.outcome()));
        if (!problem.callId().isEmpty()) {
            generator.writeStringProperty("call_id", problem.callId());
        }
        if (!problem.successors().isEmpty()) {
            Json.writeStrings(generator, "successors", problem.successors());
        }
        if (problem.retryAfterMillis() > 0) {
            generator.writeNumberProperty("retry_after_ms", problem.retryAfterMillis());
        }
        if (problem.offsetLost()) {
            generator.writeBooleanProperty("offset_lost", true);
        }
        generator.writeEndObject();
    }
}

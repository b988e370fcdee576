package io.callswitch.client.model;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A failed request. {@link #getOutcome} says whether it may have taken effect. */
public final class CallswitchException extends RuntimeException {
    private final int status;
    private final Outcome outcome;
    private final JsonNode problem;
    private final @Nullable String requestId;

    /** The effect of a failed request. */
    public enum Outcome {
        /** Final: the request had no effect, and a retry returns the same. */
        REJECTED,
        /** The request had no effect, and may be retried. */
        REFUSED,
        /** The request may have taken effect. Retry it with the same request id. */
        UNKNOWN,
        /** The original outcome is no longer stored. */
        EXPIRED
    }

    private CallswitchException(
            int status, Outcome outcome, JsonNode problem, @Nullable Throwable cause, @Nullable String requestId) {
        super(
                problem.path("code").asString("HTTP " + status) + ": "
                        + problem.path("detail").asString(problem.toString()),
                cause,
                true,
                false);
        this.status = status;
        this.outcome = outcome;
        this.problem = problem;
        this.requestId = requestId;
    }

    /** Wraps an error response. Without an {@code outcome}, as from a proxy, {@code status} determines it. */
    public static CallswitchException fromResponse(int status, JsonNode problem) {
        Outcome outcome = switch (problem.path("outcome").asString("")) {
            case "rejected" -> Outcome.REJECTED;
            case "refused" -> Outcome.REFUSED;
            case "unknown" -> Outcome.UNKNOWN;
            case "expired" -> Outcome.EXPIRED;
            default ->
                status >= 500 ? Outcome.UNKNOWN : (status == 408 || status == 429) ? Outcome.REFUSED : Outcome.REJECTED;
        };
        return new CallswitchException(status, outcome, problem, null, null);
    }

    /** Describes a failure that the SDK detected itself. */
    public static CallswitchException createLocal(
            String code, Outcome outcome, String detail, @Nullable Throwable cause) {
        JsonNode problem = Json.MAPPER
                .createObjectNode()
                .put("code", code)
                .put("outcome", outcome.name().toLowerCase(Locale.ROOT))
                .put("detail", detail);
        return new CallswitchException(0, outcome, problem, cause, null);
    }

    /** Returns this failure for the command with {@code requestId}. */
    public CallswitchException withRequestId(String requestId) {
        JsonNode identified =
                problem instanceof ObjectNode object ? object.deepCopy().put("request_id", requestId) : problem;
        return new CallswitchException(status, outcome, identified, getCause(), requestId);
    }

    /** Returns the id of a failed command. After {@link Outcome#UNKNOWN}, send the command again with this id. */
    public Optional<String> getRequestId() {
        return Optional.ofNullable(requestId);
    }

    /** Returns the HTTP status, or 0 if the SDK detected the failure itself. */
    public int getStatus() {
        return status;
    }

    public String getCode() {
        return problem.path("code").asString("");
    }

    public Outcome getOutcome() {
        return outcome;
    }

    /** Returns the calls that replaced the addressed one, for the code {@code call_superseded}. */
    public List<String> getSuccessors() {
        return problem.path("successors").valueStream().map(JsonNode::asString).toList();
    }

    /** Returns how long the cluster asks the client to wait before it retries. */
    public Optional<Duration> getRetryAfter() {
        JsonNode millis = problem.path("retry_after_ms");
        return millis.isIntegralNumber() ? Optional.of(Duration.ofMillis(millis.asLong())) : Optional.empty();
    }

    /** Returns the RFC 9457 problem document, with the {@code request_id} of a failed command. */
    public JsonNode getProblem() {
        return problem;
    }

    /** Returns whether the same request, with the same token, may succeed later or on another node. */
    public boolean isRetryable() {
        return (outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN) && status != 401 && status != 403;
    }
}

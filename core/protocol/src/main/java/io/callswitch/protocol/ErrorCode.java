package io.callswitch.protocol;

/** The API's errors. The public {@code code} is the constant's name in lower case. */
public enum ErrorCode {
    INVALID_REQUEST(400, Outcome.REJECTED),
    UNAUTHORIZED(401, Outcome.REFUSED),
    FORBIDDEN(403, Outcome.REFUSED),
    NOT_FOUND(404, Outcome.REJECTED),
    CALL_NOT_FOUND(404, Outcome.REJECTED),
    SUBSCRIPTION_NOT_FOUND(404, Outcome.REJECTED),
    PARTITION_NOT_FOUND(404, Outcome.REJECTED),
    NODE_NOT_FOUND(404, Outcome.REJECTED),
    TRUNK_NOT_FOUND(404, Outcome.REJECTED),
    TENANT_NOT_FOUND(404, Outcome.REJECTED),
    METHOD_NOT_ALLOWED(405, Outcome.REJECTED),
    REQUEST_TIMEOUT(408, Outcome.REFUSED),
    INVALID_STATE(409, Outcome.REJECTED),
    CALL_ENDED(409, Outcome.REJECTED),
    CALL_SUPERSEDED(409, Outcome.REJECTED),
    CURSOR_CONFLICT(409, Outcome.REJECTED),
    CONSUMER_SUPERSEDED(409, Outcome.REJECTED),
    SUBSCRIPTION_CONFLICT(409, Outcome.REJECTED),
    REQUEST_EXPIRED(410, Outcome.EXPIRED),
    CURSOR_EXPIRED(410, Outcome.EXPIRED),
    REQUEST_TOO_LARGE(413, Outcome.REJECTED),
    REQUEST_ID_CONFLICT(422, Outcome.REJECTED),
    OVERLOADED(429, Outcome.REFUSED),
    CALL_OFFLINE(503, Outcome.REFUSED),
    UNAVAILABLE(503, Outcome.REFUSED),
    OUTCOME_UNKNOWN(504, Outcome.UNKNOWN);

    private final int status;
    private final Outcome outcome;

    ErrorCode(int status, Outcome outcome) {
        this.status = status;
        this.outcome = outcome;
    }

    public int getStatus() {
        return status;
    }

    public Outcome getOutcome() {
        return outcome;
    }

    /** What an error tells the client about the effect of its request. */
    public enum Outcome {
        /** Final: the request had no effect, and a retry returns the same. */
        REJECTED,
        /** This attempt had no effect. */
        REFUSED,
        /** The request may have taken effect. */
        UNKNOWN,
        /** The outcome is no longer stored, and this attempt had no effect. */
        EXPIRED
    }
}

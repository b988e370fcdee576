package io.callswitch.protocol;

import java.util.List;

/**
 * An API error, which clients receive as an RFC 9457 problem document.
 *
 * @param callId the call that has ended or is superseded, which in a join may be the other call; otherwise empty
 * @param successors the calls that replaced that call, for {@link ErrorCode#CALL_SUPERSEDED}
 * @param retryAfterMillis how long a retry is pointless on every node, or 0
 * @param offsetLost for {@link ErrorCode#CURSOR_EXPIRED}, whether the offset is of another cluster or of lost events
 * @param outcome that of {@code code}, unless the entry node has replaced it
 */
public record Problem(
        ErrorCode code,
        String detail,
        String callId,
        List<String> successors,
        int retryAfterMillis,
        boolean offsetLost,
        ErrorCode.Outcome outcome) {
    public Problem(
            ErrorCode code,
            String detail,
            String callId,
            List<String> successors,
            int retryAfterMillis,
            boolean offsetLost) {
        this(code, detail, callId, successors, retryAfterMillis, offsetLost, code.getOutcome());
    }

    public Problem withOutcome(ErrorCode.Outcome newOutcome) {
        return new Problem(code, detail, callId, successors, retryAfterMillis, offsetLost, newOutcome);
    }

    public Problem(ErrorCode code, String detail, String callId, List<String> successors) {
        this(code, detail, callId, successors, 0, false);
    }

    public Problem(ErrorCode code, String detail) {
        this(code, detail, "", List.of());
    }

    /** Describes an overload of the whole cluster. */
    public static Problem createOverload(String detail) {
        return new Problem(ErrorCode.OVERLOADED, detail, "", List.of(), 1000, false);
    }

    /** Describes an offset that has expired for another reason than retention. */
    public static Problem createLostOffset(String detail) {
        return new Problem(ErrorCode.CURSOR_EXPIRED, detail, "", List.of(), 0, true);
    }
}

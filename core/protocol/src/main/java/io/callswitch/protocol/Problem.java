package io.callswitch.protocol;

import java.util.List;

/**
 * An API error, which clients receive as an RFC 9457 problem document.
 *
 * @param callId the call that has ended or is superseded, which in a join may be the other call; otherwise empty
 * @param successors the calls that replaced that call, for {@link ErrorCode#CALL_SUPERSEDED}
 */
public record Problem(ErrorCode code, String detail, String callId, List<String> successors) {
    public Problem(ErrorCode code, String detail) {
        this(code, detail, "", List.of());
    }
}

package io.callswitch.protocol;

import java.util.List;

/**
 * An API error, which clients receive as an RFC 9457 problem document.
 *
 * @param successors the calls that replaced the addressed one, for {@link ErrorCode#CALL_SUPERSEDED}
 */
public record Problem(ErrorCode code, String detail, List<String> successors) {
    public Problem(ErrorCode code, String detail) {
        this(code, detail, List.of());
    }
}

package io.callswitch.calls;

/** The Q.850 causes that have a name in the API, which is the constant in lower case. */
public enum HangupCause {
    UNALLOCATED_NUMBER(1),
    NORMAL_CLEARING(16),
    USER_BUSY(17),
    NO_USER_RESPONSE(18),
    NO_ANSWER(19),
    CALL_REJECTED(21),
    DESTINATION_OUT_OF_ORDER(27),
    NORMAL_UNSPECIFIED(31),
    CONGESTION(34),
    NETWORK_OUT_OF_ORDER(38),
    TEMPORARY_FAILURE(41),
    RECOVERY_ON_TIMER_EXPIRY(102);

    public static final int MAX_CODE = 127;

    private final int code;

    HangupCause(int code) {
        this.code = code;
    }

    public int getCode() {
        return code;
    }
}

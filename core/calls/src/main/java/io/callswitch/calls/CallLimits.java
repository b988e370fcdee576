package io.callswitch.calls;

/** The limits of the public API on requests and calls. */
public final class CallLimits {
    public static final int MAX_REQUEST_BYTES = 64 * 1024;
    public static final int MAX_REQUEST_ID_LENGTH = 128;

    /** The size of a call's attributes as a compact JSON object. */
    public static final int MAX_ATTRIBUTE_BYTES = 32 * 1024;

    public static final int MAX_LEG_COUNT = 250;

    /** The length of an id, phone number, queue name or attribute key. */
    public static final int MAX_NAME_LENGTH = 256;

    /** The number of a call's unfinished playbacks. */
    public static final int MAX_PLAYBACK_COUNT = 1024;

    /** The total encoded size of a call's unfinished playbacks. */
    public static final int MAX_PLAYBACK_BYTES = 128 * 1024;

    /** The encoded size of the playbacks for the whole call, times the legs whose directives list them. */
    public static final int MAX_DIRECTIVE_PLAYBACK_BYTES = 1024 * 1024;

    /** The encoded size of the events of one action, of which a call's end has the most. */
    public static final int MAX_ACTION_EVENT_BYTES = 4 * 1024 * 1024;

    /** The digits of one {@code gather} or {@code send_dtmf}. */
    public static final int MAX_DIGIT_COUNT = 128;

    public static final int MAX_FALLBACK_COMMAND_COUNT = 8;

    /** The encoded size of a fallback. */
    public static final int MAX_FALLBACK_BYTES = 4 * 1024;

    public static final int MAX_TIMEOUT_MILLIS = 7 * 24 * 3600 * 1000;

    /** The end of the year 9999, the last time that RFC 3339 can express. */
    public static final long MAX_TIME_MICROS = 253_402_300_799_999_999L;

    private CallLimits() {}
}

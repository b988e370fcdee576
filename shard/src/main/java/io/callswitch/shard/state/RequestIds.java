package io.callswitch.shard.state;

import java.util.UUID;
import java.util.regex.Pattern;

/** Reads the time in a request id. */
public final class RequestIds {
    /** The time of an id that is not a UUIDv7. */
    public static final long NO_TIME = -1;

    private static final Pattern UUID_V7 =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}");

    private RequestIds() {}

    /** Returns the time of a UUIDv7 since the Unix epoch, or {@link #NO_TIME}. */
    public static long parseTimeMicros(String requestId) {
        if (!UUID_V7.matcher(requestId).matches()) {
            return NO_TIME;
        }
        return (UUID.fromString(requestId).getMostSignificantBits() >>> Short.SIZE) * 1000;
    }
}

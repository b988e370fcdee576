package io.callswitch.bench.measurement;

import java.util.HexFormat;

/**
 * An action's scheduled time, as the end of its {@code user_data}. The event repeats it, so a consumer computes the
 * latency with no JSON parser and no table shared between threads.
 */
public final class Stamps {
    public static final long ABSENT = -1;

    private static final char MARKER = '~';
    private static final int DIGIT_COUNT = 11;

    /** The number of bytes that a stamp adds to {@code user_data}. */
    public static final int LENGTH = DIGIT_COUNT + 1;

    private Stamps() {}

    public static String formatStamp(long scheduledMicros, boolean transfer) {
        return MARKER + HexFormat.of().toHexDigits(scheduledMicros * 2 + (transfer ? 1 : 0), DIGIT_COUNT);
    }

    /** Returns the stamp in an event's JSON, or {@link #ABSENT}. */
    public static long findStamp(byte[] json) {
        for (int index = json.length - LENGTH - 1; index >= 0; index--) {
            if (json[index] == MARKER && json[index + LENGTH] == '"') {
                return parseDigits(json, index + 1);
            }
        }
        return ABSENT;
    }

    public static long getScheduledMicros(long stamp) {
        return stamp / 2;
    }

    public static boolean isTransfer(long stamp) {
        return stamp % 2 == 1;
    }

    private static long parseDigits(byte[] json, int start) {
        long stamp = 0;
        for (int index = start; index < start + DIGIT_COUNT; index++) {
            if (!HexFormat.isHexDigit(json[index])) {
                return ABSENT;
            }
            stamp = stamp * 16 + HexFormat.fromHexDigit(json[index]);
        }
        return stamp;
    }
}

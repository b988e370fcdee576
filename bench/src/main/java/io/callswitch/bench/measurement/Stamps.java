package io.callswitch.bench.measurement;

import java.util.HexFormat;

/**
 * An action's scheduled time, as the end of its {@code user_data}. That is also the end of its event, so a consumer
 * computes the latency with no JSON parser and no table shared between threads.
 *
 * @param clockId tells this run's stamps from those of other generators on the cluster
 */
public record Stamps(char clockId) {
    public static final long ABSENT = -1;

    private static final char MARKER = '~';
    private static final int VALUE_BITS = 44;
    private static final int DIGIT_COUNT = (Character.SIZE + VALUE_BITS) / 4;
    private static final int EVENT_SUFFIX_LENGTH = "\"}}".length();

    /** The number of bytes that a stamp adds to {@code user_data}. */
    public static final int LENGTH = DIGIT_COUNT + 1;

    public String formatStamp(long scheduledMicros, boolean transfer) {
        return MARKER
                + HexFormat.of()
                        .toHexDigits(
                                ((long) clockId << VALUE_BITS) + scheduledMicros * 2 + (transfer ? 1 : 0), DIGIT_COUNT);
    }

    /** Returns this run's stamp in an event's JSON, or {@link #ABSENT}. */
    public long findStamp(byte[] json) {
        int end = json.length - EVENT_SUFFIX_LENGTH;
        if (end < LENGTH || json[end - LENGTH] != MARKER) {
            return ABSENT;
        }
        long digits = 0;
        for (int index = end - DIGIT_COUNT; index < end; index++) {
            if (!HexFormat.isHexDigit(json[index])) {
                return ABSENT;
            }
            digits = digits * 16 + HexFormat.fromHexDigit(json[index]);
        }
        return digits >>> VALUE_BITS == clockId ? digits % (1L << VALUE_BITS) : ABSENT;
    }

    public static long getScheduledMicros(long stamp) {
        return stamp / 2;
    }

    public static boolean isTransfer(long stamp) {
        return stamp % 2 == 1;
    }
}

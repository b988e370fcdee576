package io.callswitch.bench.measurement;

import java.util.HexFormat;
import java.util.stream.IntStream;

/**
 * An action's scheduled time, entry node and kind, as the end of its {@code user_data}. That is also the end of its event, so a consumer
 * computes the latency with no JSON parser and no table shared between threads.
 *
 * @param clockId tells this run's action tags from those of other generators on the cluster
 */
public record ActionTagCodec(char clockId) {
    public static final long ABSENT = -1;

    /** The entry node index of a signal, which a trunk sends directly to the owner. */
    public static final int NO_ENTRY_NODE = -1;

    private static final char MARKER = '~';
    private static final int CLOCK_DIGIT_COUNT = 4;
    private static final int VALUE_DIGIT_COUNT = 14;
    private static final int ENTRY_NODE_BITS = 12;
    private static final int EVENT_SUFFIX_LENGTH = "\"}}".length();

    private static final int[] DIGIT_VALUES = IntStream.range(0, 256)
            .map(code -> HexFormat.isHexDigit(code) ? HexFormat.fromHexDigit(code) : -1)
            .toArray();

    /** The number of bytes that an action tag adds to {@code user_data}. */
    public static final int LENGTH = 1 + CLOCK_DIGIT_COUNT + VALUE_DIGIT_COUNT;

    public String formatTag(long scheduledMicros, boolean transfer, int entryNodeIndex) {
        long value = ((scheduledMicros << ENTRY_NODE_BITS) + entryNodeIndex + 1) * 2 + (transfer ? 1 : 0);
        return MARKER + HexFormat.of().toHexDigits(clockId) + HexFormat.of().toHexDigits(value, VALUE_DIGIT_COUNT);
    }

    /** Returns this run's action tag in an event's JSON, or {@link #ABSENT}. */
    public long findTag(byte[] json) {
        return findTag(json, 0, json.length);
    }

    /** Does the same for the event from {@code eventStart} to {@code eventEnd}. */
    public long findTag(byte[] json, int eventStart, int eventEnd) {
        int start = eventEnd - EVENT_SUFFIX_LENGTH - LENGTH;
        if (start < eventStart || json[start] != MARKER || parseDigits(json, start + 1, CLOCK_DIGIT_COUNT) != clockId) {
            return ABSENT;
        }
        return parseDigits(json, start + 1 + CLOCK_DIGIT_COUNT, VALUE_DIGIT_COUNT);
    }

    public static long getScheduledMicros(long actionTag) {
        return (actionTag / 2) >> ENTRY_NODE_BITS;
    }

    public static int getEntryNodeIndex(long actionTag) {
        return (int) (actionTag / 2 % (1 << ENTRY_NODE_BITS)) - 1;
    }

    public static boolean isTransfer(long actionTag) {
        return actionTag % 2 == 1;
    }

    private static long parseDigits(byte[] json, int start, int digitCount) {
        long value = 0;
        for (int index = start; index < start + digitCount; index++) {
            // The -1 of another character keeps the value negative, since at most 15 digits follow.
            value = (value << 4) | DIGIT_VALUES[json[index] & 0xFF];
        }
        return value < 0 ? ABSENT : value;
    }
}

package io.callswitch.feed.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.protocol.CallIds;

/** A call key holds the shard and the number of a call id in one value. Part of the file format. */
public final class CallKeys {
    private static final int CALL_NUMBER_BITS = 46;
    private static final int NUMBER_RADIX = 36;

    private CallKeys() {}

    public static boolean hasCallKey(String id) {
        return CallIds.isCallId(id) && CallIds.parseCallNumber(id) >>> CALL_NUMBER_BITS == 0;
    }

    public static long toCallKey(String callId) {
        byte[] encoded = callId.getBytes(UTF_8);
        return toCallKey(encoded, 0, encoded.length);
    }

    public static String toCallId(long callKey) {
        return CallIds.formatCallId(toShard(callKey), toCallNumber(callKey));
    }

    public static int toShard(long callKey) {
        return (int) (callKey >>> CALL_NUMBER_BITS);
    }

    public static long toCallNumber(long callKey) {
        return callKey & ((1L << CALL_NUMBER_BITS) - 1);
    }

    /** Converts the id from {@code start} to {@code end}. An owner has formatted it, so its spelling is not checked. */
    public static long toCallKey(byte[] array, int start, int end) {
        long shard = 0;
        int position = start + 1;
        for (; position < end && array[position] != '-'; position++) {
            shard = shard * 10 + array[position] - '0';
        }
        long callNumber = 0;
        while (++position < end) {
            callNumber = callNumber * NUMBER_RADIX + array[position] - (array[position] <= '9' ? '0' : 'a' - 10);
        }
        if (callNumber >>> CALL_NUMBER_BITS != 0) {
            throw new IllegalStateException(
                    "An event has the invalid call id '" + new String(array, start, end - start, UTF_8) + "'");
        }
        return (shard << CALL_NUMBER_BITS) | callNumber;
    }
}

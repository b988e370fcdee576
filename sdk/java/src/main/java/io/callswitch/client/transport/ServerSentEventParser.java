package io.callswitch.client.transport;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Extracts the JSON from a gateway's server-sent events. Each message has one {@code data} line, which repeats the
 * message's id and name, so all other lines are skipped. An incomplete line is never reported.
 */
final class ServerSentEventParser extends ChunkParser {
    private static final String DATA_FIELD = "data:";
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private final MessageSink listener;

    ServerSentEventParser(MessageSink listener) {
        this.listener = listener;
    }

    @Override
    int parseUnits(byte[] bytes, int start, int end) {
        int lineStart = start;
        for (int lineEnd = findLineFeed(bytes, lineStart, end);
                lineEnd < end;
                lineEnd = findLineFeed(bytes, lineStart, end)) {
            parseLine(bytes, lineStart, lineEnd);
            lineStart = lineEnd + 1;
        }
        return lineStart;
    }

    @Override
    void releaseUnits() {
        listener.releaseMessages();
    }

    private void parseLine(byte[] bytes, int start, int end) {
        // The line feed ends the comparison of a shorter line.
        for (int index = 0; index < DATA_FIELD.length(); index++) {
            if (bytes[start + index] != DATA_FIELD.charAt(index)) {
                return;
            }
        }
        int valueStart = start + DATA_FIELD.length();
        if (valueStart < end) {
            listener.onMessage(bytes, bytes[valueStart] == ' ' ? valueStart + 1 : valueStart, end);
        }
    }

    /** Searches 32 bytes at a time, then 8 and then 1. Returns {@code end} if there is no line feed. */
    private static int findLineFeed(byte[] bytes, int start, int end) {
        int index = start;
        while (index <= end - 4 * Long.BYTES
                && (markLineFeeds(bytes, index)
                                | markLineFeeds(bytes, index + Long.BYTES)
                                | markLineFeeds(bytes, index + 2 * Long.BYTES)
                                | markLineFeeds(bytes, index + 3 * Long.BYTES))
                        == 0) {
            index += 4 * Long.BYTES;
        }
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long zeroBytes = markLineFeeds(bytes, index);
            if (zeroBytes != 0) {
                return index + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
            }
        }
        while (index < end && bytes[index] != '\n') {
            index++;
        }
        return index;
    }

    /** The result's lowest set bit is in the first of the eight bytes from {@code index} that is a line feed. */
    private static long markLineFeeds(byte[] bytes, int index) {
        long difference = (long) WORDS.get(bytes, index) ^ (LOW_BITS * '\n');
        return (difference - LOW_BITS) & ~difference & HIGH_BITS;
    }
}

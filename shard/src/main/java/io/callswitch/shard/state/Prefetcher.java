package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
/**
 * Loads memory into the processor's cache. Java has no prefetch instruction, but the independent reads of a short loop
 * overlap. See {@code journal/switch-cpu.md}.
 */
public final class Prefetcher {
    private static final int LINE_BYTES = 64;

    @SuppressWarnings("UnusedVariable") // Storing the values keeps the compiler from removing the reads.
    private int checksum;

    /** Loads the first two cache lines of {@code content}, which is not empty. */
    public void loadStart(ByteString content) {
        checksum += content.byteAt(0) + content.byteAt(Math.min(LINE_BYTES, content.size() - 1));
    }

    /** Loads the first three cache lines of {@code bytes}, which is not empty. */
    void loadStart(byte[] bytes) {
        int lastIndex = bytes.length - 1;
        checksum += bytes[Math.min(LINE_BYTES, lastIndex)] + bytes[Math.min(2 * LINE_BYTES, lastIndex)];
    }

    void keepValue(int value) {
        checksum += value;
    }
}

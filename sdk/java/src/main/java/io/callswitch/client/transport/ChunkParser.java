package io.callswitch.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;

/**
 * Splits a byte stream into units, such as lines or frames, whatever the boundaries of its chunks. It works on arrays, from
 * which a message is copied with no checks for each byte and no zeroing.
 */
abstract class ChunkParser {
    /** Allows for a unit's framing. */
    private static final int MAX_UNIT_BYTES = MessageConnection.MAX_MESSAGE_BYTES + (1 << 20);

    private static final byte[] EMPTY = {};
    private static final FastThreadLocal<byte[]> CHUNK = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[2 * ReceiveBuffers.BUFFER_BYTES];
        }
    };

    /** Starts with the {@code remainderLength} bytes of an incomplete unit. */
    private byte[] remainder = EMPTY;

    private int remainderLength;

    /** Handles the complete units from {@code start} to {@code end}, and returns the index after the last one. */
    abstract int parseUnits(byte[] bytes, int start, int end);

    /** Called after {@link #parseUnits}, even if that fails. Its array is then reused. */
    void releaseUnits() {}

    /** Uses the thread's one array, so a parser must pass its output to another with {@link #parseBytes}. */
    final void parseChunk(ByteBuf chunk) {
        int end = remainderLength + chunk.readableBytes();
        byte[] bytes = CHUNK.get();
        if (end <= bytes.length) {
            System.arraycopy(remainder, 0, bytes, 0, remainderLength);
        } else {
            bytes = extendRemainder(end);
        }
        chunk.getBytes(chunk.readerIndex(), bytes, remainderLength, chunk.readableBytes());
        parseAndKeepRemainder(bytes, 0, end);
    }

    final void parseBytes(byte[] bytes, int start, int end) {
        if (remainderLength == 0) {
            parseAndKeepRemainder(bytes, start, end);
        } else {
            int length = remainderLength + end - start;
            System.arraycopy(bytes, start, extendRemainder(length), remainderLength, end - start);
            parseAndKeepRemainder(remainder, 0, length);
        }
    }

    static TooLongFrameException createLengthError(String unit, long length) {
        return new TooLongFrameException(
                unit + " has " + length + " bytes; the limit is " + MessageConnection.MAX_MESSAGE_BYTES);
    }

    private byte[] extendRemainder(int length) {
        if (length > remainder.length) {
            remainder = Arrays.copyOf(remainder, Math.max(length, 2 * remainderLength));
        }
        return remainder;
    }

    @SuppressWarnings("ReferenceEquality") // A large unit grows in place.
    private void parseAndKeepRemainder(byte[] bytes, int start, int end) {
        int remainderStart;
        try {
            remainderStart = parseUnits(bytes, start, end);
        } finally {
            releaseUnits();
        }
        remainderLength = end - remainderStart;
        if (remainderLength == 0) {
            remainder = EMPTY;
        } else if (bytes != remainder || remainderStart > 0) {
            remainder = Arrays.copyOfRange(bytes, remainderStart, end);
        }
        if (remainderLength > MAX_UNIT_BYTES) {
            throw createLengthError("An incomplete message", remainderLength);
        }
    }
}

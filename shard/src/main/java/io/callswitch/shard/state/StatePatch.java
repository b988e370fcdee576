package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * The difference between two encoded Protocol Buffers messages, as a list of edits. An edit is three varints (its offset
 * in the new message, the number of deleted bytes and the number of inserted bytes) and the inserted bytes.
 */
final class StatePatch {
    private static final int INITIAL_CAPACITY = 48;
    private static final int MAX_EDIT_HEADER_BYTES = 15;
    private static final int VARINT_BITS = 7;
    private static final int VARINT_MASK = 0x7f;

    private final byte[] previous;
    private final int previousSize;
    private final byte[] next;
    private byte[] edits = new byte[INITIAL_CAPACITY];
    private int editBytes;

    // The ends of the last range that is equal in both messages.
    private int previousMatchEnd;
    private int nextMatchEnd;

    private StatePatch(byte[] previous, int previousSize, byte[] next) {
        this.previous = previous;
        this.previousSize = previousSize;
        this.next = next;
    }

    /** Returns the edits that turn the first {@code previousSize} bytes of {@code previous} into {@code next}. */
    static ByteString createPatch(byte[] previous, int previousSize, byte[] next) {
        var patch = new StatePatch(previous, previousSize, next);
        patch.matchFields();
        patch.addEdit(previousSize, next.length);
        return UnsafeByteOperations.unsafeWrap(patch.edits, 0, patch.editBytes);
    }

    /** Passes the edits of {@code patch} to {@code target}, in order. */
    static void applyPatch(ByteString patch, Target target) {
        byte[] edits = patch.toByteArray();
        int position = 0;
        while (position < edits.length) {
            int offset = readVarint(edits, position);
            position = skipVarint(edits, position);
            int deletedCount = readVarint(edits, position);
            position = skipVarint(edits, position);
            int insertedCount = readVarint(edits, position);
            position = skipVarint(edits, position);
            byte[] resized = target.resizeRange(offset, deletedCount, insertedCount);
            System.arraycopy(edits, position, resized, offset, insertedCount);
            position += insertedCount;
        }
    }

    /** Pairs the top-level fields by their ascending tags. A wrong pairing only makes the patch longer. */
    private void matchFields() {
        int previousStart = 0;
        int nextStart = 0;
        while (previousStart < previousSize && nextStart < next.length) {
            int order = Integer.compare(readVarint(previous, previousStart), readVarint(next, nextStart));
            if (order < 0) {
                previousStart = skipField(previous, previousStart);
                continue;
            }
            int nextEnd = skipField(next, nextStart);
            if (order == 0) {
                previousStart = matchField(previousStart, nextStart, nextEnd);
            }
            nextStart = nextEnd;
        }
    }

    /**
     * Matches a field of {@code next} with the first equal element of the same tag from {@code previousStart}, or else
     * with both ends of the element there. Returns the end of that element.
     */
    private int matchField(int previousStart, int nextStart, int nextEnd) {
        int tag = readVarint(next, nextStart);
        int start = previousStart;
        do {
            int end = skipField(previous, start);
            if (Arrays.equals(previous, start, end, next, nextStart, nextEnd)) {
                addMatch(start, nextStart, end - start);
                return end;
            }
            start = end;
        } while (start < previousSize && readVarint(previous, start) == tag);

        int previousEnd = skipField(previous, previousStart);
        int prefixLength = Arrays.mismatch(previous, previousStart, previousEnd, next, nextStart, nextEnd);
        int maxSuffixLength = Math.min(previousEnd - previousStart, nextEnd - nextStart) - prefixLength;
        int suffixLength = 0;
        while (suffixLength < maxSuffixLength
                && previous[previousEnd - suffixLength - 1] == next[nextEnd - suffixLength - 1]) {
            suffixLength++;
        }
        addMatch(previousStart, nextStart, prefixLength);
        addMatch(previousEnd - suffixLength, nextEnd - suffixLength, suffixLength);
        return previousEnd;
    }

    private void addMatch(int previousStart, int nextStart, int length) {
        addEdit(previousStart, nextStart);
        previousMatchEnd = previousStart + length;
        nextMatchEnd = nextStart + length;
    }

    /** Replaces the bytes from the last match to {@code previousEnd} with those to {@code nextEnd}. */
    private void addEdit(int previousEnd, int nextEnd) {
        int insertedCount = nextEnd - nextMatchEnd;
        if (previousEnd > previousMatchEnd || insertedCount > 0) {
            edits = ByteArrays.grow(edits, editBytes + MAX_EDIT_HEADER_BYTES + insertedCount);
            writeVarint(nextMatchEnd);
            writeVarint(previousEnd - previousMatchEnd);
            writeVarint(insertedCount);
            System.arraycopy(next, nextMatchEnd, edits, editBytes, insertedCount);
            editBytes += insertedCount;
        }
    }

    private void writeVarint(int value) {
        int remainder = value;
        for (; remainder > VARINT_MASK; remainder >>>= VARINT_BITS) {
            edits[editBytes++] = (byte) (remainder | ~VARINT_MASK);
        }
        edits[editBytes++] = (byte) remainder;
    }

    private static int skipField(byte[] bytes, int start) {
        int valueStart = skipVarint(bytes, start);
        int wireType = WireFormat.getTagWireType(bytes[start]);
        return switch (wireType) {
            case WireFormat.WIRETYPE_VARINT -> skipVarint(bytes, valueStart);
            case WireFormat.WIRETYPE_FIXED32 -> valueStart + Integer.BYTES;
            case WireFormat.WIRETYPE_FIXED64 -> valueStart + Long.BYTES;
            case WireFormat.WIRETYPE_LENGTH_DELIMITED -> skipVarint(bytes, valueStart) + readVarint(bytes, valueStart);
            default ->
                throw new IllegalArgumentException("The field at offset " + start + " has wire type " + wireType);
        };
    }

    private static int readVarint(byte[] bytes, int start) {
        int position = start;
        int value = bytes[position] & VARINT_MASK;
        for (int shift = VARINT_BITS; bytes[position] < 0; shift += VARINT_BITS) {
            position++;
            value |= (bytes[position] & VARINT_MASK) << shift;
        }
        return value;
    }

    private static int skipVarint(byte[] bytes, int start) {
        int position = start;
        while (bytes[position] < 0) {
            position++;
        }
        return position + 1;
    }

    /** The bytes that a patch edits. */
    interface Target {
        /** Changes the length of the range at {@code offset} by moving what follows it, and returns the whole array. */
        byte[] resizeRange(int offset, int oldLength, int newLength);
    }
}

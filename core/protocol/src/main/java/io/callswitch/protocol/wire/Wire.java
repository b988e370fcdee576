package io.callswitch.protocol.wire;

import com.google.protobuf.WireFormat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The primitives of the wire format. A field's offset is that of its tag. */
public final class Wire {
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final int TAG_TYPE_BITS = 3;
    static final int VARINT_BITS = 7;
    static final int VARINT_MASK = 0x7f;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_LOADED_BYTES = 1024;

    private Wire() {}

    /** Reads a byte of each cache line at the start of {@code bytes}, and returns their sum. Hardware prefetches the rest. */
    public static int loadCacheLines(byte[] bytes, int size) {
        int sum = 0;
        for (int offset = Math.min(size, MAX_LOADED_BYTES) - 1; offset >= 0; offset -= CACHE_LINE_BYTES) {
            sum += bytes[offset];
        }
        return sum;
    }

    public static long readVarint(byte[] bytes, int offset) {
        return offset < bytes.length && bytes[offset] >= 0 ? bytes[offset] : readLongVarint(bytes, offset);
    }

    private static long readLongVarint(byte[] bytes, int offset) {
        long value = 0;
        for (int position = offset; position < bytes.length; position++) {
            value |= (long) (bytes[position] & VARINT_MASK) << (VARINT_BITS * (position - offset));
            if (bytes[position] >= 0) {
                return value;
            }
        }
        throw createMalformedField(offset);
    }

    /** Writes {@code value} at {@code offset}, and returns the offset after it. */
    public static int writeVarint(byte[] bytes, int offset, long value) {
        int position = offset;
        long remainder = value;
        for (; (remainder & ~VARINT_MASK) != 0; remainder >>>= VARINT_BITS) {
            bytes[position++] = (byte) (remainder | ~VARINT_MASK);
        }
        bytes[position] = (byte) remainder;
        return position + 1;
    }

    public static int skipVarint(byte[] bytes, int offset) {
        return offset < bytes.length && bytes[offset] >= 0 ? offset + 1 : skipLongVarint(bytes, offset);
    }

    private static int skipLongVarint(byte[] bytes, int offset) {
        for (int position = offset; position < bytes.length; position++) {
            if (bytes[position] >= 0) {
                return position + 1;
            }
        }
        throw createMalformedField(offset);
    }

    /** Returns the offset of the content of a length-delimited field. */
    public static int skipHeader(byte[] bytes, int fieldOffset) {
        if (WireFormat.getTagWireType(bytes[fieldOffset]) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            throw createMalformedField(fieldOffset);
        }
        return skipVarint(bytes, skipVarint(bytes, fieldOffset));
    }

    public static int skipField(byte[] bytes, int fieldOffset) {
        int valueOffset = skipVarint(bytes, fieldOffset);
        return switch (WireFormat.getTagWireType(bytes[fieldOffset])) {
            case WireFormat.WIRETYPE_LENGTH_DELIMITED ->
                skipVarint(bytes, valueOffset) + readLength(bytes, valueOffset, bytes.length);
            case WireFormat.WIRETYPE_VARINT -> skipVarint(bytes, valueOffset);
            case WireFormat.WIRETYPE_FIXED64 -> valueOffset + Long.BYTES;
            case WireFormat.WIRETYPE_FIXED32 -> valueOffset + Integer.BYTES;
            default -> throw createMalformedField(fieldOffset);
        };
    }

    /** Reads a varint that must be from 0 to {@code maxValue}. */
    static int readLength(byte[] bytes, int offset, int maxValue) {
        long value = readVarint(bytes, offset);
        if (value < 0 || value > maxValue) {
            throw createMalformedField(offset);
        }
        return (int) value;
    }

    static IllegalStateException createMalformedField(int fieldOffset) {
        return new IllegalStateException("The field at offset " + fieldOffset
                + " has an unexpected wire type, a wrong length, or a number that is out of order");
    }
}

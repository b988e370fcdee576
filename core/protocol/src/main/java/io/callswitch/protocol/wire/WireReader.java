package io.callswitch.protocol.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a message in one pass. The caller reads every field in ascending order, as it would write them with a {@link
 * WireWriter}. An absent field reads as zero or as null.
 */
public final class WireReader {
    /** A reader at its end never changes, so all empty ranges share one. */
    public static final WireReader EMPTY = new WireReader(new byte[0], 0, 0);

    final byte[] bytes;
    final int limit;
    int position;

    public WireReader(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.position = start;
        this.limit = end;
    }

    /** Returns a reader that shares the memory of {@code content}, if that is one array. */
    public static WireReader wrapContent(ByteString content) {
        var range = new ArrayRange();
        try {
            UnsafeByteOperations.unsafeWriteTo(content, range);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return range.array != null && range.length == content.size()
                ? new WireReader(range.array, range.offset, range.offset + range.length)
                : new WireReader(content.toByteArray(), 0, content.size());
    }

    public int getRemainingBytes() {
        return limit - position;
    }

    /** Returns the number of the next field, or 0 at the end. */
    public int peekField() {
        return position < limit ? (int) Wire.readVarint(bytes, position) >>> Wire.TAG_TYPE_BITS : 0;
    }

    /** Returns whether the next field is the varint {@code field}. */
    public boolean hasVarint(int field) {
        return copyReader().readTag(field, WireFormat.WIRETYPE_VARINT);
    }

    /** Returns whether the next field is the length-delimited {@code field}. */
    public boolean hasContent(int field) {
        return copyReader().readTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    }

    public long readVarint(int field) {
        return readTag(field, WireFormat.WIRETYPE_VARINT) ? readRawVarint() : 0;
    }

    public boolean readBoolean(int field) {
        return readVarint(field) != 0;
    }

    public long readFixed64(int field) {
        return readTag(field, WireFormat.WIRETYPE_FIXED64) ? readRawFixed64() : 0;
    }

    /** Returns a reader of the content of a length-delimited field, or of its next element. */
    public @Nullable WireReader readContent(int field) {
        return readTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED) ? readRange(readRawVarint()) : null;
    }

    /** The result shares this reader's memory, and is empty for an absent field. */
    public ByteString readBytes(int field) {
        WireReader content = readContent(field);
        return content == null ? ByteString.EMPTY : content.toByteString();
    }

    public String readString(int field) {
        return readTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED) ? readRawString() : "";
    }

    public List<String> readStrings(int field) {
        var values = new ArrayList<String>(0);
        while (readTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
            values.add(readRawString());
        }
        return values;
    }

    /** Returns a reader of a nested message, which is empty for an absent field. */
    public WireReader readMessage(int field) {
        return readRange(readHeader(field));
    }

    /** Returns the length of a length-delimited field, and stops before its content. */
    public long readHeader(int field) {
        return readTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED) ? readRawVarint() : 0;
    }

    /** Returns a reader of the next {@code byteCount} bytes. */
    public WireReader readRange(long byteCount) {
        int start = skipBytes(byteCount);
        return start == position ? EMPTY : new WireReader(bytes, start, position);
    }

    /** Returns a reader of the next fields whose numbers are below {@code field}. */
    public WireReader readFieldsBefore(int field) {
        int start = position;
        while (position < limit && peekField() < field) {
            skipBytes((long) Wire.skipField(bytes, position) - position);
        }
        return start == position ? EMPTY : new WireReader(bytes, start, position);
    }

    /** Reads a varint that has no tag. */
    public long readRawVarint() {
        long value = 0;
        for (int shift = 0; position < limit; shift += Wire.VARINT_BITS) {
            byte next = bytes[position++];
            value |= (long) (next & Wire.VARINT_MASK) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw Wire.createMalformedField(position);
    }

    public long readRawFixed64() {
        return (long) Wire.LONGS.get(bytes, skipBytes(Long.BYTES));
    }

    /** Reads what {@link WireWriter#appendString} wrote. */
    public String readRawString() {
        int start = skipBytes(readRawVarint());
        return new String(bytes, start, position - start, StandardCharsets.UTF_8);
    }

    /** Reads what {@link WireWriter#appendDelimited} wrote. The result shares this reader's memory. */
    public ByteString readRawBytes() {
        return readRange(readRawVarint()).toByteString();
    }

    /** Returns a second reader of the remaining bytes. */
    public WireReader copyReader() {
        return new WireReader(bytes, position, limit);
    }

    /** Returns the remaining bytes, which share this reader's memory. */
    public ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(bytes, position, limit - position);
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(bytes, position, limit);
    }

    /** Returns the remaining bytes, which share this reader's memory. */
    public ByteBuffer toByteBuffer() {
        return ByteBuffer.wrap(bytes, position, limit - position);
    }

    private boolean readTag(int field, int wireType) {
        int tag = (field << Wire.TAG_TYPE_BITS) | wireType;
        boolean oneByte = tag <= Byte.MAX_VALUE;
        if (position >= limit || (oneByte ? bytes[position] : Wire.readVarint(bytes, position)) != tag) {
            return false;
        }
        position = oneByte ? position + 1 : Wire.skipVarint(bytes, position);
        return true;
    }

    /** Returns the offset of the first skipped byte. */
    private int skipBytes(long byteCount) {
        int start = position;
        if (byteCount < 0 || byteCount > limit - start) {
            throw Wire.createMalformedField(start);
        }
        position += (int) byteCount;
        return start;
    }
}

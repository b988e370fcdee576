package io.callswitch.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A view of an encoded message that decodes only the fields that are read. It is for messages that this cluster wrote,
 * whose fields are in ascending order. An absent field reads as zero or as empty.
 */
public class WireMessage {
    /** Clear in the tags of varints (type 0) and of length-delimited fields (type 2) only. */
    private static final int FIXED_OR_GROUP_TYPE_BITS = 0b101;

    /** The offsets of the header, of the unknown fields and of the end. */
    private static final int EXTRA_OFFSET_COUNT = 3;

    final byte[] bytes;
    /** Field {@code n} occupies {@code offsets[n]} to {@code offsets[n + 1]}. Element 0 is the offset of the header. */
    final int[] offsets;

    /** Reads the message from {@code start} to {@code end}, whose highest readable field is {@code lastField}. */
    public WireMessage(byte[] bytes, int start, int end, int lastField) {
        this(bytes, start, end, createIndex(lastField));
    }

    /** Overwrites {@code index}, a result of {@link #createIndex}, which invalidates the previous message that used it. */
    public WireMessage(byte[] bytes, int start, int end, int[] index) {
        this(bytes, indexFields(bytes, start, end, index));
    }

    /** Reads the content of the length-delimited field at {@code fieldOffset}. */
    public WireMessage(byte[] bytes, int fieldOffset, int lastField) {
        this(bytes, Wire.skipHeader(bytes, fieldOffset), Wire.skipField(bytes, fieldOffset), lastField);
        offsets[0] = fieldOffset;
    }

    protected WireMessage(WireMessage message) {
        this(message.bytes, message.offsets);
    }

    WireMessage(byte[] bytes, int[] offsets) {
        this.bytes = bytes;
        this.offsets = offsets;
    }

    /** Returns the storage for the field offsets of a message whose highest readable field is {@code lastField}. */
    public static int[] createIndex(int lastField) {
        return new int[lastField + EXTRA_OFFSET_COUNT];
    }

    /** Returns a view that shares the memory of {@code content}, if that is one array. */
    public static WireMessage wrapContent(ByteString content, int lastField) {
        WireReader range = WireReader.wrapContent(content);
        return new WireMessage(range.bytes, range.position, range.limit, lastField);
    }

    public final int getSizeBytes() {
        return offsets[offsets.length - 1] - offsets[1];
    }

    public final boolean hasField(int field) {
        return offsets[field] < offsets[field + 1];
    }

    /** Returns the number of the first field above the highest readable one, or 0. */
    public final int findUnknownField() {
        int field = offsets.length - 2;
        return hasField(field) ? (int) Wire.readVarint(bytes, offsets[field]) >>> Wire.TAG_TYPE_BITS : 0;
    }

    /** Returns the size of all elements of {@code field}, with their tags. */
    public final int getFieldBytes(int field) {
        return offsets[field + 1] - offsets[field];
    }

    /** Returns a varint or a {@code fixed64}. */
    public final long getLong(int field) {
        if (!hasField(field)) {
            return 0;
        }
        int valueOffset = Wire.skipVarint(bytes, offsets[field]);
        return switch (WireFormat.getTagWireType(bytes[offsets[field]])) {
            case WireFormat.WIRETYPE_VARINT -> Wire.readVarint(bytes, valueOffset);
            case WireFormat.WIRETYPE_FIXED64 -> (long) Wire.LONGS.get(bytes, valueOffset);
            default -> throw Wire.createMalformedField(offsets[field]);
        };
    }

    public final String getString(int field) {
        int start = getContentOffset(field);
        return hasField(field) ? new String(bytes, start, offsets[field + 1] - start, UTF_8) : "";
    }

    /** Returns the content of a length-delimited field, which shares this message's memory. */
    public final ByteString getContent(int field) {
        int start = getContentOffset(field);
        return hasField(field)
                ? UnsafeByteOperations.unsafeWrap(bytes, start, offsets[field + 1] - start)
                : ByteString.EMPTY;
    }

    public final WireMessage getMessage(int field, int lastField) {
        return new WireMessage(bytes, getContentOffset(field), offsets[field + 1], lastField);
    }

    public final <M> M parseField(int field, Parser<M> parser) {
        return parseRange(getContentOffset(field), offsets[field + 1], parser);
    }

    public final <M> M parseMessage(Parser<M> parser) {
        return parseRange(offsets[1], offsets[offsets.length - 1], parser);
    }

    /** Returns the elements of a repeated, length-delimited field. */
    public final <T> List<T> listElements(int field, ElementReader<T> reader) {
        if (!hasField(field)) {
            return List.of();
        }
        var elements = new ArrayList<T>(2);
        for (int offset = offsets[field]; offset < offsets[field + 1]; offset = Wire.skipField(bytes, offset)) {
            elements.add(reader.readElement(bytes, offset));
        }
        return elements;
    }

    public final List<WireMessage> listMessages(int field, int lastField) {
        return listElements(field, (array, offset) -> new WireMessage(array, offset, lastField));
    }

    public final List<String> listStrings(int field) {
        return listElements(field, (array, offset) -> {
            int start = Wire.skipHeader(array, offset);
            return new String(array, start, Wire.skipField(array, offset) - start, UTF_8);
        });
    }

    /** Returns whether {@code field}, whose characters are all ASCII, equals {@code text}. */
    public final boolean matchesAscii(int field, String text) {
        int start = getContentOffset(field);
        if (offsets[field + 1] - start != text.length()) {
            return false;
        }
        int index = text.length() - 1;
        while (index >= 0 && bytes[start + index] == text.charAt(index)) {
            index--;
        }
        return index < 0;
    }

    /** Compares a string field of two messages in the order of {@link String#compareTo}. */
    public final int compareStrings(int field, WireMessage other) {
        int start = getContentOffset(field);
        int otherStart = other.getContentOffset(field);
        int length = offsets[field + 1] - start;
        int otherLength = other.offsets[field + 1] - otherStart;
        int index = Arrays.mismatch(bytes, start, start + length, other.bytes, otherStart, otherStart + otherLength);
        if (index < 0 || index == Math.min(length, otherLength)) {
            return length - otherLength;
        }
        // Outside ASCII, the orders of UTF-8 and UTF-16 differ.
        return (bytes[start + index] | other.bytes[otherStart + index]) >= 0
                ? bytes[start + index] - other.bytes[otherStart + index]
                : getString(field).compareTo(other.getString(field));
    }

    /** The result shares this message's memory. */
    public final ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(bytes, offsets[1], getSizeBytes());
    }

    public final byte[] toByteArray() {
        return Arrays.copyOfRange(bytes, offsets[1], offsets[offsets.length - 1]);
    }

    public final WireReader createReader() {
        return new WireReader(bytes, offsets[1], offsets[offsets.length - 1]);
    }

    /** Returns a reader of the content of a length-delimited field. */
    public final WireReader createReader(int field) {
        return new WireReader(bytes, getContentOffset(field), offsets[field + 1]);
    }

    public final byte[] getArray() {
        return bytes;
    }

    /** Returns the offset in {@link #getArray} after the last element of {@code field}. */
    public final int getEndOffset(int field) {
        return offsets[field + 1];
    }

    /** Returns the offset in {@link #getArray} of the content of a length-delimited field. */
    public final int getContentOffset(int field) {
        return hasField(field) ? Wire.skipHeader(bytes, offsets[field]) : offsets[field];
    }

    private <M> M parseRange(int start, int end, Parser<M> parser) {
        try {
            return parser.parseFrom(bytes, start, end - start);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("The message at offset " + start + " is malformed", exception);
        }
    }

    private static int[] indexFields(byte[] bytes, int start, int end, int[] offsets) {
        int lastField = offsets.length - EXTRA_OFFSET_COUNT;
        int previousField = 0;
        int offset = start;
        while (offset < end) {
            int tag = bytes[offset];
            int nextOffset;
            if (offset + 1 < end && (tag | bytes[offset + 1]) >= 0 && (tag & FIXED_OR_GROUP_TYPE_BITS) == 0) {
                // The usual field has one byte of tag, and one of value or length. This takes no branch on its type.
                nextOffset = offset + 2 + WireFormat.getTagWireType(tag) / 2 * bytes[offset + 1];
            } else if (tag >= 0 && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_FIXED64) {
                nextOffset = offset + 1 + Long.BYTES;
            } else {
                tag = (int) Wire.readVarint(bytes, offset);
                nextOffset = Wire.skipField(bytes, offset);
            }
            // The fields that a later release adds share the last range.
            int field = Math.min(tag >>> Wire.TAG_TYPE_BITS, lastField + 1);
            if (field < previousField || nextOffset > end) {
                throw Wire.createMalformedField(offset);
            }
            while (previousField < field) {
                offsets[++previousField] = offset;
            }
            offset = nextOffset;
        }
        while (previousField <= lastField + 1) {
            offsets[++previousField] = end;
        }
        return offsets;
    }

    /** Creates the value of one element. */
    public interface ElementReader<T> {
        T readElement(byte[] bytes, int fieldOffset);
    }
}

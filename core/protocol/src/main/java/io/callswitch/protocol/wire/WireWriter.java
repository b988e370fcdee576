package io.callswitch.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.List;

/**
 * Encodes a message, copying fields of other messages without decoding them. The caller writes fields in ascending
 * order. A zero and an empty string are omitted, so the bytes equal those of the generated encoder.
 */
public final class WireWriter extends ResizableBytes {
    public static final int MAX_VARINT_BYTES = 10;

    /** An id or a name is copied by a loop, which allocates nothing. The JDK encodes a longer text faster. */
    private static final int MAX_SCANNED_LENGTH = 40;

    public WireWriter(int capacityBytes) {
        super(new byte[capacityBytes], 0);
    }

    /** Returns a length-delimited field that shares the memory of {@code content}. */
    public static ByteString wrapField(int field, ByteString content) {
        var header = new WireWriter(2 * MAX_VARINT_BYTES);
        header.writeHeader(field, content.size());
        return header.toByteString().concat(content);
    }

    public void clear() {
        size = 0;
    }

    public void writeVarint(int field, long value) {
        if (value != 0) {
            writeExplicitVarint(field, value);
        }
    }

    /** Also writes a zero, as a member of a {@code oneof} needs. */
    public void writeExplicitVarint(int field, long value) {
        writeTag(field, WireFormat.WIRETYPE_VARINT);
        appendVarint(value);
    }

    public void writeBoolean(int field, boolean value) {
        writeVarint(field, value ? 1 : 0);
    }

    public void writeFixed64(int field, long value) {
        if (value != 0) {
            writeTag(field, WireFormat.WIRETYPE_FIXED64);
            appendFixed64(value);
        }
    }

    public void writeString(int field, String value) {
        if (!value.isEmpty()) {
            writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            appendString(value);
        }
    }

    public void writeStrings(int field, List<String> values) {
        for (int index = 0; index < values.size(); index++) {
            writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            appendString(values.get(index));
        }
    }

    /** Writes a length-delimited field, even if {@code content} is empty. */
    public void writeContent(int field, ByteString content) {
        writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        appendDelimited(content);
    }

    /** Starts a length-delimited field, whose {@code contentBytes} the caller appends. */
    public void writeHeader(int field, int contentBytes) {
        writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        appendVarint(contentBytes);
    }

    /** Appends the length of {@code content} and {@code content}, with no tag. */
    public void appendDelimited(ByteString content) {
        appendVarint(content.size());
        appendBytes(content);
    }

    /** Appends the length of {@code value} and {@code value}, with no tag. */
    public void appendString(String value) {
        if (value.length() > MAX_SCANNED_LENGTH || !tryAppendAscii(value)) {
            byte[] text = value.getBytes(UTF_8);
            appendVarint(text.length);
            appendRange(text, 0, text.length);
        }
    }

    private boolean tryAppendAscii(String value) {
        int length = value.length();
        reserveBytes(1 + length);
        byte[] target = bytes;
        int start = size + 1;
        for (int index = 0; index < length; index++) {
            char character = value.charAt(index);
            if (character > Byte.MAX_VALUE) {
                return false;
            }
            target[start + index] = (byte) character;
        }
        target[size] = (byte) length;
        size = start + length;
        return true;
    }

    public void appendFixed64(long value) {
        reserveBytes(Long.BYTES);
        Wire.LONGS.set(bytes, size, value);
        size += Long.BYTES;
    }

    public void appendBytes(ByteString content) {
        reserveBytes(content.size());
        content.copyTo(bytes, size);
        size += content.size();
    }

    public void writeContent(int field, ResizableBytes content) {
        writeRange(field, content.bytes, 0, content.size);
    }

    /** Writes the remaining bytes of {@code content}. */
    public void writeContent(int field, WireReader content) {
        writeRange(field, content.bytes, content.position, content.limit);
    }

    public void writeContent(int field, byte[] content) {
        writeRange(field, content, 0, content.length);
    }

    public void writeMessage(int field, MessageLite message) {
        writeRange(field, message.toByteArray(), 0, message.getSerializedSize());
    }

    public void writeMessage(int field, WireMessage message) {
        writeRange(field, message.bytes, message.offsets[1], message.offsets[1] + message.getSizeBytes());
    }

    /** Appends the remaining bytes of {@code source}. */
    public void appendRemainder(WireReader source) {
        appendRange(source.bytes, source.position, source.limit);
    }

    /** Copies the fields from {@code firstField} through {@code lastField} under their own numbers. */
    public void copyFields(WireMessage source, int firstField, int lastField) {
        appendRange(source.bytes, source.offsets[firstField], source.offsets[lastField + 1]);
    }

    public void copyField(WireMessage source, int field) {
        copyFields(source, field, field);
    }

    /** Copies each element of {@code sourceField}, if there is any, under the number {@code field}. */
    public void copyField(int field, WireMessage source, int sourceField) {
        int offset = source.offsets[sourceField];
        while (offset < source.offsets[sourceField + 1]) {
            int nextOffset = Wire.skipField(source.bytes, offset);
            writeTag(field, WireFormat.getTagWireType(source.bytes[offset]));
            appendRange(source.bytes, Wire.skipVarint(source.bytes, offset), nextOffset);
            offset = nextOffset;
        }
    }

    /** Starts a nested message, and returns the argument for {@link #endContent}. */
    public int beginMessage(int field) {
        writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        return beginContent();
    }

    /** Starts content that has a length and no tag, and returns the argument for {@link #endContent}. */
    public int beginContent() {
        appendVarint(0);
        return size;
    }

    /** Writes the length of what was written since {@code contentOffset}, and returns the content's final offset. */
    public int endContent(int contentOffset) {
        int length = size - contentOffset;
        resizeRange(contentOffset - 1, 1, CodedOutputStream.computeUInt32SizeNoTag(length));
        return Wire.writeVarint(bytes, contentOffset - 1, length);
    }

    /** The result shares this writer's memory, so it is valid until {@link #clear}. */
    public ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    /** A writer is temporary or reused, so it doubles. */
    @Override
    int getGrowthBytes() {
        return size;
    }

    public void appendVarint(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        size = Wire.writeVarint(bytes, size, value);
    }

    private void writeTag(int field, int wireType) {
        appendVarint((field << Wire.TAG_TYPE_BITS) | wireType);
    }

    private void writeRange(int field, byte[] source, int start, int end) {
        writeHeader(field, end - start);
        appendRange(source, start, end);
    }

    public void appendRange(byte[] source, int start, int end) {
        reserveBytes(end - start);
        System.arraycopy(source, start, bytes, size, end - start);
        size += end - start;
    }
}

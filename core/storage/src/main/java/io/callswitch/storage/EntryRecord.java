package io.callswitch.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.proto.LogEntry;
import java.nio.ByteBuffer;

/**
 * A movable view of one encoded entry. Its leader encodes it once, and the same bytes go to the followers and to every
 * disk. It has its own checksum, because it is read without the rest of its batch.
 */
public final class EntryRecord {
    /** The checksum, the group id, the index and the length. A {@link LogEntry} follows. */
    static final int HEADER_BYTES = 20;

    private static final int GROUP_ID_OFFSET = 4;
    private static final int INDEX_OFFSET = 8;
    private static final int LENGTH_OFFSET = 16;
    private static final byte TERM_TAG = LogEntry.TERM_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final byte PAYLOAD_TAG = LogEntry.PAYLOAD_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

    private ByteBuffer buffer = NO_BYTES;
    private int offset;

    /** Encodes {@code entry} into a buffer of its own. */
    public static EntryRecord encode(int groupId, long index, LogEntry entry) {
        ByteBuffer target = ByteBuffer.allocate(HEADER_BYTES + entry.getSerializedSize());
        Messages.putMessage(target.position(HEADER_BYTES), entry);
        putHeader(target, 0, groupId, index);
        return new EntryRecord().wrap(target, 0);
    }

    static int computeRecordBytes(long term, ByteString payload) {
        return HEADER_BYTES
                + CodedOutputStream.computeUInt64Size(LogEntry.TERM_FIELD_NUMBER, term)
                + CodedOutputStream.computeBytesSize(LogEntry.PAYLOAD_FIELD_NUMBER, payload);
    }

    /** Appends the record of a payload entry to {@code target}, which has room for it. */
    static void encodePayload(ByteBuffer target, int groupId, long index, long term, ByteString payload) {
        int start = target.position();
        putVarint(target.position(start + HEADER_BYTES).put(TERM_TAG), term);
        putVarint(target.put(PAYLOAD_TAG), payload.size());
        payload.copyTo(target);
        putHeader(target, start, groupId, index);
    }

    /** Verifies and consumes one record of {@code source}. The result shares its bytes. */
    static EntryRecord decode(ByteBuffer source) {
        EntryRecord entry = new EntryRecord().wrap(source, source.position());
        if (!entry.isIntact(source.remaining())) {
            throw new CorruptionException("the entry record at position %d of %d is truncated or fails its checksum"
                    .formatted(source.position(), source.limit()));
        }
        source.position(source.position() + entry.getRecordBytes());
        return entry;
    }

    /** Returns whether the record ends within {@code maxBytes}, and matches its checksum. */
    public boolean isIntact(int maxBytes) {
        if (maxBytes < HEADER_BYTES) {
            return false;
        }
        int recordBytes = getRecordBytes();
        return recordBytes >= HEADER_BYTES
                && recordBytes <= maxBytes
                && buffer.getInt(offset) == computeChecksum(buffer, offset, offset + recordBytes);
    }

    public EntryRecord wrap(ByteBuffer newBuffer, int newOffset) {
        buffer = newBuffer;
        offset = newOffset;
        return this;
    }

    public int getGroupId() {
        return buffer.getInt(offset + GROUP_ID_OFFSET);
    }

    public long getIndex() {
        return buffer.getLong(offset + INDEX_OFFSET);
    }

    public int getRecordBytes() {
        return HEADER_BYTES + buffer.getInt(offset + LENGTH_OFFSET);
    }

    public long getTerm() {
        return hasTag(offset + HEADER_BYTES, TERM_TAG) ? getVarint(offset + HEADER_BYTES + 1) : 0;
    }

    /** Returns whether the entry is input for the state machine. Any other kind needs {@link #parseEntry}. */
    public boolean hasPayload() {
        return hasTag(getContentOffset(), PAYLOAD_TAG);
    }

    /** Returns the payload in an array of its own. {@link #hasPayload} must be true. */
    public ByteString copyPayload() {
        int lengthOffset = getContentOffset() + 1;
        byte[] payload = new byte[(int) getVarint(lengthOffset)];
        buffer.get(skipVarint(lengthOffset), payload);
        return UnsafeByteOperations.unsafeWrap(payload);
    }

    /** Like {@link #copyPayload}, but the result shares the record's memory. */
    public ByteString wrapPayload() {
        int lengthOffset = getContentOffset() + 1;
        return UnsafeByteOperations.unsafeWrap(
                buffer.array(), buffer.arrayOffset() + skipVarint(lengthOffset), (int) getVarint(lengthOffset));
    }

    public LogEntry parseEntry() {
        try {
            return LogEntry.parseFrom(buffer.slice(offset + HEADER_BYTES, getRecordBytes() - HEADER_BYTES));
        } catch (InvalidProtocolBufferException cause) {
            throw new CorruptionException(this + " is malformed", cause);
        }
    }

    /** Appends the record to {@code target}, which has room for it. */
    public void copyTo(ByteBuffer target) {
        int position = target.position();
        int byteCount = getRecordBytes();
        target.put(position, buffer, offset, byteCount).position(position + byteCount);
    }

    EntryRecord copy() {
        ByteBuffer target = ByteBuffer.allocate(getRecordBytes());
        copyTo(target);
        return new EntryRecord().wrap(target, 0);
    }

    @Override
    public String toString() {
        return "entry " + getIndex() + " of group " + getGroupId();
    }

    private int getContentOffset() {
        int start = offset + HEADER_BYTES;
        return hasTag(start, TERM_TAG) ? skipVarint(start + 1) : start;
    }

    private boolean hasTag(int position, byte tag) {
        return position < offset + getRecordBytes() && buffer.get(position) == tag;
    }

    private long getVarint(int position) {
        long value = 0;
        for (int last = skipVarint(position) - 1; last >= position; last--) {
            value = value << 7 | (buffer.get(last) & 0x7F);
        }
        return value;
    }

    private int skipVarint(int position) {
        while (buffer.get(position) < 0) {
            position++;
        }
        return position + 1;
    }

    private static void putVarint(ByteBuffer target, long value) {
        for (; value >>> 7 != 0; value >>>= 7) {
            target.put((byte) (value | 0x80));
        }
        target.put((byte) value);
    }

    /** Completes the record from {@code start} to the position of {@code target}. */
    private static void putHeader(ByteBuffer target, int start, int groupId, long index) {
        target.putInt(start + GROUP_ID_OFFSET, groupId)
                .putLong(start + INDEX_OFFSET, index)
                .putInt(start + LENGTH_OFFSET, target.position() - start - HEADER_BYTES);
        target.putInt(start, computeChecksum(target, start, target.position()));
    }

    private static int computeChecksum(ByteBuffer buffer, int start, int end) {
        return DiskIo.computeChecksum(buffer, start + Integer.BYTES, end - start - Integer.BYTES);
    }
}

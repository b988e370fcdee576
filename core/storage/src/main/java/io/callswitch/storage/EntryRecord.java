package io.callswitch.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.proto.LogEntry;
import java.nio.ByteBuffer;

/** One entry in a batch. It has its own checksum, because it is read without the rest of the batch. */
record EntryRecord(int groupId, long index, ByteBuffer encodedEntry) {
    /** The checksum, the group id, the index and the length. */
    static final int HEADER_BYTES = 20;

    static int computeRecordBytes(LogEntry entry) {
        return HEADER_BYTES + entry.getSerializedSize();
    }

    /** Appends a record to {@code target}, which has room for it. */
    static void encode(ByteBuffer target, int groupId, long index, LogEntry entry) {
        int start = target.position();
        target.putInt(0).putInt(groupId).putLong(index).putInt(entry.getSerializedSize());
        Messages.putMessage(target, entry);
        target.putInt(start, computeChecksum(target, start));
    }

    /** Consumes one record of {@code source}. The result shares its bytes. */
    static EntryRecord decode(ByteBuffer source) {
        int start = source.position();
        if (source.remaining() < HEADER_BYTES) {
            throw new CorruptionException("entry record has only " + source.remaining() + " bytes");
        }
        int checksum = source.getInt();
        int groupId = source.getInt();
        long index = source.getLong();
        int length = source.getInt();
        if (length < 0 || length > source.remaining()) {
            throw new CorruptionException("entry record has length " + length + " of " + source.remaining());
        }
        source.position(source.position() + length);
        if (checksum != computeChecksum(source, start)) {
            throw new CorruptionException("entry " + index + " of group " + groupId + " fails its checksum");
        }
        return new EntryRecord(groupId, index, source.slice(start + HEADER_BYTES, length));
    }

    int getRecordBytes() {
        return HEADER_BYTES + encodedEntry.limit();
    }

    LogEntry parseEntry() {
        try {
            return LogEntry.parseFrom(encodedEntry);
        } catch (InvalidProtocolBufferException cause) {
            throw new CorruptionException("entry " + index + " of group " + groupId + " is malformed", cause);
        }
    }

    private static int computeChecksum(ByteBuffer buffer, int start) {
        return DiskIo.computeChecksum(buffer, start + Integer.BYTES, buffer.position() - start - Integer.BYTES);
    }
}

package io.callswitch.storage;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.callswitch.storage.proto.BatchMetadata;
import io.callswitch.storage.proto.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** The reusable bytes of one batch: a header, entry records and metadata. */
final class BatchBuffer {
    private static final int INITIAL_BYTES = 1024;
    private static final int MAX_RETAINED_BYTES = 2 * 1024 * 1024;

    private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BYTES).position(BatchHeader.BYTES);
    private int metadataBytes;

    static void putMessage(ByteBuffer target, MessageLite message) {
        try {
            int end = target.position() + message.getSerializedSize();
            CodedOutputStream output = CodedOutputStream.newInstance(target);
            message.writeTo(output);
            output.flush();
            target.position(end);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    int getSize() {
        return buffer.position();
    }

    void addEntry(int groupId, long index, LogEntry entry) {
        reserveBytes(EntryRecord.computeRecordBytes(entry));
        EntryRecord.encode(buffer, groupId, index, entry);
    }

    /** Ends the body. */
    void addMetadata(BatchMetadata metadata) {
        metadataBytes = metadata.getSerializedSize();
        reserveBytes(metadataBytes);
        putMessage(buffer, metadata);
    }

    /** Fills in the header and returns the whole batch. */
    ByteBuffer finishBatch(long storageId, long location, long batchNumber, long syncedBatchNumber) {
        int bodyBytes = getSize() - BatchHeader.BYTES;
        int bodyChecksum = DiskIo.computeChecksum(buffer, BatchHeader.BYTES, bodyBytes);
        new BatchHeader(batchNumber, syncedBatchNumber, bodyBytes - metadataBytes, metadataBytes, bodyChecksum)
                .encode(buffer, location, storageId);
        return buffer.slice(0, getSize());
    }

    void clear() {
        if (buffer.capacity() > MAX_RETAINED_BYTES) {
            buffer = ByteBuffer.allocate(INITIAL_BYTES);
        }
        buffer.position(BatchHeader.BYTES);
        metadataBytes = 0;
    }

    private void reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = Math.max(buffer.capacity() * 2, getSize() + byteCount);
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
    }
}

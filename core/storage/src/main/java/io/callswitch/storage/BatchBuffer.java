package io.callswitch.storage;

import io.callswitch.runtime.Messages;
import io.callswitch.storage.proto.BatchMetadata;
import io.callswitch.storage.proto.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The content of one batch. The scheduler collects it by reference, and the worker copies and checksums it. */
final class BatchBuffer {
    private final List<PendingEntry> entries = new ArrayList<>();
    private BatchMetadata metadata = BatchMetadata.getDefaultInstance();
    private int size = BatchHeader.BYTES;

    private record PendingEntry(int groupId, long index, LogEntry entry) {}

    int getSize() {
        return size;
    }

    void addEntry(int groupId, long index, LogEntry entry) {
        entries.add(new PendingEntry(groupId, index, entry));
        size += EntryRecord.computeRecordBytes(entry);
    }

    /** Ends the body. */
    void addMetadata(BatchMetadata batchMetadata) {
        metadata = batchMetadata;
        size += metadata.getSerializedSize();
    }

    /** Encodes the whole batch into {@code target}, which has room for it, and returns its bytes. */
    ByteBuffer encodeBatch(ByteBuffer target, long storageId, long location, long batchNumber, long syncedBatchNumber) {
        target.clear().position(BatchHeader.BYTES);
        for (PendingEntry pending : entries) {
            EntryRecord.encode(target, pending.groupId(), pending.index(), pending.entry());
        }
        int entryBytes = target.position() - BatchHeader.BYTES;
        Messages.putMessage(target, metadata);
        int bodyChecksum = DiskIo.computeChecksum(target, BatchHeader.BYTES, size - BatchHeader.BYTES);
        new BatchHeader(batchNumber, syncedBatchNumber, entryBytes, metadata.getSerializedSize(), bodyChecksum)
                .encode(target, location, storageId);
        return target.flip();
    }
}

package io.callswitch.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.storage.proto.BatchMetadata;
import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the batches of one segment at a time during recovery. */
final class SegmentScanner {
    private final Disk disk;
    private final long storageId;
    private ByteBuffer content = ByteBuffer.allocate(0);
    private long location;

    SegmentScanner(Disk disk, long storageId) {
        this.disk = disk;
        this.storageId = storageId;
    }

    /** Moves to the start of a segment, which invalidates the batches read so far. */
    void loadSegment(long segmentNumber) {
        try (DiskFile file = disk.openFile(DataDirectory.getSegmentPath(segmentNumber))) {
            int size = (int) Math.min(file.getSize(), Locations.MAX_OFFSET);
            if (content.capacity() < size) {
                content = ByteBuffer.allocate(size);
            }
            DiskIo.readFully(file, 0, content.clear().limit(size));
        }
        location = Locations.createLocation(segmentNumber, 0);
    }

    int getFileBytes() {
        return content.limit();
    }

    int getScannedBytes() {
        return Locations.getOffset(location);
    }

    /** Returns the next batch, or null at the first one that is absent or damaged. */
    @Nullable
    Batch readBatch() {
        BatchHeader header = BatchHeader.decode(content, location, storageId);
        if (header == null) {
            return null;
        }
        int bodyOffset = getScannedBytes() + BatchHeader.BYTES;
        long bodyBytes = (long) header.entryBytes() + header.metadataBytes();
        if (bodyBytes > content.limit() - bodyOffset
                || header.bodyChecksum() != DiskIo.computeChecksum(content, bodyOffset, (int) bodyBytes)) {
            return null;
        }
        var batch = new Batch(header, location, content.slice(getScannedBytes(), BatchHeader.BYTES + (int) bodyBytes));
        location += batch.bytes().limit();
        return batch;
    }

    /** Returns the highest batch number that any intact header in the unread part records as synced, or 0. */
    long findHighestSyncedBatchNumber() {
        long highest = 0;
        // This loop runs once, before it is compiled, so comparing one byte first saves half a second.
        byte[] bytes = content.array();
        byte firstByte = (byte) (storageId >>> (Long.SIZE - Byte.SIZE));
        int lastOffset = content.limit() - BatchHeader.BYTES;
        long segmentStart = location - getScannedBytes();
        for (int offset = getScannedBytes(); offset <= lastOffset; offset++) {
            if (bytes[offset] == firstByte && content.getLong(offset) == storageId) {
                BatchHeader header = BatchHeader.decode(content, segmentStart + offset, storageId);
                highest = header == null ? highest : Math.max(highest, header.syncedBatchNumber());
            }
        }
        return highest;
    }

    /** An intact batch. {@code bytes} includes the header. */
    record Batch(BatchHeader header, long location, ByteBuffer bytes) {
        /** Passes each entry record and its location to {@code visitor}. */
        void visitEntries(ObjLongConsumer<EntryRecord> visitor) {
            ByteBuffer records = bytes.slice(BatchHeader.BYTES, header.entryBytes());
            while (records.hasRemaining()) {
                long recordLocation = location + BatchHeader.BYTES + records.position();
                visitor.accept(EntryRecord.decode(records), recordLocation);
            }
        }

        BatchMetadata parseMetadata() {
            try {
                return BatchMetadata.parseFrom(
                        bytes.slice(BatchHeader.BYTES + header.entryBytes(), header.metadataBytes()));
            } catch (InvalidProtocolBufferException cause) {
                throw new CorruptionException("malformed batch at " + Locations.formatLocation(location), cause);
            }
        }
    }
}

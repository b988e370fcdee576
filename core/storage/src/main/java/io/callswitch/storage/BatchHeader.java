package io.callswitch.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a batch. Its checksum depends on its location, so the former content of a recycled segment is invalid.
 *
 * @param syncedBatchNumber the last batch that was durable before this one was written
 */
record BatchHeader(long batchNumber, long syncedBatchNumber, int entryBytes, int metadataBytes, int bodyChecksum) {
    static final int BYTES = 40;

    private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;

    /** Returns the header at {@code location}, or null if {@code segment} has no intact one there. */
    static @Nullable BatchHeader decode(ByteBuffer segment, long location, long storageId) {
        int offset = Locations.getOffset(location);
        if (segment.limit() - offset < BYTES
                || segment.getLong(offset) != storageId
                || segment.getInt(offset + CHECKSUM_OFFSET) != computeChecksum(segment, offset, location)) {
            return null;
        }
        ByteBuffer fields = segment.slice(offset, BYTES).position(Long.BYTES);
        var header =
                new BatchHeader(fields.getLong(), fields.getLong(), fields.getInt(), fields.getInt(), fields.getInt());
        return header.entryBytes < 0 || header.metadataBytes < 0 ? null : header;
    }

    /** Returns the header for {@code batch}, which ends with its metadata. The previous batch, if any, is synced. */
    static BatchHeader describeBatch(ByteBuffer batch, long batchNumber, int metadataBytes) {
        int bodyBytes = batch.limit() - BYTES;
        return new BatchHeader(
                batchNumber,
                Math.max(0, batchNumber - 1),
                bodyBytes - metadataBytes,
                metadataBytes,
                DiskIo.computeChecksum(batch, BYTES, bodyBytes));
    }

    /** Writes this header at the start of {@code batch}. */
    void encode(ByteBuffer batch, long location, long storageId) {
        batch.slice(0, BYTES)
                .putLong(storageId)
                .putLong(batchNumber)
                .putLong(syncedBatchNumber)
                .putInt(entryBytes)
                .putInt(metadataBytes)
                .putInt(bodyChecksum);
        batch.putInt(CHECKSUM_OFFSET, computeChecksum(batch, 0, location));
    }

    private static int computeChecksum(ByteBuffer buffer, int offset, long location) {
        ByteBuffer input = ByteBuffer.allocate(CHECKSUM_OFFSET + Long.BYTES);
        input.put(buffer.slice(offset, CHECKSUM_OFFSET)).putLong(location);
        return DiskIo.computeChecksum(input, 0, input.capacity());
    }
}

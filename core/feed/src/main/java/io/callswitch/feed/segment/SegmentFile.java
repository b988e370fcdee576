package io.callswitch.feed.segment;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.codec.ReleasedEvents;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.feed.proto.SegmentRecord;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.Messages;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;

/**
 * The records of one segment file. A record is a CRC32C, the compressed size, the original size and an LZ4 block. The
 * checksum also covers the segment's first offset and the record's position, so it detects a misdirected write.
 */
final class SegmentFile implements AutoCloseable {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** A write costs far less per byte at this size than at the size of a block; see journal/decisions/feed-storage.md. */
    private static final int WRITE_BYTES = 1 << 20;

    private final DiskFile file;
    private final long firstOffset;
    private long size;

    // Reused by each append and read.
    private byte[] readBuffer = {};
    private byte[] contentBuffer = {};
    private byte[] writeBuffer = {};

    /** The size of the records in {@code writeBuffer}, which end the file. */
    private int unwrittenBytes;

    SegmentFile(DiskFile file, long firstOffset) {
        this(file, firstOffset, file.getSize());
    }

    private SegmentFile(DiskFile file, long firstOffset, long size) {
        this.file = file;
        this.firstOffset = firstOffset;
        this.size = size;
    }

    /** Returns a view of this open file for another thread, with its own buffers. The caller does not close it. */
    SegmentFile createReader() {
        return new SegmentFile(file, firstOffset, size);
    }

    long getSize() {
        return size;
    }

    /** Appends a record and returns its position. It can be read only after {@link #flush} or {@link #sync}. */
    long appendRecord(SegmentRecord.Builder record) {
        SegmentRecord content = record.build();
        int contentBytes = content.getSerializedSize();
        Messages.putMessage(ByteBuffer.wrap(reserveContentBuffer(contentBytes)), content);
        int blockStart = unwrittenBytes + HEADER_BYTES;
        writeBuffer = ByteArrays.grow(
                writeBuffer, blockStart + LZ4.fastCompressor().maxCompressedLength(contentBytes), unwrittenBytes);
        int compressedBytes = LZ4.fastCompressor().compress(contentBuffer, 0, contentBytes, writeBuffer, blockStart);
        int recordBytes = HEADER_BYTES + compressedBytes;
        long position = size;
        ByteBuffer header = ByteBuffer.wrap(writeBuffer).slice(unwrittenBytes, HEADER_BYTES);
        header.putInt(Integer.BYTES, compressedBytes).putInt(2 * Integer.BYTES, contentBytes);
        header.putInt(0, computeChecksum(position, writeBuffer, unwrittenBytes, recordBytes));
        size += recordBytes;
        unwrittenBytes += recordBytes;
        if (unwrittenBytes >= WRITE_BYTES) {
            flush();
        }
        return position;
    }

    /** Writes the appended records. */
    void flush() {
        if (unwrittenBytes > 0) {
            file.write(size - unwrittenBytes, ByteBuffer.wrap(writeBuffer, 0, unwrittenBytes));
            unwrittenBytes = 0;
        }
    }

    /** Appends the last record of the file, followed by its position. */
    void appendTrailer(SegmentRecord.Builder record) {
        long position = appendRecord(record);
        flush();
        file.write(size, ByteBuffer.allocate(Long.BYTES).putLong(0, position));
        size += Long.BYTES;
    }

    SegmentRecord readTrailer() {
        return readRecord(ByteBuffer.wrap(readBytes(size - Long.BYTES, Long.BYTES))
                        .getLong(0))
                .decodeContent();
    }

    /** Returns the size of the record at {@code position}, with its header, and does not verify it. */
    long readRecordSize(long position) {
        return HEADER_BYTES
                + Integer.toUnsignedLong(
                        ByteBuffer.wrap(readBytes(position, HEADER_BYTES)).getInt(Integer.BYTES));
    }

    /** Loads the record at {@code position} into {@code readBuffer}, verifies its checksum and returns its size. */
    int verifyRecord(long position) {
        long storedBytes = readRecordSize(position);
        requireRange(position, storedBytes);
        int recordBytes = (int) storedBytes;
        readBuffer = ByteArrays.grow(readBuffer, recordBytes, 0);
        ByteBuffer record = ByteBuffer.wrap(readBuffer, 0, recordBytes);
        file.readOrZeroFill(position, record);
        if (recordBytes == HEADER_BYTES || record.getInt(0) != computeChecksum(position, readBuffer, 0, recordBytes)) {
            throw new CorruptSegmentException(firstOffset, position);
        }
        return recordBytes;
    }

    StoredRecord readRecord(long position) {
        return readRecord(position, byte[]::new);
    }

    /** The result is valid only until the next use of this file. */
    StoredRecord readTransientRecord(long position) {
        return readRecord(position, this::reserveContentBuffer);
    }

    private StoredRecord readRecord(long position, IntFunction<byte[]> allocator) {
        int recordBytes = verifyRecord(position);
        int contentBytes = ByteBuffer.wrap(readBuffer).getInt(2 * Integer.BYTES);
        byte[] content = allocator.apply(contentBytes);
        LZ4.safeDecompressor()
                .decompress(readBuffer, HEADER_BYTES, recordBytes - HEADER_BYTES, content, 0, contentBytes);
        return new StoredRecord(
                new WireMessage(content, 0, contentBytes, SegmentRecord.BLOCK_FIELD_NUMBER), position + recordBytes);
    }

    private byte[] reserveContentBuffer(int contentBytes) {
        contentBuffer = ByteArrays.grow(contentBuffer, contentBytes, 0);
        return contentBuffer;
    }

    void truncate(long newSize) {
        file.truncate(newSize);
        size = newSize;
    }

    /** Writes the bytes from {@code position} on again, so that the next sync includes them. */
    void rewriteFrom(long position) {
        // The zeros of an unreadable page would replace records that were just verified.
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(size - position));
        file.read(position, content);
        file.write(position, content.flip());
    }

    void sync() {
        flush();
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }

    byte[] readBytes(long position, long byteCount) {
        requireRange(position, byteCount);
        byte[] content = new byte[(int) byteCount];
        file.readOrZeroFill(position, ByteBuffer.wrap(content));
        return content;
    }

    private void requireRange(long position, long byteCount) {
        if (position < 0 || byteCount > Math.min(size - position, Integer.MAX_VALUE)) {
            throw new CorruptSegmentException(firstOffset, position);
        }
    }

    private int computeChecksum(long position, byte[] array, int start, int byteCount) {
        var checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(firstOffset)
                .putLong(position)
                .flip());
        checksum.update(array, start + Integer.BYTES, byteCount - Integer.BYTES);
        return (int) checksum.getValue();
    }

    record StoredRecord(WireMessage encoded, long endPosition) {
        /** The result shares the record's memory. */
        SegmentRecord decodeContent() {
            return Messages.parseMessage(SegmentRecord.parser(), encoded.toByteString());
        }

        /** Returns the first offset of a block, or 0 for any other record. */
        long findBlockOffset() {
            return encoded.hasField(SegmentRecord.BLOCK_FIELD_NUMBER)
                    ? encoded.getMessage(SegmentRecord.BLOCK_FIELD_NUMBER, EventBlock.RUNS_FIELD_NUMBER)
                            .getLong(EventBlock.FIRST_OFFSET_FIELD_NUMBER)
                    : 0;
        }

        EventBatch toBatch() {
            WireMessage block = encoded.getMessage(SegmentRecord.BLOCK_FIELD_NUMBER, EventBlock.RUNS_FIELD_NUMBER);
            long firstOffset = block.getLong(EventBlock.FIRST_OFFSET_FIELD_NUMBER);
            int eventCount = (int) block.getLong(EventBlock.EVENT_COUNT_FIELD_NUMBER);
            return block.hasField(EventBlock.RUNS_FIELD_NUMBER)
                    ? new EventBatch(
                            firstOffset,
                            eventCount,
                            ReleasedEvents.decodeBlock(decodeContent().getBlock()))
                    : new EventBatch(
                            firstOffset,
                            eventCount,
                            block.getArray(),
                            block.getContentOffset(EventBlock.EVENTS_FIELD_NUMBER),
                            block.getEndOffset(EventBlock.EVENTS_FIELD_NUMBER));
        }
    }
}

package io.callswitch.feed.segment;

import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.codec.ReleasedEvents;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.feed.proto.SegmentRecord;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.Messages;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;

/**
 * The records of one segment file. A record is a CRC32C, the compressed size, the original size and an LZ4 block. The
 * checksum also covers the segment's first offset and the record's position, so it detects a misdirected write.
 */
final class SegmentFile implements AutoCloseable {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** A write costs far less per byte at this size than at the size of a block; see journal/feed-storage.md. */
    private static final int WRITE_BYTES = 1 << 20;

    private final DiskFile file;
    private final long firstOffset;
    private long size;

    // Reused by each append.
    private byte[] contentBuffer = {};
    private byte[] writeBuffer = {};

    /** The size of the records in {@code writeBuffer}, which end the file. */
    private int unwrittenBytes;

    SegmentFile(DiskFile file, long firstOffset) {
        this.file = file;
        this.firstOffset = firstOffset;
        size = file.getSize();
    }

    long getSize() {
        return size;
    }

    /** Appends a record and returns its position. It can be read only after {@link #flush} or {@link #sync}. */
    long appendRecord(SegmentRecord.Builder record) {
        SegmentRecord content = record.build();
        int contentBytes = content.getSerializedSize();
        contentBuffer = ByteArrays.grow(contentBuffer, contentBytes, 0);
        Messages.putMessage(ByteBuffer.wrap(contentBuffer), content);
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
                .content();
    }

    /** Returns the size of the record at {@code position}, with its header, and does not verify it. */
    long readRecordSize(long position) {
        return HEADER_BYTES
                + Integer.toUnsignedLong(
                        ByteBuffer.wrap(readBytes(position, HEADER_BYTES)).getInt(Integer.BYTES));
    }

    /** Returns the record at {@code position} as it is stored, after verifying its checksum. */
    byte[] readEncodedRecord(long position) {
        byte[] encoded = readBytes(position, readRecordSize(position));
        if (encoded.length == HEADER_BYTES
                || ByteBuffer.wrap(encoded).getInt(0) != computeChecksum(position, encoded, 0, encoded.length)) {
            throw new CorruptSegmentException(firstOffset, position);
        }
        return encoded;
    }

    StoredRecord readRecord(long position) {
        byte[] encoded = readEncodedRecord(position);
        byte[] content = new byte[ByteBuffer.wrap(encoded).getInt(2 * Integer.BYTES)];
        LZ4.safeDecompressor().decompress(encoded, HEADER_BYTES, encoded.length - HEADER_BYTES, content, 0);
        return new StoredRecord(
                Messages.parseMessage(SegmentRecord.parser(), UnsafeByteOperations.unsafeWrap(content)),
                position + encoded.length);
    }

    void truncate(long newSize) {
        file.truncate(newSize);
        size = newSize;
    }

    /** Writes the bytes from {@code position} on again, so that the next sync includes them. */
    void rewriteFrom(long position) {
        file.write(position, ByteBuffer.wrap(readBytes(position, size - position)));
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
        if (position < 0 || byteCount > Math.min(size - position, Integer.MAX_VALUE)) {
            throw new CorruptSegmentException(firstOffset, position);
        }
        byte[] content = new byte[(int) byteCount];
        file.read(position, ByteBuffer.wrap(content));
        return content;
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

    record StoredRecord(SegmentRecord content, long endPosition) {
        EventBatch toBatch() {
            EventBlock block = content.getBlock();
            return new EventBatch(
                    block.getFirstOffset(),
                    block.getEventCount(),
                    block.getRunsCount() == 0 ? block.getEvents().toByteArray() : ReleasedEvents.decodeBlock(block));
        }
    }
}

package io.callswitch.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The newest batches of the write-ahead log, as they are on disk. Batches are built in it and written from it, and
 * entries are sent and applied from it. Its chunks are reused, so an entry leaves nothing for the collector to copy.
 */
final class WalTail {
    private static final int CHUNK_COUNT = 16;

    /** A chunk takes another batch only while this fraction of it is free. A larger batch makes it grow. */
    private static final int RESERVE_DIVISOR = 8;

    private static final int MAX_REUSED_GROWTH_FACTOR = 4;

    /** Chunks that have grown differ in size, so one new chunk can evict several. */
    private static final int MAX_SPARE_COUNT = 3;

    private final long maxBytes;
    private final int chunkBytes;

    /** In the order of their locations. Each buffer's position is the end of its content. */
    private final List<Chunk> chunks = new ArrayList<>();

    private Chunk current = new Chunk(-1, ByteBuffer.allocate(0));
    private final Queue<ByteBuffer> spares = new ArrayDeque<>();
    private long allocatedBytes;
    private int batchStart;

    private record Chunk(long location, ByteBuffer buffer) {}

    WalTail(long maxBytes) {
        this.maxBytes = maxBytes;
        this.chunkBytes = Math.toIntExact(maxBytes / CHUNK_COUNT);
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the location after the last byte. */
    long getEndLocation() {
        return current.location() + current.buffer().position();
    }

    /** Starts a batch at {@code location}, and leaves room for its header. */
    void startBatch(long location) {
        ByteBuffer buffer = current.buffer();
        int previousBatchBytes = buffer.position() - batchStart;
        int reserveBytes = Math.clamp(2L * previousBatchBytes, chunkBytes / RESERVE_DIVISOR, chunkBytes / 2);
        if (location != getEndLocation() || buffer.remaining() < reserveBytes) {
            current = new Chunk(
                    location,
                    spares.isEmpty()
                            ? ByteBuffer.allocate(chunkBytes)
                            : spares.remove().clear());
            chunks.add(current);
            allocatedBytes += current.buffer().capacity();
        }
        batchStart = current.buffer().position();
        reserveBytes(BatchHeader.BYTES).position(batchStart + BatchHeader.BYTES);
    }

    /** Returns the buffer to which the caller appends {@code byteCount} bytes of the open batch. */
    ByteBuffer reserveBytes(int byteCount) {
        ByteBuffer buffer = current.buffer();
        if (buffer.remaining() >= byteCount) {
            return buffer;
        }
        int position = buffer.position();
        ByteBuffer grown = ByteBuffer.allocate(position + Math.max(byteCount, position / 2));
        allocatedBytes += grown.capacity() - buffer.capacity();
        current = new Chunk(current.location(), grown.put(buffer.slice(0, position)));
        chunks.set(chunks.size() - 1, current);
        return grown;
    }

    /** Returns the bytes of the open batch, which stay unchanged until it is synced. */
    ByteBuffer sliceBatch() {
        return current.buffer().slice(batchStart, current.buffer().position() - batchStart);
    }

    /** Moves {@code view} to the record at {@code location} and returns it, or returns null if that is only on disk. */
    @Nullable
    EntryRecord findRecord(long location, EntryRecord view) {
        for (int index = chunks.size() - 1; index >= 0; index--) {
            Chunk chunk = chunks.get(index);
            if (location >= chunk.location()) {
                return view.wrap(chunk.buffer(), (int) (location - chunk.location()));
            }
        }
        return null;
    }

    /** Drops the oldest chunks until another one fits in the bound, but none that has unsynced bytes. */
    void evictChunks(long syncedLocation) {
        while (allocatedBytes > maxBytes - chunkBytes && chunks.size() > 1) {
            Chunk oldest = chunks.getFirst();
            if (oldest.location() + oldest.buffer().position() > syncedLocation) {
                return;
            }
            chunks.removeFirst();
            allocatedBytes -= oldest.buffer().capacity();
            if (oldest.buffer().capacity() <= MAX_REUSED_GROWTH_FACTOR * chunkBytes
                    && spares.size() < MAX_SPARE_COUNT) {
                spares.add(oldest.buffer());
            }
        }
    }
}

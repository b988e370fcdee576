package io.callswitch.feed.segment;

import io.callswitch.feed.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Consecutive blocks of one open segment file. Several threads read and decompress them while the segment log continues. */
public final class BlockRead {
    /** Blocks are small only if they were written at a low rate. */
    private static final int MAX_BLOCK_COUNT = 2048;

    private final SegmentFile file;
    private final long segmentOffset;
    private final long logVersion;
    private final long afterOffset;
    private final long lastOffset;
    private final int maxBytes;
    private final long[] positions;
    private final long[] firstOffsets;
    private final AtomicReferenceArray<@Nullable EventBatch> blocks;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicLong readBytes = new AtomicLong();
    private volatile @Nullable CorruptSegmentException damage;

    BlockRead(Segment segment, SegmentFile file, long logVersion, long afterOffset, long lastOffset, int maxBytes) {
        this.file = file;
        this.logVersion = logVersion;
        this.afterOffset = afterOffset;
        this.lastOffset = lastOffset;
        this.maxBytes = maxBytes;
        segmentOffset = segment.getFirstOffset();
        List<Long> allOffsets = segment.getBlockFirstOffsets();
        int firstNumber = Segment.findFloorIndex(allOffsets, afterOffset + 1);
        int count = Math.min(MAX_BLOCK_COUNT, Segment.findFloorIndex(allOffsets, lastOffset) + 1 - firstNumber);
        positions = IntStream.range(firstNumber, firstNumber + count)
                .mapToLong(segment::getBlockPosition)
                .toArray();
        firstOffsets = IntStream.range(firstNumber, firstNumber + count)
                .mapToLong(allOffsets::get)
                .toArray();
        blocks = new AtomicReferenceArray<>(count);
    }

    /** Reads the next blocks that no other thread has taken, until all together have {@code maxBytes}. */
    public void readBlocks() {
        SegmentFile reader = file.createReader();
        try {
            while (readBytes.get() < Math.max(1, maxBytes) && damage == null) {
                int index = nextIndex.getAndIncrement();
                if (index >= positions.length) {
                    return;
                }
                SegmentFile.StoredRecord record = reader.readRecord(positions[index]);
                // A repair may have written another record at this position.
                if (record.findBlockOffset() != firstOffsets[index]) {
                    throw new CorruptSegmentException(segmentOffset, positions[index]);
                }
                EventBatch block = record.toBatch().sliceAfter(afterOffset).sliceThrough(lastOffset);
                blocks.set(index, block);
                readBytes.addAndGet(block.countBytes());
            }
        } catch (CorruptSegmentException exception) {
            damage = exception;
        }
    }

    /** Must follow the last {@link #readBlocks}. */
    public void closeFile() {
        file.close();
    }

    public @Nullable CorruptSegmentException getDamage() {
        return damage;
    }

    /** Returns the blocks that were read. There must be no damage. */
    public List<EventBatch> listBatches() {
        List<EventBatch> batches = new ArrayList<>();
        for (int index = 0; index < Math.min(nextIndex.get(), positions.length); index++) {
            EventBatch block = Objects.requireNonNull(blocks.get(index));
            // Such a repair may also have moved the end of the previous block.
            if (index > 0 && block.getFirstOffset() != batches.getLast().getLastOffset() + 1) {
                break;
            }
            batches.add(block);
        }
        return batches;
    }

    long getLogVersion() {
        return logVersion;
    }
}

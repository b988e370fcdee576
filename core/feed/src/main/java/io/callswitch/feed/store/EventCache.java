package io.callswitch.feed.store;

import io.callswitch.feed.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The latest applied batches. They never overlap, but an installed snapshot leaves a gap between two of them. */
final class EventCache {
    private final TreeMap<Long, EventBatch> batchesByLastOffset = new TreeMap<>();
    private long byteCount;

    void addBatch(EventBatch batch) {
        batchesByLastOffset.put(batch.getLastOffset(), batch);
        byteCount += batch.countBytes();
    }

    long getByteCount() {
        return byteCount;
    }

    /** Removes the oldest batches that end at or before {@code writtenOffset}, until {@code maxBytes} remain. */
    void evictBatches(long writtenOffset, long maxBytes) {
        while (byteCount > maxBytes && batchesByLastOffset.firstKey() <= writtenOffset) {
            byteCount -= batchesByLastOffset.pollFirstEntry().getValue().countBytes();
        }
    }

    void removeAfter(long offset) {
        while (!batchesByLastOffset.isEmpty() && batchesByLastOffset.lastKey() > offset) {
            byteCount -= batchesByLastOffset.pollLastEntry().getValue().countBytes();
        }
    }

    /** Returns the offset before the first cached event above {@code offset}, or else {@code endOffset}. */
    long findGapEnd(long offset, long endOffset) {
        var next = batchesByLastOffset.higherEntry(offset);
        return next == null ? endOffset : next.getValue().getFirstOffset() - 1;
    }

    /** Returns the batches that continue from {@code offset} with no gap. The first may begin earlier. */
    List<EventBatch> getBatchesAfter(long offset) {
        List<EventBatch> batches = new ArrayList<>();
        long lastOffset = offset;
        for (EventBatch cached : batchesByLastOffset.tailMap(offset, false).values()) {
            if (cached.getFirstOffset() > lastOffset + 1) {
                break;
            }
            batches.add(cached);
            lastOffset = cached.getLastOffset();
        }
        return batches;
    }

    /** Returns about {@code maxBytes} of events after {@code afterOffset}, or none if the next one is not cached. */
    EventBatch readEvents(long afterOffset, int maxBytes) {
        List<EventBatch> parts = new ArrayList<>();
        long lastOffset = afterOffset;
        long remainingBytes = Math.max(1, maxBytes);
        for (EventBatch cached : batchesByLastOffset.tailMap(afterOffset, false).values()) {
            if (cached.getFirstOffset() > lastOffset + 1 || remainingBytes <= 0) {
                break;
            }
            EventBatch part = cached.sliceAfter(lastOffset).slicePrefix(remainingBytes);
            parts.add(part);
            lastOffset = part.getLastOffset();
            remainingBytes -= part.countBytes();
        }
        return EventBatch.concatenateBatches(afterOffset + 1, parts);
    }
}

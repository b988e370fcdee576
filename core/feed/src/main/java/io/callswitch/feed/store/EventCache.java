package io.callswitch.feed.store;

import io.callswitch.feed.EventBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The latest applied batches, in offset order. They never overlap, but an installed snapshot leaves a gap between two of them. */
final class EventCache {
    private final List<EventBatch> cachedBatches = new ArrayList<>();
    private long byteCount;

    void addBatch(EventBatch batch) {
        cachedBatches.add(batch);
        byteCount += batch.countBytes();
    }

    long getByteCount() {
        return byteCount;
    }

    /** Removes the oldest batches that end at or before {@code writtenOffset}, until {@code maxBytes} remain. */
    void evictBatches(long writtenOffset, long maxBytes) {
        int evictedCount = 0;
        while (byteCount > maxBytes && cachedBatches.get(evictedCount).getLastOffset() <= writtenOffset) {
            byteCount -= cachedBatches.get(evictedCount++).countBytes();
        }
        cachedBatches.subList(0, evictedCount).clear();
    }

    void removeAfter(long offset) {
        while (!cachedBatches.isEmpty() && cachedBatches.getLast().getLastOffset() > offset) {
            byteCount -= cachedBatches.removeLast().countBytes();
        }
    }

    /** Returns the offset before the first cached event above {@code offset}, or else {@code endOffset}. */
    long findGapEnd(long offset, long endOffset) {
        List<EventBatch> later = findBatchesAfter(offset);
        return later.isEmpty() ? endOffset : later.getFirst().getFirstOffset() - 1;
    }

    /** Returns the batches that continue from {@code offset} with no gap. The first may begin earlier. */
    List<EventBatch> getBatchesAfter(long offset) {
        List<EventBatch> batches = new ArrayList<>();
        long lastOffset = offset;
        for (EventBatch cached : findBatchesAfter(offset)) {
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
        for (EventBatch cached : findBatchesAfter(afterOffset)) {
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

    /** Returns a view of the batches that end above {@code offset}. */
    private List<EventBatch> findBatchesAfter(long offset) {
        int index = Collections.binarySearch(
                cachedBatches,
                new EventBatch(offset + 1, List.of()),
                Comparator.comparingLong(EventBatch::getLastOffset));
        return cachedBatches.subList(index >= 0 ? index + 1 : -index - 1, cachedBatches.size());
    }
}

package io.callswitch.feed.store;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The latest applied batches. They never overlap, but an installed snapshot leaves a gap between two of them. */
final class EventCache {
    private final TreeMap<Long, CachedBatch> batchesByLastOffset = new TreeMap<>();
    private long byteCount;

    void addBatch(EventBatch batch, long batchBytes) {
        batchesByLastOffset.put(batch.getLastOffset(), new CachedBatch(batch, batchBytes));
        byteCount += batchBytes;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Removes the oldest batches that end at or before {@code writtenOffset}, until {@code maxBytes} remain. */
    void evictBatches(long writtenOffset, long maxBytes) {
        while (byteCount > maxBytes && batchesByLastOffset.firstKey() <= writtenOffset) {
            byteCount -= batchesByLastOffset.pollFirstEntry().getValue().byteCount();
        }
    }

    void removeAfter(long offset) {
        while (!batchesByLastOffset.isEmpty() && batchesByLastOffset.lastKey() > offset) {
            byteCount -= batchesByLastOffset.pollLastEntry().getValue().byteCount();
        }
    }

    /** Returns the offset before the first cached event above {@code offset}, or else {@code endOffset}. */
    long findGapEnd(long offset, long endOffset) {
        var next = batchesByLastOffset.higherEntry(offset);
        return next == null ? endOffset : next.getValue().batch().firstOffset() - 1;
    }

    /** Returns the batches that continue from {@code offset} with no gap. The first may begin earlier. */
    List<EventBatch> getBatchesAfter(long offset) {
        List<EventBatch> batches = new ArrayList<>();
        long lastOffset = offset;
        for (CachedBatch cached : batchesByLastOffset.tailMap(offset, false).values()) {
            if (cached.batch().firstOffset() > lastOffset + 1) {
                break;
            }
            batches.add(cached.batch());
            lastOffset = cached.batch().getLastOffset();
        }
        return batches;
    }

    /** Returns about {@code maxBytes} of events after {@code afterOffset}, or none if the next one is not cached. */
    EventBatch readEvents(long afterOffset, int maxBytes) {
        List<ByteString> events = new ArrayList<>();
        long readBytes = 0;
        for (CachedBatch cached :
                batchesByLastOffset.tailMap(afterOffset, false).values()) {
            EventBatch batch = cached.batch();
            long firstIndex = afterOffset + events.size() + 1 - batch.firstOffset();
            if (firstIndex < 0) {
                break;
            }
            for (ByteString event :
                    batch.events().subList((int) firstIndex, batch.events().size())) {
                events.add(event);
                readBytes += event.size();
                if (readBytes >= maxBytes) {
                    return new EventBatch(afterOffset + 1, events);
                }
            }
        }
        return new EventBatch(afterOffset + 1, events);
    }

    private record CachedBatch(EventBatch batch, long byteCount) {}
}

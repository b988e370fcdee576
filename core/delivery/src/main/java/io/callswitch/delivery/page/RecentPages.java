package io.callswitch.delivery.page;

import io.callswitch.feed.EventBatch;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last seconds of the feed. The core thread adds pages, and all loops read them. Only the newest ones keep their
 * renderings, which are several objects an event and would otherwise survive young collections. Thread-safe.
 */
public final class RecentPages {
    private static final long RETENTION_MICROS = 5_000_000;
    private static final long SHARING_MICROS = 200_000;
    private static final int RETAINED_TO_SHARED_BYTES_RATIO = 8;
    private static final int MAX_SHARED_BYTES = 16 << 20;

    private final long maxBytes;
    private final NavigableMap<Long, Entry> entriesByFirstOffset = new TreeMap<>();

    /** The entries that have a {@code sharedPage}, oldest first. */
    private final Queue<Entry> sharedEntries = new ArrayDeque<>();

    private long retainedBytes;
    private long sharedBytes;
    private volatile long totalBytes;
    private volatile long endOffset;

    private static final class Entry {
        final EventBatch batch;
        final BatchSignatures signatures;
        final long arrivalMicros;

        @Nullable
        EventPage sharedPage;

        Entry(EventBatch batch, long arrivalMicros) {
            this.batch = batch;
            this.arrivalMicros = arrivalMicros;
            signatures = new BatchSignatures(batch);
            sharedPage = new EventPage(batch, signatures);
        }
    }

    public RecentPages(long endOffset, long maxBytes) {
        this.endOffset = endOffset;
        this.maxBytes = maxBytes;
    }

    /** Returns the last offset that the loops may read, here or from the feed. */
    public long getEndOffset() {
        return endOffset;
    }

    /** Returns the size of all events that were ever added. */
    public long getTotalBytes() {
        return totalBytes;
    }

    /** Returns the size of the events of the last {@link #SHARING_MICROS} in which any arrived. */
    public synchronized long getSharedBytes() {
        return sharedBytes;
    }

    /** Returns the offset before the first retained event. All later ones are here. */
    public synchronized long getFloorOffset() {
        return entriesByFirstOffset.isEmpty() ? endOffset : entriesByFirstOffset.firstKey() - 1;
    }

    /** Adds the events that directly follow the end offset. */
    public synchronized void addBatch(EventBatch batch, long nowMicros) {
        while (!sharedEntries.isEmpty()
                && (sharedBytes > Math.min(MAX_SHARED_BYTES, maxBytes / RETAINED_TO_SHARED_BYTES_RATIO)
                        || sharedEntries.element().arrivalMicros < nowMicros - SHARING_MICROS)) {
            Entry entry = sharedEntries.remove();
            entry.sharedPage = null;
            sharedBytes -= entry.batch.countBytes();
        }
        while (!entriesByFirstOffset.isEmpty()
                && (retainedBytes > maxBytes
                        || entriesByFirstOffset.firstEntry().getValue().arrivalMicros < nowMicros - RETENTION_MICROS)) {
            retainedBytes -=
                    entriesByFirstOffset.pollFirstEntry().getValue().batch.countBytes();
        }
        var entry = new Entry(batch, nowMicros);
        entriesByFirstOffset.put(batch.getFirstOffset(), entry);
        sharedEntries.add(entry);
        retainedBytes += batch.countBytes();
        sharedBytes += batch.countBytes();
        long previousTotalBytes = totalBytes;
        totalBytes = previousTotalBytes + batch.countBytes();
        endOffset = batch.getLastOffset();
    }

    /** Discards all pages, and continues after {@code offset}. */
    public synchronized void restartAfter(long offset) {
        entriesByFirstOffset.clear();
        sharedEntries.clear();
        retainedBytes = 0;
        sharedBytes = 0;
        endOffset = offset;
    }

    /** Returns the page of {@code offset} if it is new enough for all loops to share its renderings. */
    public synchronized @Nullable EventPage findSharedPage(long offset) {
        Entry entry = findEntry(offset);
        return entry == null ? null : entry.sharedPage;
    }

    /** Returns a new page with the retained batch of {@code offset}, which has no renderings. */
    public synchronized @Nullable EventPage createPage(long offset) {
        Entry entry = findEntry(offset);
        return entry == null ? null : new EventPage(entry.batch, entry.signatures);
    }

    private @Nullable Entry findEntry(long offset) {
        Map.Entry<Long, Entry> floor = entriesByFirstOffset.floorEntry(offset);
        return floor == null || offset > endOffset ? null : floor.getValue();
    }
}

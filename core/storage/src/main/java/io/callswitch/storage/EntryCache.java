package io.callswitch.storage;

import java.util.Collection;

/** Bounds the entries that all groups keep in memory. Groups release most entries long before the bound is reached. */
final class EntryCache {
    /** The heap size of an entry's objects, beyond the size of its record. */
    private static final int OVERHEAD_BYTES = 72;

    private final long maxBytes;
    private long cachedBytes;

    EntryCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    long getCachedBytes() {
        return cachedBytes;
    }

    void addEntry(int recordBytes) {
        cachedBytes += recordBytes + OVERHEAD_BYTES;
    }

    void removeEntry(int recordBytes) {
        cachedBytes -= recordBytes + OVERHEAD_BYTES;
    }

    /** Evicts the older half of each group's entries until the bound holds or no synced entry is left. */
    void evictEntries(Collection<GroupLog> groups, long syncedLocation) {
        boolean progressing = true;
        while (cachedBytes > maxBytes && progressing) {
            progressing = false;
            for (GroupLog group : groups) {
                progressing |= group.getEntries().evictOlderHalf(syncedLocation);
            }
        }
    }
}

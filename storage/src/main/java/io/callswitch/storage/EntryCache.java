package io.callswitch.storage;

import io.callswitch.storage.proto.LogEntry;
import java.util.ArrayDeque;

/** Bounds the entries that all groups keep in memory, by evicting synced entries in the order of writing. */
final class EntryCache {
    /** The heap size of an entry's objects and of its pointer, beyond the size of its record. */
    private static final int OVERHEAD_BYTES = 104;

    private final ArrayDeque<EntryPointer> pointers = new ArrayDeque<>();
    private final long maxBytes;
    private long cachedBytes;

    EntryCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    long getCachedBytes() {
        return cachedBytes;
    }

    /** Accounts for an entry that its index holds. A configuration entry is never evicted. */
    void trackEntry(EntryPointer pointer, LogEntry entry) {
        if (!entry.hasConfiguration()) {
            pointers.add(pointer);
            cachedBytes += pointer.recordBytes() + OVERHEAD_BYTES;
        }
    }

    void evictEntries(long syncedLocation) {
        while (cachedBytes > maxBytes && pointers.getFirst().location() < syncedLocation) {
            EntryPointer pointer = pointers.removeFirst();
            cachedBytes -= pointer.recordBytes() + OVERHEAD_BYTES;
            if (pointer.isCurrent()) {
                pointer.owner().evictEntry(pointer.index());
            }
        }
    }
}

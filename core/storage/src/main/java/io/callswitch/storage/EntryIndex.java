package io.callswitch.storage;

import io.callswitch.storage.proto.LogEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** One group's entries after its snapshot, in 16 bytes each: a location, a size and the cached entry, if any. */
final class EntryIndex {
    private static final int MIN_GROWTH_SLOTS = 8;

    private final int groupId;
    private final SegmentSet segments;
    private final EntryCache cache;

    // Plain arrays and fields, because every list would add a cache miss to each append.
    private long[] locations = new long[0];
    private int[] recordSizes = new int[0];
    private @Nullable LogEntry[] cachedEntries = new LogEntry[0];
    private int entryCount;
    private long lastRunFirstIndex;
    private long lastTerm;

    /** The first index and the term of each run of equal terms. The first run includes {@link #baseIndex}. */
    private final LongArrayList runFirstIndexes = LongArrayList.of(0);

    private final LongArrayList runTerms = LongArrayList.of(0);
    private long baseIndex;
    private long totalBytes;

    /** Only configuration entries are cached through this index. */
    private long evictedIndex;

    EntryIndex(int groupId, SegmentSet segments, EntryCache cache) {
        this.groupId = groupId;
        this.segments = segments;
        this.cache = cache;
    }

    int getGroupId() {
        return groupId;
    }

    long getLastIndex() {
        return baseIndex + entryCount;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    boolean contains(long index) {
        return index > baseIndex && index <= getLastIndex();
    }

    long getTerm(long index) {
        boolean inLastRun = index >= Math.max(lastRunFirstIndex, baseIndex) && index <= getLastIndex();
        return inLastRun ? lastTerm : runTerms.getLong(findRun(index));
    }

    long getLocation(long index) {
        return locations[getSlot(index)];
    }

    EntryPointer getPointer(long index) {
        return new EntryPointer(this, index, getLocation(index), recordSizes[getSlot(index)]);
    }

    @Nullable
    LogEntry getCachedEntry(long index) {
        return contains(index) ? cachedEntries[getSlot(index)] : null;
    }

    /** Evicts the entries through {@code index}, up to the first unsynced one, and returns whether it passed any. */
    boolean evictThrough(long index, long syncedLocation) {
        long previousIndex = evictedIndex;
        while (evictedIndex < Math.min(index, getLastIndex()) && getLocation(evictedIndex + 1) < syncedLocation) {
            evictedIndex++;
            int slot = getSlot(evictedIndex);
            if (isEvictable(cachedEntries[slot])) {
                setCachedEntry(slot, null);
            }
        }
        return evictedIndex > previousIndex;
    }

    boolean evictOlderHalf(long syncedLocation) {
        return evictThrough(Math.ceilDiv(evictedIndex + getLastIndex(), 2), syncedLocation);
    }

    void addEntry(long term, long location, int recordBytes, @Nullable LogEntry entry) {
        if (entryCount == locations.length) {
            setCapacity(entryCount + entryCount / 2 + MIN_GROWTH_SLOTS);
        }
        int slot = entryCount++;
        locations[slot] = location;
        recordSizes[slot] = recordBytes;
        setCachedEntry(slot, entry);
        addLiveBytes(location, recordBytes);
        if (term != lastTerm) {
            runFirstIndexes.add(getLastIndex());
            runTerms.add(term);
            updateLastRun();
        }
    }

    void relocateEntry(long index, long location, LogEntry entry) {
        int slot = getSlot(index);
        int recordBytes = EntryRecord.computeRecordBytes(entry);
        setCachedEntry(slot, null);
        addLiveBytes(locations[slot], -recordSizes[slot]);
        locations[slot] = location;
        recordSizes[slot] = recordBytes;
        addLiveBytes(location, recordBytes);
        setCachedEntry(slot, entry);
        evictedIndex = Math.min(evictedIndex, index - 1);
    }

    void removeAfter(long index) {
        int runCount = findRun(index) + 1;
        runFirstIndexes.size(runCount);
        runTerms.size(runCount);
        updateLastRun();
        removeSlots(getSlot(index) + 1, entryCount);
        evictedIndex = Math.min(evictedIndex, index);
    }

    void removeThrough(long index) {
        int run = findRun(index);
        runFirstIndexes.removeElements(0, run);
        runTerms.removeElements(0, run);
        removeSlots(0, getSlot(index) + 1);
        baseIndex = index;
        evictedIndex = Math.max(evictedIndex, index);
    }

    /** Removes all entries, and continues after the entry with {@code index} and {@code term}. */
    void reset(long index, long term) {
        removeAfter(baseIndex);
        baseIndex = index;
        evictedIndex = index;
        runFirstIndexes.set(0, index);
        runTerms.set(0, term);
        updateLastRun();
    }

    /** Adds the entries that lie in one segment to {@code target}, and returns whether there are any. */
    boolean collectPointers(long segmentNumber, Collection<EntryPointer> target) {
        int previousSize = target.size();
        for (int slot = 0; slot < entryCount; slot++) {
            if (Locations.getSegmentNumber(locations[slot]) == segmentNumber) {
                target.add(getPointer(baseIndex + 1 + slot));
            }
        }
        return target.size() > previousSize;
    }

    private void removeSlots(int fromSlot, int toSlot) {
        for (int slot = fromSlot; slot < toSlot; slot++) {
            setCachedEntry(slot, null);
            addLiveBytes(locations[slot], -recordSizes[slot]);
        }
        int tailCount = entryCount - toSlot;
        System.arraycopy(locations, toSlot, locations, fromSlot, tailCount);
        System.arraycopy(recordSizes, toSlot, recordSizes, fromSlot, tailCount);
        System.arraycopy(cachedEntries, toSlot, cachedEntries, fromSlot, tailCount);
        entryCount = fromSlot + tailCount;
        setCapacity(entryCount);
    }

    private void setCapacity(int slotCount) {
        locations = Arrays.copyOf(locations, slotCount);
        recordSizes = Arrays.copyOf(recordSizes, slotCount);
        cachedEntries = Arrays.copyOf(cachedEntries, slotCount);
    }

    private void updateLastRun() {
        lastRunFirstIndex = runFirstIndexes.topLong();
        lastTerm = runTerms.topLong();
    }

    private void setCachedEntry(int slot, @Nullable LogEntry entry) {
        if (isEvictable(cachedEntries[slot])) {
            cache.removeEntry(recordSizes[slot]);
        }
        cachedEntries[slot] = entry;
        if (isEvictable(entry)) {
            cache.addEntry(recordSizes[slot]);
        }
    }

    private static boolean isEvictable(@Nullable LogEntry entry) {
        return entry != null && !entry.hasConfiguration();
    }

    private void addLiveBytes(long location, int deltaBytes) {
        totalBytes += deltaBytes;
        segments.addLiveBytes(location, deltaBytes);
    }

    private int findRun(long index) {
        if (index < baseIndex || index > getLastIndex()) {
            throw new IndexOutOfBoundsException(
                    "index %d of group %d is outside %d to %d".formatted(index, groupId, baseIndex, getLastIndex()));
        }
        int result = Arrays.binarySearch(runFirstIndexes.elements(), 0, runFirstIndexes.size(), index);
        return result >= 0 ? result : -result - 2;
    }

    private int getSlot(long index) {
        return (int) (index - baseIndex - 1);
    }
}

package io.callswitch.storage;

import io.callswitch.storage.proto.LogEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** One group's entries after its snapshot, in 16 bytes each: a location, a size and the cached entry, if any. */
final class EntryIndex {
    private final int groupId;
    private final SegmentSet segments;
    private final EntryCache cache;
    private final LongArrayList locations = new LongArrayList();
    private final IntArrayList recordSizes = new IntArrayList();
    private final ArrayList<@Nullable LogEntry> cachedEntries = new ArrayList<>();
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
        return baseIndex + locations.size();
    }

    long getTotalBytes() {
        return totalBytes;
    }

    boolean contains(long index) {
        return index > baseIndex && index <= getLastIndex();
    }

    long getTerm(long index) {
        return runTerms.getLong(findRun(index));
    }

    long getLocation(long index) {
        return locations.getLong(getSlot(index));
    }

    EntryPointer getPointer(long index) {
        return new EntryPointer(this, index, getLocation(index), recordSizes.getInt(getSlot(index)));
    }

    @Nullable
    LogEntry getCachedEntry(long index) {
        return contains(index) ? cachedEntries.get(getSlot(index)) : null;
    }

    /** Evicts the entries through {@code index}, up to the first unsynced one, and returns whether it passed any. */
    boolean evictThrough(long index, long syncedLocation) {
        long previousIndex = evictedIndex;
        while (evictedIndex < Math.min(index, getLastIndex()) && getLocation(evictedIndex + 1) < syncedLocation) {
            evictedIndex++;
            int slot = getSlot(evictedIndex);
            if (isEvictable(cachedEntries.get(slot))) {
                setCachedEntry(slot, null);
            }
        }
        return evictedIndex > previousIndex;
    }

    boolean evictOlderHalf(long syncedLocation) {
        return evictThrough(Math.ceilDiv(evictedIndex + getLastIndex(), 2), syncedLocation);
    }

    void addEntry(long term, long location, int recordBytes, @Nullable LogEntry entry) {
        locations.add(location);
        recordSizes.add(recordBytes);
        cachedEntries.add(null);
        setCachedEntry(cachedEntries.size() - 1, entry);
        addLiveBytes(location, recordBytes);
        if (term != runTerms.topLong()) {
            runFirstIndexes.add(getLastIndex());
            runTerms.add(term);
        }
    }

    void relocateEntry(long index, long location, LogEntry entry) {
        int slot = getSlot(index);
        int recordBytes = EntryRecord.computeRecordBytes(entry);
        setCachedEntry(slot, null);
        addLiveBytes(locations.set(slot, location), -recordSizes.set(slot, recordBytes));
        addLiveBytes(location, recordBytes);
        setCachedEntry(slot, entry);
        evictedIndex = Math.min(evictedIndex, index - 1);
    }

    void removeAfter(long index) {
        int runCount = findRun(index) + 1;
        runFirstIndexes.size(runCount);
        runTerms.size(runCount);
        removeSlots(getSlot(index) + 1, locations.size());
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
    }

    /** Adds the entries that lie in one segment to {@code target}, and returns whether there are any. */
    boolean collectPointers(long segmentNumber, Collection<EntryPointer> target) {
        int previousSize = target.size();
        for (int slot = 0; slot < locations.size(); slot++) {
            if (Locations.getSegmentNumber(locations.getLong(slot)) == segmentNumber) {
                target.add(getPointer(baseIndex + 1 + slot));
            }
        }
        return target.size() > previousSize;
    }

    private void removeSlots(int fromSlot, int toSlot) {
        for (int slot = fromSlot; slot < toSlot; slot++) {
            setCachedEntry(slot, null);
            addLiveBytes(locations.getLong(slot), -recordSizes.getInt(slot));
        }
        locations.removeElements(fromSlot, toSlot);
        recordSizes.removeElements(fromSlot, toSlot);
        cachedEntries.subList(fromSlot, toSlot).clear();
        locations.trim();
        recordSizes.trim();
        cachedEntries.trimToSize();
    }

    private void setCachedEntry(int slot, @Nullable LogEntry entry) {
        if (isEvictable(cachedEntries.set(slot, entry))) {
            cache.removeEntry(recordSizes.getInt(slot));
        }
        if (isEvictable(entry)) {
            cache.addEntry(recordSizes.getInt(slot));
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

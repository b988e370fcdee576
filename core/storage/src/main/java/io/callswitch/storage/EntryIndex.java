package io.callswitch.storage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One group's entries after its snapshot, in 16 bytes each: a location and a size. */
final class EntryIndex {
    private static final int MIN_GROWTH_SLOTS = 8;
    private static final int LONGS_PER_SLOT = 2;

    private final int groupId;
    private final SegmentSet segments;

    // Plain arrays and fields, because every list would add a cache miss to each append.
    private long[] slots = new long[0];
    private int entryCount;
    private long lastRunFirstIndex;
    private long lastTerm;

    /** The first index and the term of each run of equal terms. The first run includes {@link #baseIndex}. */
    private final LongArrayList runFirstIndexes = LongArrayList.of(0);

    private final LongArrayList runTerms = LongArrayList.of(0);
    private long baseIndex;
    private long totalBytes;

    private final NavigableMap<Long, EntryRecord> pinnedRecords = new TreeMap<>();

    EntryIndex(int groupId, SegmentSet segments) {
        this.groupId = groupId;
        this.segments = segments;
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
        return slots[LONGS_PER_SLOT * getSlot(index)];
    }

    EntryPointer getPointer(long index) {
        return new EntryPointer(this, index, getLocation(index), getRecordBytes(index));
    }

    /** Keeps {@code entry} in memory until it is removed. */
    void pinRecord(EntryRecord entry) {
        pinnedRecords.put(entry.getIndex(), entry);
    }

    @Nullable
    EntryRecord findPinnedRecord(long index) {
        return pinnedRecords.get(index);
    }

    List<Long> getPinnedIndexes() {
        return List.copyOf(pinnedRecords.keySet());
    }

    void addEntry(long term, long location, int recordBytes) {
        if (LONGS_PER_SLOT * entryCount == slots.length) {
            setCapacity(entryCount + entryCount / 2 + MIN_GROWTH_SLOTS);
        }
        setSlot(entryCount++, location, recordBytes);
        if (term != lastTerm) {
            runFirstIndexes.add(getLastIndex());
            runTerms.add(term);
            updateLastRun();
        }
    }

    void relocateEntry(long index, long location, int recordBytes) {
        addLiveBytes(getLocation(index), -getRecordBytes(index));
        setSlot(getSlot(index), location, recordBytes);
    }

    void removeAfter(long index) {
        int runCount = findRun(index) + 1;
        runFirstIndexes.size(runCount);
        runTerms.size(runCount);
        updateLastRun();
        removeSlots(getSlot(index) + 1, entryCount);
        pinnedRecords.tailMap(index, false).clear();
    }

    void removeThrough(long index) {
        int run = findRun(index);
        runFirstIndexes.removeElements(0, run);
        runTerms.removeElements(0, run);
        removeSlots(0, getSlot(index) + 1);
        baseIndex = index;
        pinnedRecords.headMap(index, true).clear();
    }

    /** Removes all entries, and continues after the entry with {@code index} and {@code term}. */
    void reset(long index, long term) {
        removeAfter(baseIndex);
        baseIndex = index;
        runFirstIndexes.set(0, index);
        runTerms.set(0, term);
        updateLastRun();
    }

    /** Adds the entries that lie in one segment to {@code target}, and returns whether there are any. */
    boolean collectPointers(long segmentNumber, Collection<EntryPointer> target) {
        int previousSize = target.size();
        for (int slot = 0; slot < entryCount; slot++) {
            if (Locations.getSegmentNumber(slots[LONGS_PER_SLOT * slot]) == segmentNumber) {
                target.add(getPointer(baseIndex + 1 + slot));
            }
        }
        return target.size() > previousSize;
    }

    /** Keeps the capacity that was in use, which a busy group fills again before its next snapshot. */
    private void removeSlots(int fromSlot, int toSlot) {
        for (long index = baseIndex + 1 + fromSlot; index <= baseIndex + toSlot; index++) {
            addLiveBytes(getLocation(index), -getRecordBytes(index));
        }
        int tailCount = entryCount - toSlot;
        System.arraycopy(slots, LONGS_PER_SLOT * toSlot, slots, LONGS_PER_SLOT * fromSlot, LONGS_PER_SLOT * tailCount);
        if (slots.length / LONGS_PER_SLOT > 2 * entryCount) {
            setCapacity(entryCount);
        }
        entryCount = fromSlot + tailCount;
    }

    private void setCapacity(int slotCount) {
        slots = Arrays.copyOf(slots, LONGS_PER_SLOT * slotCount);
    }

    private void updateLastRun() {
        lastRunFirstIndex = runFirstIndexes.topLong();
        lastTerm = runTerms.topLong();
    }

    private void setSlot(int slot, long location, int recordBytes) {
        slots[LONGS_PER_SLOT * slot] = location;
        slots[LONGS_PER_SLOT * slot + 1] = recordBytes;
        addLiveBytes(location, recordBytes);
    }

    private int getRecordBytes(long index) {
        return (int) slots[LONGS_PER_SLOT * getSlot(index) + 1];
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

package io.callswitch.feed.segment;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The active segment's index from the hash of a call id to the blocks that mention the call. */
final class CallIndex {
    private static final int NO_ENTRY = -1;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final LongArrayList entries = new LongArrayList();

    /** For each entry, the index of the previous entry with the same hash. */
    private final IntArrayList previousIndexes = new IntArrayList();

    private final Int2IntOpenHashMap lastIndexesByHash = new Int2IntOpenHashMap();

    /** Part of the file format. {@link String#hashCode} would not do: base-36 numbers collide under its multiplier 31. */
    static int hashCallId(String callId) {
        long hash = 0;
        for (int index = 0; index < callId.length(); index++) {
            hash = (hash + callId.charAt(index)) * HASH_MULTIPLIER;
        }
        return (int) (hash >>> Integer.SIZE);
    }

    static long encodeEntry(int hash, int blockNumber) {
        return ((long) hash << Integer.SIZE) | blockNumber;
    }

    /** Adds a call to a block. Block numbers never decrease. */
    void addCall(String callId, int blockNumber) {
        int hash = hashCallId(callId);
        int lastIndex = lastIndexesByHash.getOrDefault(hash, NO_ENTRY);
        if (lastIndex == NO_ENTRY || (int) entries.getLong(lastIndex) != blockNumber) {
            lastIndexesByHash.put(hash, entries.size());
            entries.add(encodeEntry(hash, blockNumber));
            previousIndexes.add(lastIndex);
        }
    }

    void collectBlocks(String callId, IntSet blockNumbers) {
        for (int index = lastIndexesByHash.getOrDefault(hashCallId(callId), NO_ENTRY);
                index != NO_ENTRY;
                index = previousIndexes.getInt(index)) {
            blockNumbers.add((int) entries.getLong(index));
        }
    }

    long[] copySortedEntries() {
        long[] sortedEntries = entries.toLongArray();
        Arrays.sort(sortedEntries);
        return sortedEntries;
    }
}

package io.callswitch.feed.segment;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Collection;

/**
 * The active segment's index from the hash of a call id to the blocks that mention the call. It is a list in block order, so
 * that an append touches no cold memory, and a query scans it from the end.
 */
final class CallIndex {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Keeps nearly every slot empty, so that a scan's lookups do not mispredict. */
    private static final float QUERY_LOAD_FACTOR = 1f / 32;

    private final LongArrayList entries = new LongArrayList();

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

    void addCall(String callId, int blockNumber) {
        entries.add(encodeEntry(hashCallId(callId), blockNumber));
    }

    void collectBlocks(Collection<String> callIds, int firstBlockNumber, IntSet blockNumbers) {
        var hashes = new IntOpenHashSet(callIds.size(), QUERY_LOAD_FACTOR);
        callIds.forEach(callId -> hashes.add(hashCallId(callId)));
        for (int index = entries.size() - 1; index >= 0 && (int) entries.getLong(index) >= firstBlockNumber; index--) {
            long entry = entries.getLong(index);
            if (hashes.contains((int) (entry >>> Integer.SIZE))) {
                blockNumbers.add((int) entry);
            }
        }
    }

    long[] copySortedEntries() {
        long[] sortedEntries = entries.toLongArray();
        LongArrays.radixSort(sortedEntries);
        return sortedEntries;
    }
}

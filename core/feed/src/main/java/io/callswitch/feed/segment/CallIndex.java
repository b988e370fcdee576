package io.callswitch.feed.segment;

import io.callswitch.feed.codec.EventHeader;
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

    /** Keeps nearly every slot empty, so that a scan's lookups do not mispredict. */
    private static final float QUERY_LOAD_FACTOR = 1f / 32;

    private final LongArrayList entries = new LongArrayList();

    static long encodeEntry(int hash, int blockNumber) {
        return ((long) hash << Integer.SIZE) | blockNumber;
    }

    void addCall(int callIdHash, int blockNumber) {
        entries.add(encodeEntry(callIdHash, blockNumber));
    }

    void collectBlocks(Collection<String> callIds, int firstBlockNumber, IntSet blockNumbers) {
        var hashes = new IntOpenHashSet(callIds.size(), QUERY_LOAD_FACTOR);
        callIds.forEach(callId -> hashes.add(EventHeader.hashCallId(callId)));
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

package io.callswitch.feed.segment;

import io.callswitch.feed.codec.EventHeader;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;

/**
 * The active segment's index from the hash of a call id to the blocks that mention the call. It is a list in block order, so
 * that an append touches no cold memory, and a query scans it from the end.
 */
final class CallIndex {

    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_COUNT = 1 << DIGIT_BITS;
    private static final int FILTER_INDEX_BITS = 8;
    private static final int FILTER_WORD_COUNT = 1 << FILTER_INDEX_BITS;

    private final LongArrayList entries = new LongArrayList();

    static long encodeEntry(int hash, int blockNumber) {
        return ((long) hash << Integer.SIZE) | blockNumber;
    }

    void addCall(int callIdHash, int blockNumber) {
        entries.add(encodeEntry(callIdHash, blockNumber));
    }

    void collectBlocks(Collection<String> callIds, int firstBlockNumber, IntSet blockNumbers) {
        var hashes = new IntOpenHashSet(callIds.size());
        // A Bloom filter, so that the scan for one call looks up almost no entry.
        long[] filter = new long[FILTER_WORD_COUNT];
        for (String callId : callIds) {
            int hash = EventHeader.hashCallId(callId);
            hashes.add(hash);
            filter[selectFilterWord(hash)] |= 1L << hash;
        }
        long[] elements = entries.elements();
        for (int index = entries.size() - 1; index >= 0 && (int) elements[index] >= firstBlockNumber; index--) {
            int hash = (int) (elements[index] >>> Integer.SIZE);
            if ((filter[selectFilterWord(hash)] & (1L << hash)) != 0 && hashes.contains(hash)) {
                blockNumbers.add((int) elements[index]);
            }
        }
    }

    /** The entries are already in block order, so a stable sort by hash suffices.  */
    long[] copySortedEntries() {
        long[] source = entries.toLongArray();
        long[] target = new long[source.length];
        for (int shift = Integer.SIZE; shift < Long.SIZE; shift += DIGIT_BITS) {
            sortByDigit(source, target, shift);
            long[] sorted = target;
            target = source;
            source = sorted;
        }
        return source;
    }

    private static void sortByDigit(long[] source, long[] target, int shift) {
        int[] positions = new int[DIGIT_COUNT + 1];
        for (long entry : source) {
            positions[selectDigit(entry, shift) + 1]++;
        }
        for (int digit = 0; digit < DIGIT_COUNT; digit++) {
            positions[digit + 1] += positions[digit];
        }
        for (long entry : source) {
            target[positions[selectDigit(entry, shift)]++] = entry;
        }
    }

    /** Inverts the sign bit, because entries compare as signed values. */
    private static int selectDigit(long entry, int shift) {
        return (int) ((entry ^ Long.MIN_VALUE) >>> shift) & (DIGIT_COUNT - 1);
    }

    private static int selectFilterWord(int hash) {
        return hash >>> (Integer.SIZE - FILTER_INDEX_BITS);
    }
}

package io.callswitch.feed.segment;

import io.callswitch.feed.proto.SegmentSummary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * A Bloom filter of the call ids of a sealed segment, which stays in memory. With it, a search opens about one in a hundred
 * of the segments that lack its call. All bits of an id are in one word. Part of the file format.
 */
final class CallFilter {
    private static final int CALLS_PER_WORD = 5;
    private static final int BITS_PER_CALL = 5;
    private static final int BIT_INDEX_BITS = 6;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private CallFilter() {}

    /** {@code sortedEntries} are those of a {@link CallIndex}. */
    static List<Long> createWords(long[] sortedEntries) {
        var hashes = new IntArrayList();
        for (long entry : sortedEntries) {
            int hash = (int) (entry >>> Integer.SIZE);
            if (hashes.isEmpty() || hashes.topInt() != hash) {
                hashes.add(hash);
            }
        }
        long[] words = new long[hashes.size() / CALLS_PER_WORD + 1];
        hashes.forEach(hash -> words[selectWord(hash, words.length)] |= selectBits(hash));
        return LongArrayList.wrap(words);
    }

    /** A segment of release 0.3.0 or earlier has no filter, and may contain any call. */
    static boolean mayContainCall(SegmentSummary summary, int callIdHash) {
        int wordCount = summary.getCallFilterWordsCount();
        long bits = selectBits(callIdHash);
        return wordCount == 0 || (summary.getCallFilterWords(selectWord(callIdHash, wordCount)) & bits) == bits;
    }

    private static int selectWord(int hash, int wordCount) {
        return Math.floorMod(hash, wordCount);
    }

    private static long selectBits(int hash) {
        long bits = 0;
        for (int index = 1; index <= BITS_PER_CALL; index++) {
            // A shift uses the lowest six bits of its distance.
            bits |= 1L << ((hash * HASH_MULTIPLIER) >>> (Long.SIZE - index * BIT_INDEX_BITS));
        }
        return bits;
    }
}

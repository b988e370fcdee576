package io.callswitch.history;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The newest run, which is in memory. Its postings are sorted only when they are read. */
final class ActiveRun extends IndexRun {
    private static final int RECENT_POSTING_COUNT = 4096;

    private final LongArrayList postings;

    /** A direct-mapped cache, which drops most of the values that a call's consecutive events repeat. */
    private final long[] recentPostings = new long[RECENT_POSTING_COUNT];

    private int sortedCount;
    private long lastOffset;

    /** Takes over {@code buffer}, and discards its content. */
    ActiveRun(long firstOffset, long maxEarlierStartMicros, LongArrayList buffer) {
        super(firstOffset, maxEarlierStartMicros, new LongArrayList());
        lastOffset = firstOffset - 1;
        postings = buffer;
        postings.clear();
    }

    @Override
    long getLastOffset() {
        return lastOffset;
    }

    int countPostings() {
        return postings.size();
    }

    /** Extends the run by one event. */
    void addEventTime(long timeMicros) {
        int index = 2 * toChunk(++lastOffset);
        if (index == chunkTimes.size()) {
            chunkTimes.add(timeMicros);
            chunkTimes.add(timeMicros);
        } else if (timeMicros > chunkTimes.getLong(index + 1)) {
            chunkTimes.set(index + 1, timeMicros);
        } else if (timeMicros < chunkTimes.getLong(index)) {
            chunkTimes.set(index, timeMicros);
        }
    }

    void addValuePosting(long valueHash, long startOffset) {
        long posting = encodeValuePosting(valueHash, startOffset);
        int slot = (int) HashCommon.mix(posting) & (RECENT_POSTING_COUNT - 1);
        if (recentPostings[slot] != posting) {
            recentPostings[slot] = posting;
            postings.add(posting);
        }
    }

    void addTimePostings(long startOffset, long startMicros) {
        encodeTimePostings(startOffset, startMicros, postings);
    }

    /** Records the last event as one of the call at {@code startOffset}. */
    void addEventPosting(long startOffset) {
        postings.add(encodeEventPosting(startOffset, lastOffset));
    }

    @Override
    long findPosting(long lowerBound) {
        int index = Arrays.binarySearch(sortPostings().elements(), 0, sortedCount, lowerBound);
        return index >= 0 ? lowerBound : ~index < sortedCount ? postings.getLong(~index) : NO_POSTING;
    }

    /** Sorts the postings that were added since the last call, and merges them into the others from the end. */
    LongArrayList sortPostings() {
        long[] array = postings.elements();
        Arrays.sort(array, sortedCount, postings.size());
        if (sortedCount > 0 && sortedCount < postings.size()) {
            long[] added = Arrays.copyOfRange(array, sortedCount, postings.size());
            int oldCount = sortedCount;
            int addedCount = added.length;
            for (int target = postings.size() - 1; addedCount > 0; target--) {
                array[target] = oldCount > 0 && array[oldCount - 1] > added[addedCount - 1]
                        ? array[--oldCount]
                        : added[--addedCount];
            }
        }
        sortedCount = postings.size();
        return postings;
    }
}

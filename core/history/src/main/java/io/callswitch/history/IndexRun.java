package io.callswitch.history;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongConsumer;

/**
 * The index of one range of offsets. It names a call by its <em>start offset</em>, the offset of the call's first indexed
 * event. Each posting is one {@code long}:
 *
 * <ul>
 *   <li>A value posting has the bit 0, a value's hash and the call's distance.
 *   <li>An event posting has the bit 1, the call's distance and the event's index in the range.
 * </ul>
 *
 * The distance falls as the start offset rises, so sorted postings list the newest call first.
 */
abstract class IndexRun {
    /** The run stores the lowest and the highest time of each chunk of events, because times do not ascend with offsets. */
    static final int CHUNK_EVENTS = 1024;

    /** Greater than every posting. */
    static final long NO_POSTING = Long.MAX_VALUE;

    private static final int DISTANCE_BITS = 36;
    private static final int INDEX_BITS = Long.SIZE - 1 - DISTANCE_BITS;
    private static final long DISTANCE_MASK = (1L << DISTANCE_BITS) - 1;
    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;

    final long firstOffset;

    /** The lowest and the highest time of each chunk. */
    final LongList chunkTimes;

    IndexRun(long firstOffset, LongList chunkTimes) {
        this.firstOffset = firstOffset;
        this.chunkTimes = chunkTimes;
    }

    abstract long getLastOffset();

    /** Returns the lowest posting that is at least {@code lowerBound}, or {@link #NO_POSTING}. */
    abstract long findPosting(long lowerBound);

    final boolean canEncode(long startOffset) {
        return toDistance(startOffset) < DISTANCE_MASK;
    }

    /** Each run mixes the hash differently, so that no two values collide in every run. */
    final long encodeValuePosting(long valueHash, long startOffset) {
        return ((HashCommon.murmurHash3(valueHash + firstOffset) >>> 1) & ~DISTANCE_MASK) | toDistance(startOffset);
    }

    final long encodeEventPosting(long startOffset, long eventOffset) {
        return Long.MIN_VALUE | (toDistance(startOffset) << INDEX_BITS) | (eventOffset - firstOffset);
    }

    /** Returns the highest start offset, up to {@code maxStartOffset}, of a call that may have the value, or 0. */
    final long findCallWithValue(long valueHash, long maxStartOffset) {
        if (!canEncode(maxStartOffset)) {
            return 0;
        }
        long lowerBound = encodeValuePosting(valueHash, maxStartOffset);
        long posting = findPosting(lowerBound);
        return posting != NO_POSTING && posting <= (lowerBound | DISTANCE_MASK) ? toStartOffset(posting) : 0;
    }

    /** Returns the highest start offset, up to {@code maxStartOffset}, of a call with an event in this run, or 0. */
    final long findCall(long maxStartOffset) {
        long posting =
                canEncode(maxStartOffset) ? findPosting(encodeEventPosting(maxStartOffset, firstOffset)) : NO_POSTING;
        return posting < 0 ? toStartOffset(posting >>> INDEX_BITS) : 0;
    }

    /** Passes the offsets of the call's indexed events to {@code consumer}, ascending. */
    final void visitEvents(long startOffset, LongConsumer consumer) {
        if (startOffset <= getLastOffset() && canEncode(startOffset)) {
            long lowerBound = encodeEventPosting(startOffset, firstOffset);
            for (long posting = findPosting(lowerBound);
                    posting <= (lowerBound | INDEX_MASK);
                    posting = findPosting(posting + 1)) {
                consumer.accept(firstOffset + (posting & INDEX_MASK));
            }
        }
    }

    /** Returns the highest offset, up to {@code maxOffset}, whose chunk may have a time in the half-open range, or 0. */
    final long findOffsetInTimeRange(long fromMicros, long toMicros, long maxOffset) {
        for (long offset = maxOffset; offset >= firstOffset; offset = getChunkStart(toChunk(offset)) - 1) {
            int chunk = toChunk(offset);
            if (chunkTimes.getLong(2 * chunk) < toMicros && chunkTimes.getLong(2 * chunk + 1) >= fromMicros) {
                return offset;
            }
        }
        return 0;
    }

    /** Returns the lowest offset, from {@code minOffset}, whose chunk has a time after {@code timeMicros}, or 0. */
    final long findOffsetAfterTime(long timeMicros, long minOffset) {
        for (long offset = Math.max(minOffset, firstOffset);
                offset <= getLastOffset();
                offset = getChunkStart(toChunk(offset) + 1)) {
            if (chunkTimes.getLong(2 * toChunk(offset) + 1) > timeMicros) {
                return offset;
            }
        }
        return 0;
    }

    final int toChunk(long offset) {
        return (int) ((offset - firstOffset) / CHUNK_EVENTS);
    }

    private long getChunkStart(int chunk) {
        return firstOffset + (long) chunk * CHUNK_EVENTS;
    }

    private long toDistance(long startOffset) {
        return firstOffset + INDEX_MASK - startOffset;
    }

    private long toStartOffset(long distanceInLowBits) {
        return firstOffset + INDEX_MASK - (distanceInLowBits & DISTANCE_MASK);
    }
}

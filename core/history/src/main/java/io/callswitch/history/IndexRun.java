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
 *   <li>Two time postings have the form of event postings, and a half of the call's start time instead of the index.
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

    /** Exceeds the index of every event. The values from here on are divided between the two time postings. */
    private static final long FIRST_TIME_INDEX = 1L << 22;

    private static final long TIME_RADIX = (INDEX_MASK - FIRST_TIME_INDEX) / 2;

    /** The highest start time that postings can hold, in the year 2103. */
    static final long MAX_START_MICROS = TIME_RADIX * TIME_RADIX - 1;

    final long firstOffset;

    /** The highest start time of the calls that are live before {@code firstOffset}, or 0. */
    final long maxEarlierStartMicros;

    /** The lowest and the highest time of each chunk. */
    final LongList chunkTimes;

    IndexRun(long firstOffset, long maxEarlierStartMicros, LongList chunkTimes) {
        this.maxEarlierStartMicros = maxEarlierStartMicros;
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

    final void encodeTimePostings(long startOffset, long startMicros, LongList postings) {
        long base = encodeEventPosting(startOffset, firstOffset) + FIRST_TIME_INDEX;
        postings.add(base + startMicros / TIME_RADIX);
        postings.add(base + TIME_RADIX + startMicros % TIME_RADIX);
    }

    /** Returns the start time of a call, or -1 if it has no event in this run. */
    final long findStartMicros(long startOffset) {
        if (startOffset > getLastOffset() || !canEncode(startOffset)) {
            return -1;
        }
        long highBase = encodeEventPosting(startOffset, firstOffset) + FIRST_TIME_INDEX;
        long lowBase = highBase + TIME_RADIX;
        long highPosting = findPosting(highBase);
        return highPosting < lowBase ? (highPosting - highBase) * TIME_RADIX + (findPosting(lowBase) - lowBase) : -1;
    }

    /** Returns the highest time of the chunks, up to {@code maxOffset}, that have a time before {@code toMicros}, or 0. */
    final long findMaxTime(long toMicros, long maxOffset) {
        long maxMicros = 0;
        for (int chunk = 0; getChunkStart(chunk) <= Math.min(maxOffset, getLastOffset()); chunk++) {
            if (chunkTimes.getLong(2 * chunk) < toMicros) {
                maxMicros = Math.max(maxMicros, chunkTimes.getLong(2 * chunk + 1));
            }
        }
        return maxMicros;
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
                    posting < lowerBound + FIRST_TIME_INDEX;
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

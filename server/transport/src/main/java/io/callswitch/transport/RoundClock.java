package io.callswitch.transport;

import java.util.function.LongSupplier;

/**
 * The clock on which rounds are aligned, and their interval. It is the wall clock, shifted to that of one reference node if echoes show that the
 * two differ. Only efficiency depends on it. Any thread may read it, and one adds the samples.
 */
public final class RoundClock {
    /** How far two clocks may drift apart between two samples. */
    private static final long MAX_DRIFT_MICROS = 50;

    /** Each round costs every node a sync and several messages, however few events it has. See journal/decisions/load-following-rounds.md. */
    private static final int MAX_NODE_COUNT_AT_MIN_INTERVAL = 18;
    /** Each node sends the feed's leader a message in every round, so the rounds of a still larger cluster grow with it. */
    private static final int NODE_COUNT_PER_MIN_INTERVAL = 36;

    private final LongSupplier monotonicClock;
    private final LongSupplier wallClock;
    private final RoundIntervals intervals;
    private long minOffsetMicros = Long.MIN_VALUE / 2;
    private long maxOffsetMicros = Long.MAX_VALUE / 2;
    private volatile long offsetMicros;
    private volatile int loadFactor = 1;
    private volatile int sizeFactor = 1;

    public RoundClock(LongSupplier monotonicClock, LongSupplier wallClock, RoundIntervals intervals) {
        this.intervals = intervals;
        this.monotonicClock = monotonicClock;
        this.wallClock = wallClock;
    }

    public long getMonotonicMicros() {
        return monotonicClock.getAsLong();
    }

    public long getTimeMicros() {
        return wallClock.getAsLong() + offsetMicros;
    }

    public long getIntervalMicros() {
        return Math.min(intervals.minMicros() * Math.max(loadFactor, sizeFactor), intervals.maxMicros());
    }

    long getMinIntervalMicros() {
        return intervals.minMicros();
    }

    /** Sets the least interval that the load allows, as a multiple of the shortest. */
    void setLoadFactor(int factor) {
        loadFactor = factor;
    }

    public void setNodeCount(int nodeCount) {
        int leaderFactor = Integer.highestOneBit(2 * Math.ceilDiv(nodeCount, NODE_COUNT_PER_MIN_INTERVAL) - 1);
        sizeFactor = Math.max(leaderFactor, nodeCount > MAX_NODE_COUNT_AT_MIN_INTERVAL ? 2 : 1);
    }

    /** Records that the reference's clock showed {@code referenceMicros} at some instant of the last {@code roundTripMicros}. */
    public void addSample(long referenceMicros, long roundTripMicros) {
        long minMicros = referenceMicros - wallClock.getAsLong();
        long maxMicros = minMicros + roundTripMicros;
        minOffsetMicros = Math.max(minOffsetMicros - MAX_DRIFT_MICROS, minMicros);
        maxOffsetMicros = Math.min(maxOffsetMicros + MAX_DRIFT_MICROS, maxMicros);
        if (minOffsetMicros > maxOffsetMicros) {
            // A clock has jumped, or another node is the reference.
            minOffsetMicros = minMicros;
            maxOffsetMicros = maxMicros;
        }
        offsetMicros = minOffsetMicros <= 0 && maxOffsetMicros >= 0 ? 0 : (minOffsetMicros + maxOffsetMicros) / 2;
    }
}

package io.callswitch.transport;

/**
 * A token bucket on the cycle rate. An idle thread has a full bucket and handles each input at once. A busy thread
 * runs one cycle per interval, so its wake-ups and system calls are shared by all inputs of that interval.
 */
final class CyclePacer {
    static final int BURST_CYCLES = 16;

    private final long intervalNanos;
    private long nextCycleNanos;

    CyclePacer(long intervalNanos, long nowNanos) {
        this.intervalNanos = intervalNanos;
        this.nextCycleNanos = nowNanos - BURST_CYCLES * intervalNanos;
    }

    /** Counts a cycle that ended at {@code nowNanos}, and returns the delay before the next one. */
    long getDelayNanos(long nowNanos) {
        nextCycleNanos = Math.max(nextCycleNanos, nowNanos - BURST_CYCLES * intervalNanos) + intervalNanos;
        return Math.max(0, nextCycleNanos - nowNanos);
    }
}

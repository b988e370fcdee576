package io.callswitch.delivery.fanout;

import io.callswitch.delivery.GatewayLimits;

/**
 * Limits the rate of the live group's writes, by delaying its next fan-out. Without it, a gateway with many dense streams writes
 * to each after every commit, and so uses all the CPU time that it can get. See journal/decisions/gateway-capacity.md.
 */
final class WritePacer {
    /** For each of the gateway's delivery threads, used or not. That is a tenth to a fifth of the thread's time. */
    private static final int WRITES_PER_SECOND_PER_LOOP = 10_000;
    /** A small gateway trades more of its time for latency. */
    private static final int MIN_LOOP_COUNT = 4;
    /** A longer delay would save little, because the remaining writes are those of streams with few events. */
    static final long MAX_DELAY_MICROS = 16_000;
    /** A burst with the writes of this much time is not delayed. */
    private static final long BURST_MICROS = 20_000;

    private final GatewayLimits limits;
    private long nextStartMicros = Long.MIN_VALUE;

    WritePacer(GatewayLimits limits) {
        this.limits = limits;
    }

    /** Charges the writes of a step of the fan-out that started at {@code startMicros}. */
    void recordWrites(int writeCount, long startMicros) {
        long writesPerSecond = (long) WRITES_PER_SECOND_PER_LOOP
                * Math.max(MIN_LOOP_COUNT, limits.getLoopCount())
                / limits.getShareCount();
        nextStartMicros = Math.min(
                Math.max(nextStartMicros, startMicros - BURST_MICROS) + writeCount * 1_000_000L / writesPerSecond,
                startMicros + MAX_DELAY_MICROS);
    }

    /** Returns how long the next fan-out must wait. */
    long getDelayMicros(long nowMicros) {
        return Math.max(nextStartMicros, nowMicros) - nowMicros;
    }
}

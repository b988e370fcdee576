package io.callswitch.runtime;

/**
 * Limits the resends that timeouts cause. An overloaded cluster answers every request late, and resending them all would
 * keep it overloaded.
 */
public final class ResendBudget {
    private static final long MICROS_PER_RESEND = 1_000;
    private static final long BURST_MICROS = 1_000 * MICROS_PER_RESEND;

    private long spentUntilMicros = Long.MIN_VALUE;

    /** Returns whether one more resend is allowed at the monotonic time {@code nowMicros}, and counts it if so. */
    public boolean tryAcquire(long nowMicros) {
        long nextMicros = Math.max(spentUntilMicros, nowMicros - BURST_MICROS) + MICROS_PER_RESEND;
        if (nextMicros > nowMicros) {
            return false;
        }
        spentUntilMicros = nextMicros;
        return true;
    }
}

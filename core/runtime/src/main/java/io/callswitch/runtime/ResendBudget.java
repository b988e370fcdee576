package io.callswitch.runtime;

/**
 * Limits the resends that timeouts cause. An overloaded cluster answers every request late, and resending them all would
 * keep it overloaded.
 */
public final class ResendBudget {
    private static final int BURST_RESEND_COUNT = 1_000;
    private static final long MICROS_PER_RESEND = 1_000;

    private final TokenBucket bucket = new TokenBucket(BURST_RESEND_COUNT, MICROS_PER_RESEND);

    /** Allows one more resend, so that a backlog drains as fast as the receiver confirms it. */
    public void recordSuccess() {
        bucket.addToken();
    }

    /** Returns whether one more resend is allowed at the monotonic time {@code nowMicros}, and counts it if so. */
    public boolean tryAcquire(long nowMicros) {
        return bucket.tryAcquire(nowMicros);
    }
}

package io.callswitch.runtime;

/** A rate limiter that starts full. Its caller supplies a monotonic time, in the same unit as the refill interval. */
public final class TokenBucket {
    private final long refillInterval;
    private final long burstDuration;

    /** The time at which the bucket was, or will be, exactly empty. */
    private long emptyTime = Long.MIN_VALUE;

    /** Creates a bucket of {@code capacity} tokens that gains one per {@code refillInterval}. */
    public TokenBucket(int capacity, long refillInterval) {
        this.refillInterval = refillInterval;
        this.burstDuration = capacity * refillInterval;
    }

    /** Takes a token if there is one at the time {@code now}. */
    public boolean tryAcquire(long now) {
        long nextEmptyTime = getNextEmptyTime(now);
        if (nextEmptyTime > now) {
            return false;
        }
        emptyTime = nextEmptyTime;
        return true;
    }

    /** Takes the next token, and returns the delay from {@code now} until it may be used. */
    public long reserveToken(long now) {
        emptyTime = getNextEmptyTime(now);
        return Math.max(0, emptyTime - now);
    }

    /** Adds one token, unless the bucket is full. */
    public void addToken() {
        emptyTime = Math.max(emptyTime, Long.MIN_VALUE + refillInterval) - refillInterval;
    }

    private long getNextEmptyTime(long now) {
        return Math.max(emptyTime, now - burstDuration) + refillInterval;
    }
}

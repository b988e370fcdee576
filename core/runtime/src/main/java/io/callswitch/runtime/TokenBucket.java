package io.callswitch.runtime;

/** A rate limiter that starts full. Its caller supplies a monotonic time, in the unit of the rate. */
public final class TokenBucket {
    /** The rounding errors of many refills must not withhold a whole token. */
    private static final double ROUNDING_TOLERANCE = 1e-9;

    private double capacity;
    private double tokensPerTimeUnit;
    /** Negative after a debt. */
    private double tokenCount;

    private long refillTime = Long.MIN_VALUE;

    /** Creates a bucket of {@code capacity} tokens that gains one per {@code refillInterval}. */
    public TokenBucket(double capacity, double refillInterval) {
        this.capacity = capacity;
        this.tokensPerTimeUnit = 1 / Math.max(refillInterval, Double.MIN_NORMAL);
        this.tokenCount = capacity;
    }

    /** The previous rate applies until {@code now}. */
    public void setRate(double newTokensPerTimeUnit, double newCapacity, long now) {
        refillTokens(now);
        tokensPerTimeUnit = newTokensPerTimeUnit;
        capacity = newCapacity;
        tokenCount = Math.min(tokenCount, capacity);
    }

    /** Returns the tokens at the time {@code now}, which are negative during a debt. */
    public double countTokens(long now) {
        refillTokens(now);
        return tokenCount + ROUNDING_TOLERANCE;
    }

    /** Takes a token if there is one at the time {@code now}. */
    public boolean tryAcquire(long now) {
        if (countTokens(now) < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }

    /** Takes {@code count} tokens, and leaves a debt if there are fewer. */
    public void takeTokens(double count, long now) {
        refillTokens(now);
        tokenCount -= count;
    }

    /** Takes the next token, and returns the delay from {@code now} until it may be used. */
    public long reserveToken(long now) {
        takeTokens(1, now);
        return (long) Math.ceil(Math.max(0, -countTokens(now)) / tokensPerTimeUnit);
    }

    /** Adds one token, unless the bucket is full. */
    public void addToken() {
        tokenCount = Math.min(capacity, tokenCount + 1);
    }

    private void refillTokens(long now) {
        if (now > refillTime) {
            long elapsedTime = refillTime == Long.MIN_VALUE ? 0 : now - refillTime;
            tokenCount = Math.min(capacity, tokenCount + tokensPerTimeUnit * elapsedTime);
            refillTime = now;
        }
    }
}

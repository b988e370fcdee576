package io.callswitch.shard.admission;

import io.callswitch.runtime.TokenBucket;

/**
 * A token bucket whose rate follows a delay. It has one rule, which always applies: the rate is the recently admitted one times a factor
 * that is 1 at the target delay, higher below it, and 0 from twice the target.
 *
 * <p>The factor reacts within one update, before the later work of the admitted calls arrives. The recent rate integrates it, so a lasting
 * overload settles near the target delay, whatever the capacity and the offered load are. The rate has a floor, which is a multiple of
 * the <i>baseline</i>: what was admitted while the limit did not bind.
 */
final class RateLimit {
    private static final double BASELINE_SECONDS = 10;
    private static final double BURST_SECONDS = 0.05;
    /** The baseline may arrive in a burst of this length, as it does after a pause. */
    static final double BASELINE_BURST_SECONDS = 0.5;

    /** The requests for a shard may have waited this long for its new owner. */
    private static final double CREDIT_SECONDS = 2;
    /** After a restart of all nodes, the clients' retries arrive within this time. */
    private static final long CREDIT_LIFETIME_MICROS = 8_000_000;

    private final double minRate;
    private final double recentSeconds;
    private final TokenBucket tokens;
    private double baselineBurstSeconds = BASELINE_BURST_SECONDS;
    private double recentRate;
    private double baselineRate;
    private double baselineAgeSeconds;
    private long admittedCount;
    private double creditCount;
    private long creditEndMicros = Long.MIN_VALUE;

    /**
     * @param minRate per second, is added to the recent and the baseline rate, so that the limit can rise from 0
     * @param recentSeconds the time constant of the recent rate, which must exceed the time from an admission to most of its work
     */
    RateLimit(double minRate, double recentSeconds) {
        this.minRate = minRate;
        this.recentSeconds = recentSeconds;
        this.tokens = new TokenBucket(1 + minRate * BASELINE_BURST_SECONDS, 1e6 / minRate);
    }

    /** {@code relativeDelay} is a delay as a multiple of its target. */
    static double computeFactor(double relativeDelay, double maxFactor) {
        return relativeDelay < 1 ? Math.min(maxFactor, 1 / relativeDelay) : Math.max(0, 2 - relativeDelay);
    }

    boolean hasToken(long nowMicros) {
        return tokens.countTokens(nowMicros) >= 1 || hasCredit(nowMicros);
    }

    /** Counts an admission. One that another limit has allowed leaves no debt, which could grow without bound. */
    void takeTokens(int count, long nowMicros) {
        admittedCount += count;
        if (tokens.countTokens(nowMicros) >= 1) {
            tokens.takeTokens(count, nowMicros);
        } else {
            creditCount = Math.max(0, creditCount - count);
        }
    }

    double getBaselineRate() {
        return baselineRate;
    }

    /** Takes effect with the next {@link #updateRate}. An increase also covers a burst that has just arrived. */
    void setBaselineBurstSeconds(double seconds, long nowMicros) {
        if (seconds > baselineBurstSeconds) {
            creditCount = baselineRate * (seconds - baselineBurstSeconds);
            creditEndMicros = nowMicros + (long) (seconds * 1e6);
        }
        baselineBurstSeconds = seconds;
    }

    void raiseBaselineRate(double minBaselineRate) {
        baselineRate = Math.max(baselineRate, minBaselineRate);
    }

    /**
     * Follows a gain of {@code shardCount} shards, or a loss if that is negative. Each has the baseline {@code shardRate}, and a credit for the
     * requests that have waited for its new owner: at least {@code minCreditCount}, since a new process has no baseline.
     */
    void addShards(int shardCount, double shardRate, int minCreditCount, long nowMicros) {
        if (shardRate > 0) {
            assumeFullHistory();
            baselineRate = Math.max(0, baselineRate + shardRate * shardCount);
        }
        double addedCount = shardCount * (minCreditCount + shardRate * CREDIT_SECONDS);
        creditCount = Math.max(0, (hasCredit(nowMicros) ? creditCount : 0) + addedCount);
        if (shardCount > 0) {
            creditEndMicros = nowMicros + CREDIT_LIFETIME_MICROS;
        }
    }

    /** Makes the baseline start at its present value, instead of at the mean since the first admission. */
    void assumeFullHistory() {
        baselineAgeSeconds = BASELINE_SECONDS;
    }

    /** Returns whether a new instance would admit about as much. */
    boolean isUnused() {
        return recentRate + baselineRate < minRate / 100;
    }

    /** Ends an interval of {@code seconds}. If the demand was {@code limited}, the admitted rate says nothing about the baseline. */
    void endInterval(double seconds, boolean limited) {
        recentRate += (admittedCount / seconds - recentRate) * Math.min(1, seconds / recentSeconds);
        admittedCount = 0;
        if (!limited && recentRate + baselineRate > 0) {
            // A new process averages only the time since its first traffic.
            baselineAgeSeconds = Math.min(BASELINE_SECONDS, baselineAgeSeconds + seconds);
            baselineRate += (recentRate - baselineRate) * Math.min(1, seconds / baselineAgeSeconds);
        }
    }

    /**
     * @param factor multiplies the recent rate; see {@link #computeFactor}
     * @param floorFactor multiplies the baseline
     */
    void updateRate(double factor, double floorFactor, long nowMicros) {
        double rate = Math.max((recentRate + minRate) * factor, (baselineRate + minRate) * floorFactor);
        double baselineBurstCount = (baselineRate + minRate) * Math.min(1, floorFactor) * baselineBurstSeconds;
        tokens.setRate(rate / 1e6, 1 + Math.max(rate * BURST_SECONDS, baselineBurstCount), nowMicros);
    }

    private boolean hasCredit(long nowMicros) {
        return creditCount >= 1 && nowMicros < creditEndMicros;
    }
}

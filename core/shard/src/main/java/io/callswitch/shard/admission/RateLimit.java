package io.callswitch.shard.admission;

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
    /** The baseline may arrive in a burst of this length, as do the requests that waited for a new owner. */
    private static final double BASELINE_BURST_SECONDS = 0.5;

    private final double minRate;
    private final double recentSeconds;
    private double recentRate;
    private double baselineRate;
    private double baselineAgeSeconds;
    private double rate;
    private double burstCount;
    private double tokenCount;
    private long refillMicros;
    private long admittedCount;

    /**
     * @param minRate per second, is added to the recent and the baseline rate, so that the limit can rise from 0
     * @param recentSeconds the time constant of the recent rate, which must exceed the time from an admission to most of its work
     */
    RateLimit(double minRate, double recentSeconds, long nowMicros) {
        this.minRate = minRate;
        this.recentSeconds = recentSeconds;
        this.refillMicros = nowMicros;
        updateRate(/* factor= */ 1, /* floorFactor= */ 1, Double.POSITIVE_INFINITY);
        this.tokenCount = burstCount;
    }

    /** {@code relativeDelay} is a delay as a multiple of its target. */
    static double computeFactor(double relativeDelay, double maxFactor) {
        return relativeDelay < 1 ? Math.min(maxFactor, 1 / relativeDelay) : Math.max(0, 2 - relativeDelay);
    }

    /** Adds the tokens of the time until {@code nowMicros}, and returns whether there is one. */
    boolean refillTokens(long nowMicros) {
        tokenCount = Math.min(burstCount, tokenCount + rate * (nowMicros - refillMicros) / 1e6);
        refillMicros = nowMicros;
        return tokenCount >= 1;
    }

    /** May leave a debt. */
    void takeTokens(int count) {
        tokenCount -= count;
        admittedCount += count;
    }

    /** Counts an attempt that another limit has admitted. It leaves no debt, which could grow without bound. */
    void takeTokenIfPresent() {
        tokenCount -= Math.clamp(tokenCount, 0, 1);
        admittedCount++;
    }

    /** Makes the baseline start at 0, instead of at the mean since the first admission. */
    void assumeIdleHistory() {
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
     * @param maxRate per second, overrides both
     */
    void updateRate(double factor, double floorFactor, double maxRate) {
        double floorRate = Math.min(maxRate, (baselineRate + minRate) * floorFactor);
        rate = Math.clamp((recentRate + minRate) * factor, floorRate, maxRate);
        burstCount = 1
                + Math.max(rate * BURST_SECONDS, Math.min(floorRate, baselineRate + minRate) * BASELINE_BURST_SECONDS);
    }
}

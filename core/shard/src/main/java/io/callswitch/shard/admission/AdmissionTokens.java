package io.callswitch.shard.admission;

/** A token bucket with a varying rate. An older retry may borrow more tokens, so no caller loses every draw. */
final class AdmissionTokens {
    /** The part of the rate that goes to the oldest retries. With all of it, every caller would wait until its timeout. */
    private static final double RETRY_SHARE = 0.5;

    private static final double CREDIT_SECONDS_PER_SECOND = 0.03;
    private static final double MAX_AGE_SECONDS = 30;

    private final double maxTokens;
    private double tokens;
    private double borrowedSeconds;
    private long refillMicros;

    AdmissionTokens(double maxTokens) {
        this.maxTokens = maxTokens;
        tokens = maxTokens;
    }

    /** {@code rate} is per second, and {@code ageSeconds} is the time since the request's first attempt. */
    boolean tryTakeToken(double rate, double ageSeconds, long nowMicros) {
        if (tokens < maxTokens) {
            double seconds = (double) (nowMicros - refillMicros) / 1e6;
            tokens = Math.min(maxTokens, tokens + rate * seconds);
            borrowedSeconds = Math.max(0, borrowedSeconds - RETRY_SHARE * seconds);
        }
        refillMicros = nowMicros;
        if (tokens < 1) {
            if (borrowedSeconds >= CREDIT_SECONDS_PER_SECOND * (Math.min(ageSeconds, MAX_AGE_SECONDS) - 1)) {
                return false;
            }
            borrowedSeconds += 1 / rate;
        }
        tokens--;
        return true;
    }
}

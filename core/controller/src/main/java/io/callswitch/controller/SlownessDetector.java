package io.callswitch.controller;

/** Detects persistent slowness in one sample per tick. The result lasts for a hold time after the last slow period. */
final class SlownessDetector {
    static final long MIN_HOLD_MICROS = 10_000_000;
    private static final int BACKOFF_FACTOR = 3;

    /** The consecutive fast samples that end a slow period. */
    private static final int RECOVERY_SAMPLE_COUNT = 4;

    private final int minSlowSampleCount;
    private final long maxHoldMicros;

    /** One bit for each of the last 32 ticks, set if its sample was slow. */
    private int samples;

    private long holdMicros = MIN_HOLD_MICROS;
    private long slowUntilMicros = Long.MIN_VALUE;

    /** The hold time grows up to {@code maxHoldMicros} while slowness returns soon after each hold. */
    SlownessDetector(int minSlowSampleCount, long maxHoldMicros) {
        this.minSlowSampleCount = minSlowSampleCount;
        this.maxHoldMicros = maxHoldMicros;
    }

    void addSample(boolean slow, long nowMicros) {
        samples = (samples << 1) | (slow ? 1 : 0);
        if (!isInSlowPeriod()) {
            return;
        }
        if (!isSlow(nowMicros)) {
            boolean recurring = nowMicros < slowUntilMicros + MIN_HOLD_MICROS;
            holdMicros = recurring ? Math.min(BACKOFF_FACTOR * holdMicros, maxHoldMicros) : MIN_HOLD_MICROS;
        }
        slowUntilMicros = nowMicros + holdMicros;
    }

    boolean hasSlowSample() {
        return samples != 0;
    }

    boolean isInSlowPeriod() {
        return Integer.bitCount(samples) >= minSlowSampleCount
                && Integer.numberOfTrailingZeros(samples) < RECOVERY_SAMPLE_COUNT;
    }

    /** Returns true during a slow period and its hold time. */
    boolean isSlow(long nowMicros) {
        return nowMicros < slowUntilMicros;
    }
}

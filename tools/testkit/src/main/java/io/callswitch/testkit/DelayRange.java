package io.callswitch.testkit;

import java.util.random.RandomGenerator;

/** A uniform distribution of delays, with both bounds included. */
public record DelayRange(long minMicros, long maxMicros) {
    public DelayRange {
        if (minMicros < 0 || maxMicros < minMicros) {
            throw new IllegalArgumentException(
                    "expected 0 <= minMicros <= maxMicros, got " + minMicros + " and " + maxMicros);
        }
    }

    public long drawMicros(RandomGenerator random) {
        return random.nextLong(minMicros, maxMicros + 1);
    }
}

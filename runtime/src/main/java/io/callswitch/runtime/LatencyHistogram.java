package io.callswitch.runtime;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;

/** Counts durations in fixed buckets, for {@link Metrics#registerHistogram}. Thread-safe. */
public final class LatencyHistogram {
    private static final double MICROS_PER_SECOND = 1e6;
    private static final double[] UPPER_BOUNDS_SECONDS = {
        0.0005,
        0.001,
        0.002,
        0.003,
        0.005,
        0.0075,
        0.01,
        0.015,
        0.02,
        0.03,
        0.05,
        0.075,
        0.1,
        0.15,
        0.2,
        0.3,
        0.5,
        1,
        2,
        5,
        10,
        30,
        Double.POSITIVE_INFINITY
    };

    private final AtomicLongArray counts = new AtomicLongArray(UPPER_BOUNDS_SECONDS.length);
    private final DoubleAdder sumSeconds = new DoubleAdder();

    /** Records {@code count} equal durations. A negative one, which clock skew can cause, counts as 0. */
    public void recordDuration(long durationMicros, int count) {
        double seconds = Math.max(0, durationMicros / MICROS_PER_SECOND);
        int index = Arrays.binarySearch(UPPER_BOUNDS_SECONDS, seconds);
        counts.addAndGet(index >= 0 ? index : -index - 1, count);
        sumSeconds.add(seconds * count);
    }

    /** Returns each bucket's inclusive upper bound. */
    public double[] getUpperBoundsSeconds() {
        return UPPER_BOUNDS_SECONDS.clone();
    }

    /** Returns each bucket's own count, without those of the lower buckets. */
    public long[] getCounts() {
        return IntStream.range(0, counts.length()).mapToLong(counts::get).toArray();
    }

    public double getSumSeconds() {
        return sumSeconds.sum();
    }
}

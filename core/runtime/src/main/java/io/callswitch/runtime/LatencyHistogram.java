package io.callswitch.runtime;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Counts durations in fixed buckets, for {@link Metrics#registerHistogram}. Thread-safe. */
public final class LatencyHistogram {
    private static final double MICROS_PER_SECOND = 1e6;
    private static final int[] FINITE_BOUNDS_MICROS = {
        250, 500, 750, 1000, 1500, 2000, 2500, 3000, 3500, 4000, 5000, 6000, 7500, 10000, 12500, 15000, 20000, 30000,
        50000, 75000, 100000, 150000, 200000, 300000, 500000, 1000000, 2000000, 5000000, 10000000, 30000000
    };
    private static final double[] UPPER_BOUNDS_SECONDS = DoubleStream.concat(
                    IntStream.of(FINITE_BOUNDS_MICROS).mapToDouble(micros -> micros / MICROS_PER_SECOND),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final AtomicLongArray counts = new AtomicLongArray(UPPER_BOUNDS_SECONDS.length);
    private final AtomicLong sumMicros = new AtomicLong();

    /** Records {@code count} equal durations. A negative one, which clock skew can cause, counts as 0. */
    public void recordDuration(long durationMicros, int count) {
        int index = 0;
        while (index < FINITE_BOUNDS_MICROS.length && FINITE_BOUNDS_MICROS[index] < durationMicros) {
            index++;
        }
        counts.addAndGet(index, count);
        sumMicros.addAndGet(Math.max(0, durationMicros) * count);
    }

    /** Returns each bucket's inclusive upper bound. */
    public double[] getUpperBoundsSeconds() {
        return UPPER_BOUNDS_SECONDS.clone();
    }

    /** Returns each bucket's own count, without those of the lower buckets. */
    public long[] getCounts() {
        return IntStream.range(0, counts.length()).mapToLong(counts::get).toArray();
    }

    public long getTotalCount() {
        return Arrays.stream(getCounts()).sum();
    }

    public double getSumSeconds() {
        return (double) sumMicros.get() / MICROS_PER_SECOND;
    }
}

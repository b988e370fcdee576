package io.callswitch.bench.measurement;

import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;

/** The percentiles of a latency distribution, in milliseconds. */
public record Latency(double p50, double p99, double p999, double max) {
    /** The latency, one hour, that represents an action which never took effect. JSON has no infinity. */
    public static final long INFINITE_MICROS = 3_600 * RunClock.MICROS_PER_SECOND;

    /** Returns a growing histogram for microseconds, with an error of at most 0.1%. */
    public static Histogram createHistogram() {
        return new Histogram(3);
    }

    public static Latency fromHistogram(AbstractHistogram micros) {
        return new Latency(
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    /** Returns a copy of {@code micros} with {@code unfinishedCount} infinite latencies added. */
    public static Histogram addInfinite(Histogram micros, long unfinishedCount) {
        Histogram total = createHistogram();
        total.add(micros);
        if (unfinishedCount > 0) {
            total.recordValueWithCount(INFINITE_MICROS, unfinishedCount);
        }
        return total;
    }
}

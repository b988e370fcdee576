package io.callswitch.shard.admission;

import io.callswitch.runtime.LatencyHistogram;

/** How far the mean of a histogram's new latencies is above its lowest recent mean. Distance and clock skew cancel out. */
final class QueueingDelay {
    private static final int MIN_LATENCY_COUNT = 20;
    private static final int SAMPLES_PER_WINDOW = 600;

    private final LatencyHistogram histogram;
    private long previousCount;
    private double previousSumSeconds;
    private int sampleCount;
    private long meanCount;
    private long windowMinMicros = Long.MAX_VALUE;
    private long previousWindowMinMicros = Long.MAX_VALUE;

    QueueingDelay(LatencyHistogram histogram) {
        this.histogram = histogram;
    }

    /** Returns how many samples have had enough latencies for a mean. */
    long getMeanCount() {
        return meanCount;
    }

    /** Returns whether the next sample has enough latencies for a mean. */
    boolean hasNewMean() {
        return histogram.getTotalCount() - previousCount >= MIN_LATENCY_COUNT;
    }

    /** Moves the lowest means by {@code stepMicros}, and discards the latencies that straddle that step of their clock. */
    void applyClockStep(long stepMicros) {
        windowMinMicros = shiftMinimum(windowMinMicros, stepMicros);
        previousWindowMinMicros = shiftMinimum(previousWindowMinMicros, stepMicros);
        previousCount = histogram.getTotalCount();
        previousSumSeconds = histogram.getSumSeconds();
    }

    private static long shiftMinimum(long minMicros, long stepMicros) {
        return minMicros == Long.MAX_VALUE ? minMicros : Math.max(0, minMicros + stepMicros);
    }

    /**
     * Returns the delay since the previous call, or 0 if there were too few latencies for a mean. The lowest mean does
     * not age while the node is {@code saturated}, so a standing queue never becomes the usual latency.
     */
    long sampleDelayMicros(boolean saturated) {
        long count = histogram.getTotalCount() - previousCount;
        double sumSeconds = histogram.getSumSeconds() - previousSumSeconds;
        previousCount += count;
        previousSumSeconds += sumSeconds;
        if (!saturated && ++sampleCount % SAMPLES_PER_WINDOW == 0) {
            previousWindowMinMicros = windowMinMicros;
            windowMinMicros = Long.MAX_VALUE;
        }
        if (count < MIN_LATENCY_COUNT) {
            return 0;
        }
        meanCount++;
        long meanMicros = (long) (sumSeconds * 1e6 / (double) count);
        windowMinMicros = Math.min(windowMinMicros, meanMicros);
        return meanMicros - Math.min(windowMinMicros, previousWindowMinMicros);
    }
}

package io.callswitch.phones;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Derives the cluster's time from the times that its nodes send and the monotonic clock, so it is also known during a cut. */
final class ClusterTimeEstimator {
    /** Exceeds the number of samples that a node sends into a cut link, all of which may arrive late. */
    private static final int WINDOW_SAMPLE_COUNT = 25;

    /** A wall clock that is ahead by no more than this keeps a bill within its tolerance of 1 s. */
    private static final long MAX_WALL_CLOCK_LEAD_MICROS = 500_000;

    private final Map<String, Samples> samplesByNode = new HashMap<>();

    /** The cluster's time minus the monotonic time. */
    private long medianOffsetMicros;

    /** An upper bound of that difference, or {@link Long#MAX_VALUE} if none is known. */
    private long maxOffsetMicros = Long.MAX_VALUE;

    void recordSample(String nodeId, long clusterMicros, long monotonicMicros) {
        Samples samples = samplesByNode.computeIfAbsent(nodeId, _ -> new Samples());
        samples.lastSampleMicros = monotonicMicros;
        if (samples.sampleCount++ % WINDOW_SAMPLE_COUNT == 0) {
            samplesByNode.values().removeIf(other -> other.lastSampleMicros < samples.windowStartMicros);
            samples.windowStartMicros = monotonicMicros;
            samples.previousOffsetMicros = samples.offsetMicros;
            samples.offsetMicros = Long.MIN_VALUE;
        }
        samples.offsetMicros = Math.max(samples.offsetMicros, clusterMicros - monotonicMicros);
        long[] offsets = samplesByNode.values().stream()
                .mapToLong(node -> Math.max(node.offsetMicros, node.previousOffsetMicros))
                .sorted()
                .toArray();
        medianOffsetMicros = offsets[(offsets.length - 1) / 2];
    }

    /** Like {@link #recordSample(String, long, long)}, for a node whose time minus the monotonic time is at most {@code boundMicros}. */
    void recordBoundedSample(String nodeId, long clusterMicros, long monotonicMicros, long boundMicros) {
        recordSample(nodeId, clusterMicros, monotonicMicros);
        Samples samples = Objects.requireNonNull(samplesByNode.get(nodeId));
        // A delay overstates a bound, so the lowest one counts until the node's clock has passed it.
        boolean outdated = clusterMicros - monotonicMicros > samples.maxOffsetMicros;
        samples.maxOffsetMicros = outdated ? boundMicros : Math.min(samples.maxOffsetMicros, boundMicros);
        long[] bounds = samplesByNode.values().stream()
                .mapToLong(node -> node.maxOffsetMicros)
                .sorted()
                .toArray();
        maxOffsetMicros = bounds[bounds.length / 2];
    }

    /** Returns {@code wallMicros}, or the cluster's time if round trips have shown that the wall clock is ahead of it. */
    long correctFastClock(long wallMicros, long monotonicMicros) {
        boolean ahead = wallMicros - monotonicMicros - MAX_WALL_CLOCK_LEAD_MICROS > maxOffsetMicros;
        return ahead ? monotonicMicros + maxOffsetMicros : wallMicros;
    }

    /** Returns 0 before the first sample. The result is early by the least delay of a sample, which errs toward masking. */
    long toClusterMicros(long monotonicMicros) {
        return samplesByNode.isEmpty() ? 0 : monotonicMicros + medianOffsetMicros;
    }

    /** A delay understates a node's time, so the highest offset of its last two windows counts. */
    private static final class Samples {
        long sampleCount;
        long lastSampleMicros;
        long windowStartMicros = Long.MIN_VALUE;
        long offsetMicros = Long.MIN_VALUE;
        long previousOffsetMicros;
        long maxOffsetMicros = Long.MAX_VALUE;
    }
}

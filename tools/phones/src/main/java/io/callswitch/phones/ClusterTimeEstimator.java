package io.callswitch.phones;

import java.util.HashMap;
import java.util.Map;

/** Derives the cluster's time from the times that its nodes send and the monotonic clock, so it is also known during a cut. */
final class ClusterTimeEstimator {
    /** On a node's own clock. It exceeds the time for which a node sends samples into a cut link, all of which may arrive late. */
    private static final long WINDOW_MICROS = 5_000_000;

    private final Map<String, Samples> samplesByNode = new HashMap<>();

    /** The cluster's time minus the monotonic time. */
    private long medianOffsetMicros;

    void recordSample(String nodeId, long clusterMicros, long monotonicMicros) {
        Samples samples = samplesByNode.computeIfAbsent(nodeId, _ -> new Samples());
        samples.lastSampleMicros = monotonicMicros;
        if (samples.offsetMicros == Long.MIN_VALUE
                || Math.abs(clusterMicros - samples.windowStartClusterMicros) >= WINDOW_MICROS) {
            // A wrong clock ends its own windows early, which must not remove the nodes that outvote it.
            long removalMicros = Math.min(samples.windowStartMicros, monotonicMicros - WINDOW_MICROS);
            samplesByNode.values().removeIf(other -> other.lastSampleMicros < removalMicros);
            samples.windowStartMicros = monotonicMicros;
            samples.windowStartClusterMicros = clusterMicros;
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

    boolean hasSamples() {
        return !samplesByNode.isEmpty();
    }

    /** Requires {@link #hasSamples}. The result is early by the least delay of a sample. */
    long toClusterMicros(long monotonicMicros) {
        return monotonicMicros + medianOffsetMicros;
    }

    /** A delay understates a node's time, so the highest offset of its last two windows counts. */
    private static final class Samples {
        long windowStartClusterMicros;
        long lastSampleMicros;
        long windowStartMicros = Long.MIN_VALUE;
        long offsetMicros = Long.MIN_VALUE;
        long previousOffsetMicros;
    }
}

package io.callswitch.trunkclient;

import io.callswitch.protocol.proto.ProgressRequest;
import java.util.HashMap;
import java.util.Map;

/** Derives the cluster's time from the times that its nodes send and the monotonic clock, so it is also known during a cut. */
final class ClusterTimeEstimator {
    /** On a node's own clock. It exceeds the time for which a node sends samples into a cut link, all of which may arrive late. */
    private static final long WINDOW_MICROS = 5_000_000;

    /** A smaller change of a node's clock stays within the tolerance of a bill. */
    private static final long MIN_STEP_MICROS = 500_000;

    private final Map<String, Samples> samplesByNode = new HashMap<>();

    /** The cluster's time minus the monotonic time. */
    private long medianOffsetMicros;

    /** Takes the time of {@code request}. If its node's clock has stepped, that node's earlier samples no longer count. */
    void recordRequest(ProgressRequest request, long monotonicMicros) {
        Samples samples = samplesByNode.computeIfAbsent(request.getNodeId(), _ -> new Samples());
        if (Math.abs(request.getClockOffsetMicros() - samples.nodeClockOffsetMicros) > MIN_STEP_MICROS) {
            samples.nodeClockOffsetMicros = request.getClockOffsetMicros();
            samples.offsetMicros = Long.MIN_VALUE;
        }
        recordSample(request.getNodeId(), request.getTimeMicros(), monotonicMicros);
    }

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
        long nodeClockOffsetMicros;
        long lastSampleMicros;
        long windowStartMicros = Long.MIN_VALUE;
        long offsetMicros = Long.MIN_VALUE;
        long previousOffsetMicros;
    }
}

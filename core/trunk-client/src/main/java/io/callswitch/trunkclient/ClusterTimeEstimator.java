package io.callswitch.trunkclient;

import io.callswitch.protocol.proto.ProgressRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Derives the cluster's time from the times that its nodes send and the monotonic clock, so it is also known during a cut.
 *
 * <p>The time in a node's message is a lower bound, and a node's time at the receipt of a heartbeat is an upper bound. The lower one
 * counts once the two are close. Until then, as when a slow new process has read every message late, the wall clock chooses between them.
 */
final class ClusterTimeEstimator {
    /** On a node's own clock. It exceeds the time for which a node sends samples into a cut link, all of which may arrive late. */
    private static final long WINDOW_MICROS = 5_000_000;

    /** A smaller change of a node's clock stays within the tolerance of a bill. */
    private static final long MIN_STEP_MICROS = 500_000;

    /** Bounds that are further apart than a long round trip may include a stall. */
    private static final long MAX_PROVEN_ERROR_MICROS = 200_000;

    /** Without an upper bound, a wall clock that is further ahead of every message counts as wrong. */
    private static final long MAX_STALL_MICROS = 30_000_000;

    private final LongSupplier wallOffsetMicros;
    private final Map<String, Samples> samplesByNode = new HashMap<>();

    /** The cluster's time minus the monotonic time. */
    private long medianOffsetMicros;

    /** {@code wallOffsetMicros} returns this process's wall clock minus its monotonic clock. */
    ClusterTimeEstimator(LongSupplier wallOffsetMicros) {
        this.wallOffsetMicros = wallOffsetMicros;
    }

    /** Records that the time of {@code nodeId} exceeds the monotonic time by at most {@code maxOffsetMicros}. */
    void recordUpperBound(String nodeId, long maxOffsetMicros) {
        Samples samples = samplesByNode.get(nodeId);
        if (samples != null) {
            samples.maxOffsetMicros = Math.min(samples.maxOffsetMicros, maxOffsetMicros);
            updateMedian();
        }
    }

    /** Takes the time of {@code request}. If its node's clock has stepped, that node's earlier samples no longer count. */
    void recordRequest(ProgressRequest request, long monotonicMicros) {
        Samples samples = samplesByNode.computeIfAbsent(request.getNodeId(), _ -> new Samples());
        if (Math.abs(request.getClockOffsetMicros() - samples.nodeClockOffsetMicros) > MIN_STEP_MICROS) {
            samples.nodeClockOffsetMicros = request.getClockOffsetMicros();
            samples.offsetMicros = Long.MIN_VALUE;
            samples.maxOffsetMicros = Long.MAX_VALUE;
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
            samples.previousMaxOffsetMicros = samples.maxOffsetMicros;
            samples.maxOffsetMicros = Long.MAX_VALUE;
            samples.previousOffsetMicros = samples.offsetMicros;
            samples.offsetMicros = Long.MIN_VALUE;
        }
        samples.offsetMicros = Math.max(samples.offsetMicros, clusterMicros - monotonicMicros);
        updateMedian();
    }

    private void updateMedian() {
        long wallMicros = wallOffsetMicros.getAsLong();
        long[] offsets = samplesByNode.values().stream()
                .mapToLong(node -> node.estimateOffsetMicros(wallMicros))
                .sorted()
                .toArray();
        medianOffsetMicros = offsets[(offsets.length - 1) / 2];
    }

    boolean hasSamples() {
        return !samplesByNode.isEmpty();
    }

    /** Requires {@link #hasSamples}. */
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
        long maxOffsetMicros = Long.MAX_VALUE;
        long previousMaxOffsetMicros = Long.MAX_VALUE;

        /** Directives can precede the first upper bound, and a node of release 0.3.0 sends none. */
        long estimateOffsetMicros(long wallOffsetMicros) {
            long lowerMicros = Math.max(offsetMicros, previousOffsetMicros);
            long upperMicros = Math.min(maxOffsetMicros, previousMaxOffsetMicros);
            if (upperMicros == Long.MAX_VALUE) {
                long leadMicros = wallOffsetMicros - lowerMicros;
                return leadMicros > MAX_PROVEN_ERROR_MICROS && leadMicros <= MAX_STALL_MICROS
                        ? wallOffsetMicros
                        : lowerMicros;
            }
            return upperMicros - lowerMicros <= MAX_PROVEN_ERROR_MICROS
                    ? lowerMicros
                    : Math.clamp(wallOffsetMicros, lowerMicros, upperMicros);
        }
    }
}

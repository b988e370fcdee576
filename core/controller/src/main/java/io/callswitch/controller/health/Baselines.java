package io.callswitch.controller.health;

import io.callswitch.controller.proto.HealthProbe;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Estimates the delay that a node's work would have on its neighbors. */
final class Baselines {
    /** Stands for an unreachable neighbor, which is no alternative. */
    static final HealthProbe UNREACHABLE =
            HealthProbe.newBuilder().setPeakDelayMicros(Long.MAX_VALUE).build();

    private static final double SATURATED_UTILIZATION = 0.75;
    private static final double BUSY_UTILIZATION = 0.4;

    /** What a busy neighbor's delay becomes while it catches up with the moved work. */
    private static final long BUSY_DELAY_MICROS = 100_000;

    private Baselines() {}

    /**
     * Uses upper medians, so that only a minority can be slow.
     *
     * @param utilization that of the node's own busiest thread
     * @param ofStreams whether the delay is that of streams. Every gateway handles the whole feed, and makes fewer writes when it is short of time, so a busy one still has room.
     */
    static long estimateDelayMicros(double utilization, boolean ofStreams, List<HealthProbe> neighbors) {
        // A neighbor whose work has moved is fast because it is idle.
        List<HealthProbe> working =
                neighbors.stream().filter(probe -> !probe.getAvoidsWork()).toList();
        List<HealthProbe> references = working.isEmpty() ? neighbors : working;
        if (references.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long delayMicros = (long) getUpperMedian(references, HealthProbe::getPeakDelayMicros);
        if (utilization < SATURATED_UTILIZATION) {
            return delayMicros;
        }
        // A queue forms only near saturation, so neighbors with no delay may have little less load than this node.
        // Their delivery threads say nothing of their capacity to lead the feed.
        double neighborUtilization =
                getUpperMedian(references, ofStreams ? HealthProbe::getMaxUtilization : HealthProbe::getUtilization);
        if (neighborUtilization >= SATURATED_UTILIZATION && !ofStreams) {
            return Long.MAX_VALUE;
        }
        return neighborUtilization >= BUSY_UTILIZATION ? Math.max(delayMicros, BUSY_DELAY_MICROS) : delayMicros;
    }

    private static double getUpperMedian(List<HealthProbe> probes, ToDoubleFunction<HealthProbe> value) {
        return probes.stream().mapToDouble(value).sorted().toArray()[probes.size() / 2];
    }
}

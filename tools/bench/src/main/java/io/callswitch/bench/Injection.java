package io.callswitch.bench;

import io.callswitch.bench.cluster.NodeUsage;
import io.callswitch.bench.consumers.ConsumerFleet;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.LatencyTimeline;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.report.FaultResult;
import io.callswitch.bench.workload.Fault;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What was observed while one fault was injected and repaired.
 *
 * @param usageChange the change in all nodes' counters
 */
record Injection(
        Fault.Type type,
        String target,
        long callCount,
        long startMicros,
        Outcome outcome,
        LongSummaryStatistics reconnects,
        NodeUsage usageChange,
        double gatewayGrowthMib) {
    private static final int ADAPTATION_SECONDS = 3;
    private static final int RECOVERY_SECONDS = 5;

    /** The length of a fault and of its repair, and the figures that only some types have. */
    record Outcome(
            long durationMicros,
            long recoveryMicros,
            @Nullable Double offlineMs,
            FaultResult.@Nullable Surge surge) {
        Outcome(long durationMicros, long recoveryMicros) {
            this(durationMicros, recoveryMicros, null, null);
        }
    }

    /** A fault's period holds the actions that were scheduled from just before it until the {@code next} one. */
    FaultResult createResult(
            @Nullable Injection next,
            long runEndMicros,
            ConsumerFleet consumers,
            LatencyTimeline deliveries,
            LatencyTimeline commands) {
        int firstSecond = getFirstSecond();
        int lastSecond = Math.max(
                firstSecond + 1, next == null ? RunClock.toSecondIndex(runEndMicros) : next.getFirstSecond() - 1);
        long repairMicros = startMicros + outcome.durationMicros();
        int repairSecond = RunClock.toSecondIndex(repairMicros);
        // The last fault's backlog may outlast the measurement.
        long endMicros = next == null ? runEndMicros + Latency.INFINITE_MICROS : next.startMicros;
        return new FaultResult(
                type.getName(),
                target,
                callCount,
                startMicros / 1e6,
                outcome.durationMicros() / 1e3,
                outcome.recoveryMicros() / 1e3,
                deliveries.getLatency(firstSecond, lastSecond).max(),
                consumers.getOtherCallsStalls(firstSecond, lastSecond).get(target),
                reconnects.getCount(),
                reconnects.getCount() == 0 ? 0 : (reconnects.getMax() - startMicros) / 1e3,
                findP99(deliveries, RunClock.toSecondIndex(startMicros) + ADAPTATION_SECONDS, repairSecond - 1),
                findP99(deliveries, repairSecond + RECOVERY_SECONDS, lastSecond),
                IntStream.rangeClosed(firstSecond, lastSecond)
                        .mapToDouble(
                                second -> commands.getLatency(second, second).p99())
                        .max()
                        .orElseThrow(),
                commands.getRecoveryMillis(repairMicros, endMicros),
                deliveries.getRecoveryMillis(repairMicros, endMicros),
                usageChange.getElectionCount(),
                usageChange.getHandoffCount(),
                gatewayGrowthMib,
                outcome.offlineMs(),
                outcome.surge());
    }

    private int getFirstSecond() {
        return Math.max(0, RunClock.toSecondIndex(startMicros - RunClock.MICROS_PER_SECOND / 2));
    }

    private static @Nullable Double findP99(LatencyTimeline timeline, int firstSecond, int lastSecond) {
        return firstSecond > lastSecond
                ? null
                : timeline.getLatency(firstSecond, lastSecond).p99();
    }
}

package io.callswitch.bench;

import io.callswitch.bench.cluster.NodeUsage;
import io.callswitch.bench.consumers.ConsumerFleet;
import io.callswitch.bench.consumers.DeliveryStatistics;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.LatencyTimeline;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.report.FaultResult;
import io.callswitch.bench.workload.Fault;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    /**
     * The length of a fault and of its repair, and the figures that only some types have.
     *
     * @param readyMicrosByGroup for each group that the fault paused or connected, when the last of its streams was open
     */
    record Outcome(
            long durationMicros,
            long recoveryMicros,
            @Nullable Double offlineMs,
            FaultResult.@Nullable Surge surge,
            Map<String, Long> readyMicrosByGroup) {
        Outcome(
                long durationMicros,
                long recoveryMicros,
                @Nullable Double offlineMs,
                FaultResult.@Nullable Surge surge) {
            this(durationMicros, recoveryMicros, offlineMs, surge, Map.of());
        }

        Outcome(long durationMicros, long recoveryMicros) {
            this(durationMicros, recoveryMicros, null, null);
        }
    }

    /** A fault's period holds the actions that were scheduled from just before it until the {@code next} one. */
    FaultResult createResult(
            @Nullable Injection next,
            long runEndMicros,
            ConsumerFleet consumers,
            DeliveryStatistics statistics,
            LatencyTimeline commands) {
        LatencyTimeline deliveries = statistics.getLiveTimeline();
        int firstSecond = getFirstSecond();
        int lastSecond = Math.max(
                firstSecond + 1, next == null ? RunClock.toSecondIndex(runEndMicros) : next.getFirstSecond() - 1);
        long repairMicros = startMicros + outcome.durationMicros();
        int repairSecond = RunClock.toSecondIndex(repairMicros);
        // The last fault's backlog may outlast the measurement.
        long endMicros = next == null ? runEndMicros + Latency.INFINITE_MICROS : next.startMicros;
        List<FaultResult.CatchUp> catchUps = outcome.readyMicrosByGroup().entrySet().stream()
                .map(group -> measureCatchUp(
                        group.getKey(),
                        statistics.collectTimeline(group.getKey()),
                        repairMicros,
                        group.getValue(),
                        endMicros))
                .toList();
        double catchUpMs = catchUps.stream()
                .mapToDouble(FaultResult.CatchUp::durationMs)
                .reduce(deliveries.getCatchUpMillis(repairMicros, endMicros), Math::max);
        int caughtUpSecond = RunClock.toSecondIndex(repairMicros + (long) (catchUpMs * 1e3));
        int adaptedSecond = RunClock.toSecondIndex(startMicros) + ADAPTATION_SECONDS;
        List<FaultResult.SiteEffect> sites = statistics.getLiveTimelinesBySite().entrySet().stream()
                .map(site -> new FaultResult.SiteEffect(
                        site.getKey(),
                        findWorst(site.getValue(), firstSecond, repairSecond - 1, Latency::max),
                        adaptedSecond < repairSecond
                                ? findWorst(site.getValue(), adaptedSecond, repairSecond - 1, Latency::p99)
                                : null,
                        findWorst(site.getValue(), repairSecond, lastSecond, Latency::max)))
                .toList();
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
                sites.isEmpty() ? findP99(deliveries, adaptedSecond, repairSecond - 1) : findWorstP99(sites),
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
                sites,
                outcome.offlineMs(),
                outcome.surge(),
                catchUpMs,
                catchUps.isEmpty() ? null : statistics.findWorstLiveP99(repairSecond, caughtUpSecond),
                catchUps);
    }

    private static FaultResult.CatchUp measureCatchUp(
            String groupName, LatencyTimeline timeline, long repairMicros, long readyMicros, long endMicros) {
        double durationMs =
                Math.max(timeline.getCatchUpMillis(repairMicros, endMicros), (readyMicros - repairMicros) / 1e3);
        long actionCount = timeline.countBehindActions(repairMicros, repairMicros + (long) (durationMs * 1e3));
        return new FaultResult.CatchUp(groupName, durationMs, Math.rint(actionCount * 1e3 / Math.max(1, durationMs)));
    }

    private static double findWorst(
            List<LatencyTimeline> groups, int firstSecond, int lastSecond, ToDoubleFunction<Latency> figure) {
        return groups.stream()
                .map(group -> group.getLatency(firstSecond, lastSecond))
                .mapToDouble(figure)
                .max()
                .orElseThrow();
    }

    private static @Nullable Double findWorstP99(List<FaultResult.SiteEffect> sites) {
        return sites.stream()
                .flatMap(site -> Stream.ofNullable(site.sustainedP99Ms()))
                .max(Double::compare)
                .orElse(null);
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

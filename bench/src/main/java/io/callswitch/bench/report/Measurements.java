package io.callswitch.bench.report;

import io.callswitch.bench.cluster.ServerMetrics;
import io.callswitch.bench.consumers.DeliveryStatistics;
import io.callswitch.bench.consumers.FeedCounts;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.report.BenchResult.GroupResult;
import io.callswitch.bench.report.BenchResult.NodeResult;
import io.callswitch.bench.report.BenchResult.PromiseResult;
import io.callswitch.bench.report.BenchResult.Second;
import io.callswitch.bench.traffic.ActionStatistics;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.checker.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/** Everything that a run observed, from which its result is computed. */
public record Measurements(
        Interval interval,
        ActionStatistics actions,
        DeliveryStatistics deliveries,
        FeedCounts finalCounts,
        Latency coldStartLatency,
        List<BenchResult.FaultResult> faults,
        List<Second> timeline) {
    private static final double BYTES_PER_MIB = 1 << 20;

    /** The counters over the measured interval. */
    public record Interval(
            double seconds,
            FeedCounts startCounts,
            FeedCounts endCounts,
            Map<String, ServerMetrics.Usage> usageByNodeId,
            double generatorCpuSeconds) {}

    public BenchResult createResult(
            String workloadName, TrafficPlan plan, long seed, Verdict verdict, List<String> runErrors) {
        List<GroupResult> groups = plan.workload().consumers().keySet().stream()
                .map(name -> summarizeGroup(name, plan.workload().isLiveGroup(name)))
                .filter(group -> group.consumerCount() > 0)
                .toList();
        List<NodeResult> nodes = interval.usageByNodeId().entrySet().stream()
                .map(node -> new NodeResult(
                        node.getKey(),
                        toRate(node.getValue().cpuSeconds()),
                        round(node.getValue().residentBytes() / BYTES_PER_MIB)))
                .toList();
        List<String> errors = new ArrayList<>(runErrors);
        if (actions.getFailureCount() > 0) {
            errors.add(actions.getFailureCount() + " actions failed, such as "
                    + String.join("; ", actions.getFailureExamples()));
        }
        FeedCounts start = interval.startCounts();
        FeedCounts end = interval.endCounts();
        long eventCount = end.eventCount() - start.eventCount();
        return new BenchResult(
                workloadName,
                plan.scale(),
                seed,
                round(interval.seconds()),
                verdict.isValid() && errors.isEmpty() && countUnfinishedActions() == 0,
                verdict.getViolationCount(),
                Math.round(timeline.stream()
                        .filter(Second::measured)
                        .mapToInt(Second::liveCalls)
                        .average()
                        .orElse(end.liveCallCount())),
                groups.stream().mapToInt(GroupResult::consumerCount).sum(),
                toRate(end.actionCount() - start.actionCount()),
                toRate(eventCount),
                round(groups.stream()
                        .mapToDouble(GroupResult::deliveriesPerSecond)
                        .sum()),
                toRate(end.crossNodeTransferCount() - start.crossNodeTransferCount()),
                countUnfinishedActions(),
                actions.getSkippedActivityCount(),
                findWorstLatency(groups, GroupResult::latencyMs),
                findWorstLatency(groups, GroupResult::transferLatencyMs),
                actions.getCommandLatency(),
                actions.getSchedulingDelay(),
                coldStartLatency,
                round(nodes.stream().mapToDouble(NodeResult::cpuCores).sum()),
                round(nodes.stream().mapToDouble(NodeResult::rssMib).sum()),
                toRate(interval.generatorCpuSeconds()),
                round((double) (end.eventBytes() - start.eventBytes()) / Math.max(1, eventCount)),
                interval.usageByNodeId().values().stream()
                        .mapToLong(ServerMetrics.Usage::electionCount)
                        .sum(),
                faults,
                groups,
                nodes,
                new BenchResult.Checked(
                        verdict.eventCount(),
                        verdict.deliveryCount(),
                        verdict.commandCount(),
                        verdict.signalCount(),
                        verdict.phoneCount(),
                        verdict.unverifiedCount()),
                listPromises(verdict),
                verdict.examples().stream().map(Object::toString).toList(),
                errors,
                timeline);
    }

    private long countUnfinishedActions() {
        return Math.max(0, actions.getActionCount() - finalCounts.finishedMeasuredActionCount());
    }

    private GroupResult summarizeGroup(String name, boolean live) {
        DeliveryStatistics.Group group = deliveries.getGroup(name);
        return new GroupResult(
                name,
                group.getConsumerCount(),
                live,
                toRate(group.getDeliveryCount()),
                summarizeLatencies(
                        group.getLatencies(), actions.getActionCount(), finalCounts.finishedMeasuredActionCount()),
                summarizeLatencies(
                        group.getTransferLatencies(),
                        actions.getTransferCount(),
                        finalCounts.finishedMeasuredTransferCount()));
    }

    /** Counts each unfinished action as infinite, with as many deliveries as the average finished one. */
    static Latency summarizeLatencies(Histogram latencies, long startedCount, long finishedCount) {
        double deliveriesPerAction = finishedCount == 0 ? 1 : (double) latencies.getTotalCount() / finishedCount;
        return Latency.fromHistogram(
                latencies, (long) Math.ceil(deliveriesPerAction * (double) (startedCount - finishedCount)));
    }

    private static Latency findWorstLatency(List<GroupResult> groups, Function<GroupResult, Latency> latency) {
        return groups.stream()
                .filter(GroupResult::live)
                .map(latency)
                .max(Comparator.comparingDouble(Latency::p99))
                .orElseThrow();
    }

    private static List<PromiseResult> listPromises(Verdict verdict) {
        return verdict.violationCounts().entrySet().stream()
                .map(promise -> new PromiseResult(
                        promise.getKey().name().toLowerCase(Locale.ROOT),
                        promise.getKey().getDescription(),
                        promise.getValue()))
                .toList();
    }

    private double toRate(long count) {
        return toRate((double) count);
    }

    private double toRate(double amount) {
        return round(amount / interval.seconds());
    }

    private static double round(double value) {
        return Math.rint(value * 1e3) / 1e3;
    }
}

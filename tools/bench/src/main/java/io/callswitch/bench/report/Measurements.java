package io.callswitch.bench.report;

import io.callswitch.bench.cluster.NodeUsage;
import io.callswitch.bench.cluster.SiteLinkMonitor;
import io.callswitch.bench.consumers.DeliveryStatistics;
import io.callswitch.bench.consumers.FeedCounts;
import io.callswitch.bench.measurement.CpuTimes;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.report.BenchResult.GroupResult;
import io.callswitch.bench.report.BenchResult.NodeResult;
import io.callswitch.bench.report.BenchResult.PromiseResult;
import io.callswitch.bench.report.BenchResult.Second;
import io.callswitch.bench.traffic.ActionStatistics;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.Site;
import io.callswitch.bench.workload.Workload;
import io.callswitch.checker.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Everything that a run observed, from which its result is computed. */
public record Measurements(
        Interval interval,
        ActionStatistics actions,
        DeliveryStatistics deliveries,
        FeedCounts finalCounts,
        Histogram coldStartLatencies,
        List<FaultResult> faults,
        List<Second> timeline) {

    private static final double MAX_SCHEDULING_P99_MS = 20;
    private static final double MAX_BUSY_FRACTION = 0.9;
    private static final double MAX_STEAL_FRACTION = 0.2;

    /** The counters over the measured interval. */
    public record Interval(
            double seconds,
            FeedCounts startCounts,
            FeedCounts endCounts,
            Map<String, NodeUsage> usageByNodeId,
            Map<String, NodeUsage> usageByRole,
            List<SiteLinkMonitor.Usage> siteLinks,
            CpuTimes startTimes,
            CpuTimes endTimes) {}

    public BenchResult createResult(
            String workloadName,
            TrafficPlan plan,
            long seed,
            Verdict verdict,
            @Nullable FeedCoverage coverage,
            List<String> runErrors) {
        var histograms = new LatencyHistograms();
        histograms.addHistogram(LatencyHistograms.COMMANDS, actions.getCommandLatencies());
        histograms.addHistogram(LatencyHistograms.REFUSALS, actions.getRefusalLatencies());
        histograms.addHistogram(LatencyHistograms.SCHEDULING, actions.getSchedulingDelays());
        histograms.addHistogram(LatencyHistograms.COLD_START, coldStartLatencies);
        List<GroupResult> groups = plan.listOwnSites().stream()
                .flatMap(site -> plan.workload().consumers().keySet().stream()
                        .filter(name -> deliveries.getGroup(name, site).getConsumerCount() > 0)
                        .map(name -> summarizeGroup(name, site, plan.workload(), histograms)))
                .toList();
        List<NodeResult> nodes = interval.usageByNodeId().entrySet().stream()
                .map(node -> new NodeResult(
                        node.getKey(),
                        toRate(node.getValue().getCpuSeconds()),
                        roundToThousandths(node.getValue().getResidentMib())))
                .toList();
        List<String> errors = new ArrayList<>(runErrors);
        if (actions.getFailureCount() > 0) {
            errors.add(actions.getFailureCount() + " actions failed, such as "
                    + String.join("; ", actions.getFailureExamples()));
        }
        Map.Entry<String, Double> busiestThread = interval.endTimes().findBusiestThreadSince(interval.startTimes());
        FeedCounts start = interval.startCounts();
        FeedCounts end = interval.endCounts();
        long eventCount = end.eventCount() - start.eventCount();
        NodeUsage usage = interval.usageByNodeId().values().stream().reduce(NodeUsage.ZERO, NodeUsage::addNode);
        return new BenchResult(
                workloadName,
                plan.scale(),
                seed,
                roundToThousandths(interval.seconds()),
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
                roundToThousandths(groups.stream()
                        .mapToDouble(GroupResult::deliveriesPerSecond)
                        .sum()),
                toRate(end.crossNodeTransferCount() - start.crossNodeTransferCount()),
                countUnfinishedActions(),
                actions.getSkippedActivityCount(),
                toRate(actions.getRefusalLatencies().getTotalCount()),
                actions.getOtherTenantRefusalCount(),
                histograms.getLatency(LatencyHistograms.REFUSALS),
                findWorstLatency(groups, GroupResult::latencyMs),
                findWorstLatency(groups, GroupResult::transferLatencyMs),
                histograms.getLatency(LatencyHistograms.COMMANDS),
                histograms.getLatency(LatencyHistograms.SCHEDULING),
                histograms.getLatency(LatencyHistograms.COLD_START),
                roundToThousandths(
                        nodes.stream().mapToDouble(NodeResult::cpuCores).sum()),
                roundToThousandths(
                        nodes.stream().mapToDouble(NodeResult::rssMib).sum()),
                toRate(interval.endTimes().processSeconds()
                        - interval.startTimes().processSeconds()),
                roundToThousandths((double) (end.eventBytes() - start.eventBytes()) / Math.max(1, eventCount)),
                usage.getElectionCount(),
                usage.getHandoffCount(),
                plan.workload().limits(),
                faults,
                groups,
                interval.siteLinks().stream()
                        .map(link -> new BenchResult.SiteLinkResult(
                                link.sites(),
                                link.roundTripMs(),
                                toRate(link.serverBytes()),
                                roundToThousandths((double) link.serverBytes() / Math.max(1, eventCount))))
                        .toList(),
                nodes,
                ServerProfile.fromUsage(interval.usageByRole(), interval.seconds(), eventCount),
                summarizeChecked(verdict),
                listPromises(verdict),
                verdict.examples().stream().map(Object::toString).toList(),
                errors,
                listDoubts(
                        histograms.getLatency(LatencyHistograms.SCHEDULING).p99(),
                        interval.endTimes().getStealFractionSince(interval.startTimes()),
                        busiestThread.getKey(),
                        toRate(busiestThread.getValue())),
                timeline,
                plan.partition().count() == 1
                        ? null
                        : new BenchResult.PartitionResult(
                                plan.partition().number(), plan.partition().count(), histograms.encodeAll(), coverage));
    }

    /** Returns the reasons why the figures may describe the generator or its host, and not the cluster. */
    static List<String> listDoubts(
            double schedulingP99Ms, double stealFraction, String busiestThreadName, double busyFraction) {
        List<String> doubts = new ArrayList<>();
        if (schedulingP99Ms > MAX_SCHEDULING_P99_MS) {
            doubts.add(String.format(Locale.ROOT, "The generator was %.0f ms late at p99.", schedulingP99Ms));
        }
        if (stealFraction > MAX_STEAL_FRACTION) {
            doubts.add(String.format(
                    Locale.ROOT, "The host withheld %.0f%% of the generator's machine.", 100 * stealFraction));
        }
        // A late consumer thread adds to the latency, but not to the scheduling delay.
        if (busyFraction > MAX_BUSY_FRACTION) {
            doubts.add(String.format(
                    Locale.ROOT, "The generator's thread %s was %.0f%% busy.", busiestThreadName, 100 * busyFraction));
        }
        return doubts;
    }

    private long countUnfinishedActions() {
        return Math.max(0, actions.getActionCount() - finalCounts.finishedMeasuredActionCount());
    }

    private GroupResult summarizeGroup(String groupName, String site, Workload workload, LatencyHistograms histograms) {
        DeliveryStatistics.Group group = deliveries.getGroup(groupName, site);
        String name = site.equals(Site.UNNAMED) ? groupName : groupName + "@" + site;
        histograms.addHistogram(
                LatencyHistograms.GROUP_PREFIX + name,
                addUnfinishedActions(
                        group.getLatencies(), actions.getActionCount(), finalCounts.finishedMeasuredActionCount()));
        histograms.addHistogram(
                LatencyHistograms.GROUP_TRANSFERS_PREFIX + name,
                addUnfinishedActions(
                        group.getTransferLatencies(),
                        actions.getTransferCount(),
                        finalCounts.finishedMeasuredTransferCount()));
        return histograms.createGroupResult(
                name,
                site,
                group.getConsumerCount(),
                (double) group.getConsumerCount()
                        / Objects.requireNonNull(workload.consumers().get(groupName))
                                .partitions(),
                workload.isLiveGroup(groupName),
                toRate(group.getDeliveryCount()));
    }

    /** Counts each unfinished action as infinite, with as many deliveries as the average finished one. */
    static Histogram addUnfinishedActions(Histogram latencies, long startedCount, long finishedCount) {
        double deliveriesPerAction = finishedCount == 0 ? 1 : (double) latencies.getTotalCount() / finishedCount;
        return Latency.addInfinite(
                latencies, (long) Math.ceil(deliveriesPerAction * (double) (startedCount - finishedCount)));
    }

    static Latency findWorstLatency(List<GroupResult> groups, Function<GroupResult, Latency> latency) {
        return groups.stream()
                .filter(GroupResult::live)
                .map(latency)
                .max(Comparator.comparingDouble(Latency::p99))
                .orElseThrow();
    }

    private static BenchResult.Checked summarizeChecked(Verdict verdict) {
        Map<String, Long> unverifiedByCause = new TreeMap<>();
        verdict.unverifiedCounts()
                .forEach((cause, count) -> unverifiedByCause.put(cause.name().toLowerCase(Locale.ROOT), count));
        return new BenchResult.Checked(
                verdict.eventCount(),
                verdict.deliveryCount(),
                verdict.commandCount(),
                verdict.signalCount(),
                verdict.phoneCount(),
                verdict.getUnverifiedCount(),
                unverifiedByCause);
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
        return roundToThousandths(amount / interval.seconds());
    }

    static double roundToThousandths(double value) {
        return Math.rint(value * 1e3) / 1e3;
    }
}

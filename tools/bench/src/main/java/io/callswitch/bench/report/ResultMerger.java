package io.callswitch.bench.report;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.report.BenchResult.Checked;
import io.callswitch.bench.report.BenchResult.GroupResult;
import io.callswitch.bench.report.BenchResult.PartitionResult;
import io.callswitch.bench.report.BenchResult.PromiseResult;
import io.callswitch.bench.report.BenchResult.Second;
import io.callswitch.checker.Promise;
import io.callswitch.launcher.LaunchException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the results of all partitions of a run. Figures about the whole cluster are those of the first partition. */
public final class ResultMerger {
    private final List<BenchResult> results;
    private final LatencyHistograms histograms = new LatencyHistograms();

    private ResultMerger(List<BenchResult> results) {
        this.results = results.stream()
                .sorted(Comparator.comparingInt(result -> getPartition(result).number()))
                .toList();
        results.forEach(result -> histograms.addEncoded(getPartition(result).histograms()));
    }

    /** {@code results} must hold each partition of one run once. */
    public static BenchResult mergeResults(List<BenchResult> results) {
        var merger = new ResultMerger(results);
        merger.checkPartitions();
        return merger.createResult();
    }

    private void checkPartitions() {
        List<String> runs = results.stream()
                .map(result -> result.workload() + " at scale " + result.scale() + " with seed " + result.seed()
                        + " in " + getPartition(result).count() + " partitions")
                .distinct()
                .toList();
        if (runs.size() != 1) {
            throw new LaunchException("The results must be of one run, but are of " + runs + ".");
        }
        int count = getPartition(results.getFirst()).count();
        List<Integer> numbers =
                results.stream().map(result -> getPartition(result).number()).toList();
        if (!numbers.equals(IntStream.rangeClosed(1, count).boxed().toList())) {
            throw new LaunchException("Expected the partitions 1 to " + count + " once each, but got " + numbers + ".");
        }
    }

    private BenchResult createResult() {
        BenchResult first = results.getFirst();
        FeedCoverage.Comparison coverage = FeedCoverage.comparePartitions(results.stream()
                .flatMap(result -> Stream.ofNullable(getPartition(result).coverage()))
                .toList());
        List<GroupResult> groups =
                mergeByKey(results, BenchResult::consumerGroups, GroupResult::name, this::mergeGroup);
        return new BenchResult(
                first.workload(),
                first.scale(),
                first.seed(),
                first.durationSeconds(),
                results.stream().allMatch(BenchResult::passed)
                        && coverage.violations().isEmpty()
                        && coverage.errors().isEmpty(),
                sumCounts(results, BenchResult::violations)
                        + coverage.violations().size(),
                first.liveCalls(),
                (int) sumCounts(results, BenchResult::consumerCount),
                sumRates(results, BenchResult::actionsPerSecond),
                first.eventsPerSecond(),
                sumRates(results, BenchResult::deliveriesPerSecond),
                sumRates(results, BenchResult::crossNodeTransfersPerSecond),
                sumCounts(results, BenchResult::unfinishedActions),
                sumCounts(results, BenchResult::skippedActivities),
                sumRates(results, BenchResult::refusalsPerSecond),
                sumCounts(results, BenchResult::otherTenantRefusalCount),
                histograms.getLatency(LatencyHistograms.REFUSALS),
                Measurements.findWorstLatency(groups, GroupResult::latencyMs),
                Measurements.findWorstLatency(groups, GroupResult::transferLatencyMs),
                histograms.getLatency(LatencyHistograms.COMMANDS),
                histograms.getLatency(LatencyHistograms.SCHEDULING),
                histograms.getLatency(LatencyHistograms.COLD_START),
                first.serverCpuCores(),
                first.serverRssMib(),
                sumRates(results, BenchResult::generatorCpuCores),
                first.meanEventBytes(),
                first.electionCount(),
                first.handoffCount(),
                first.limits(),
                mergeFaults(),
                groups,
                first.siteLinks(),
                first.nodes(),
                first.serverProfile(),
                mergeChecked(results.stream().map(BenchResult::checked).toList()),
                mergeByKey(results, BenchResult::promises, PromiseResult::name, parts -> mergePromise(parts, coverage)),
                Stream.concat(
                                concatenateMessages(BenchResult::violationExamples).stream(),
                                coverage.violations().stream())
                        .toList(),
                Stream.concat(concatenateMessages(BenchResult::errors).stream(), coverage.errors().stream())
                        .toList(),
                concatenateMessages(BenchResult::doubts),
                mergeByKey(results, BenchResult::timeline, Second::second, ResultMerger::mergeSecond).stream()
                        .sorted(Comparator.comparingInt(Second::second))
                        .toList(),
                null);
    }

    private GroupResult mergeGroup(List<GroupResult> parts) {
        return histograms.createGroupResult(
                parts.getFirst().name(),
                parts.getFirst().site(),
                (int) sumCounts(parts, GroupResult::consumerCount),
                sumRates(parts, GroupResult::subscriptionCount),
                parts.getFirst().live(),
                sumRates(parts, GroupResult::deliveriesPerSecond));
    }

    /** Every partition runs the same list of faults, or the start of it. */
    private List<FaultResult> mergeFaults() {
        return IntStream.range(
                        0, (int) findMaximum(results, result -> result.faults().size()))
                .mapToObj(index -> mergeFault(results.stream()
                        .flatMap(result -> result.faults().stream().skip(index).limit(1))
                        .toList()))
                .toList();
    }

    static FaultResult mergeFault(List<FaultResult> parts) {
        FaultResult first = parts.getFirst();
        return new FaultResult(
                first.type(),
                first.target(),
                first.callCount(),
                first.startSeconds(),
                findMaximum(parts, FaultResult::durationMs),
                findMaximum(parts, FaultResult::recoveryMs),
                findMaximum(parts, FaultResult::stallMs),
                findPresentMaximum(parts.stream().map(FaultResult::otherCallsStallMs)),
                sumCounts(parts, FaultResult::reconnectCount),
                findMaximum(parts, FaultResult::reconnectMs),
                findPresentMaximum(parts.stream().map(FaultResult::sustainedP99Ms)),
                findPresentMaximum(parts.stream().map(FaultResult::recoveredP99Ms)),
                findMaximum(parts, FaultResult::commandP99Ms),
                findMaximum(parts, FaultResult::commandRecoveryMs),
                findMaximum(parts, FaultResult::consumerRecoveryMs),
                first.electionCount(),
                first.handoffCount(),
                first.gatewayGrowthMib(),
                mergeSiteEffects(parts),
                first.offlineMs(),
                first.surge(),
                findMaximum(parts, FaultResult::catchUpMs),
                findPresentMaximum(parts.stream().map(FaultResult::liveP99Ms)),
                mergeByKey(parts, FaultResult::groups, FaultResult.CatchUp::name, ResultMerger::mergeCatchUp));
    }

    private static FaultResult.CatchUp mergeCatchUp(List<FaultResult.CatchUp> parts) {
        return new FaultResult.CatchUp(
                parts.getFirst().name(),
                findMaximum(parts, FaultResult.CatchUp::durationMs),
                sumRates(parts, FaultResult.CatchUp::actionsPerSecond));
    }

    private static List<FaultResult.SiteEffect> mergeSiteEffects(List<FaultResult> parts) {
        return parts.stream()
                .flatMap(part -> part.sites().stream())
                .collect(Collectors.groupingBy(FaultResult.SiteEffect::name, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(effects -> new FaultResult.SiteEffect(
                        effects.getFirst().name(),
                        findMaximum(effects, FaultResult.SiteEffect::onsetStallMs),
                        findPresentMaximum(effects.stream().map(FaultResult.SiteEffect::sustainedP99Ms)),
                        findMaximum(effects, FaultResult.SiteEffect::returnStallMs)))
                .toList();
    }

    private static @Nullable Double findPresentMaximum(Stream<@Nullable Double> values) {
        return values.flatMap(Stream::ofNullable).max(Double::compare).orElse(null);
    }

    private static Checked mergeChecked(List<Checked> parts) {
        Map<String, Long> unverifiedByCause = new TreeMap<>();
        parts.forEach(part ->
                part.unverifiedByCause().forEach((cause, count) -> unverifiedByCause.merge(cause, count, Long::sum)));
        return new Checked(
                parts.stream().mapToLong(Checked::events).max().orElseThrow(),
                sumCounts(parts, Checked::deliveries),
                sumCounts(parts, Checked::commands),
                sumCounts(parts, Checked::signals),
                sumCounts(parts, Checked::phones),
                sumCounts(parts, Checked::unverified),
                unverifiedByCause);
    }

    private static PromiseResult mergePromise(List<PromiseResult> parts, FeedCoverage.Comparison coverage) {
        boolean concernsCoverage = parts.getFirst().name().equalsIgnoreCase(Promise.NO_SILENT_LOSS.name());
        return new PromiseResult(
                parts.getFirst().name(),
                parts.getFirst().description(),
                sumCounts(parts, PromiseResult::violations)
                        + (concernsCoverage ? coverage.violations().size() : 0));
    }

    /** Each percentile is that of the worst partition. */
    static Second mergeSecond(List<Second> parts) {
        Second first = parts.getFirst();
        List<Latency> latencies = parts.stream().map(Second::latencyMs).toList();
        Map<String, Double> otherCallsStalls = new LinkedHashMap<>();
        parts.forEach(part ->
                part.otherCallsStallMs().forEach((nodeId, stall) -> otherCallsStalls.merge(nodeId, stall, Math::max)));
        return new Second(
                first.second(),
                first.measured(),
                first.liveCalls(),
                first.events(),
                new Latency(
                        findMaximum(latencies, Latency::p50),
                        findMaximum(latencies, Latency::p99),
                        findMaximum(latencies, Latency::p999),
                        findMaximum(latencies, Latency::max)),
                otherCallsStalls);
    }

    private static <S, T> List<T> mergeByKey(
            List<S> sources, Function<S, List<T>> items, Function<T, ?> key, Function<List<T>, T> merge) {
        Map<Object, List<T>> partsByKey = sources.stream()
                .flatMap(source -> items.apply(source).stream())
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
        return partsByKey.values().stream().map(merge).toList();
    }

    private List<String> concatenateMessages(Function<BenchResult, List<String>> messages) {
        return results.stream()
                .flatMap(result -> messages.apply(result).stream()
                        .map(message -> "Partition " + getPartition(result).number() + ": " + message))
                .toList();
    }

    private static PartitionResult getPartition(BenchResult result) {
        if (result.partition() == null) {
            throw new LaunchException("A result of " + result.workload() + " is not from a run with --partitions.");
        }
        return result.partition();
    }

    private static <T> long sumCounts(List<T> parts, ToLongFunction<T> count) {
        return parts.stream().mapToLong(count).sum();
    }

    private static <T> double sumRates(List<T> parts, ToDoubleFunction<T> rate) {
        return Measurements.roundToThousandths(parts.stream().mapToDouble(rate).sum());
    }

    private static <T> double findMaximum(List<T> parts, ToDoubleFunction<T> value) {
        return parts.stream().mapToDouble(value).max().orElseThrow();
    }
}

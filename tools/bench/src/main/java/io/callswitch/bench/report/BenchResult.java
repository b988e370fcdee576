package io.callswitch.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.workload.Limit;
import io.callswitch.bench.workload.Site;
import io.callswitch.client.model.Json;
import io.callswitch.launcher.LaunchException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The result of a run. {@code docs/operators/workloads.md} defines each field. */
public record BenchResult(
        String workload,
        double scale,
        long seed,
        double durationSeconds,
        boolean passed,
        long violations,
        long liveCalls,
        int consumerCount,
        double actionsPerSecond,
        double eventsPerSecond,
        double deliveriesPerSecond,
        double crossNodeTransfersPerSecond,
        long unfinishedActions,
        long skippedActivities,
        double refusalsPerSecond,
        Long otherTenantRefusalCount,
        Latency refusalLatencyMs,
        Latency latencyMs,
        Latency transferLatencyMs,
        Latency commandLatencyMs,
        Latency schedulingDelayMs,
        Latency coldStartLatencyMs,
        double serverCpuCores,
        double serverRssMib,
        double generatorCpuCores,
        double meanEventBytes,
        long electionCount,
        long handoffCount,
        List<Limit> limits,
        List<FaultResult> faults,
        List<GroupResult> consumerGroups,
        List<SiteLinkResult> siteLinks,
        List<NodeResult> nodes,
        ServerProfile serverProfile,
        Checked checked,
        List<PromiseResult> promises,
        List<String> violationExamples,
        List<String> errors,
        List<String> doubts,
        List<Second> timeline,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PartitionResult partition) {
    public BenchResult {
        // A result of release 0.3.0 lacks these fields.
        otherTenantRefusalCount = Objects.requireNonNullElse(otherTenantRefusalCount, 0L);
        doubts = Objects.requireNonNullElse(doubts, List.of());
    }

    /** Which of several generators a result is from, and the encoded histograms from which {@link ResultMerger} works. */
    public record PartitionResult(
            int number,
            int count,
            Map<String, String> histograms,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            FeedCoverage coverage) {}

    /** One consumer group, or its part in one {@code site}. It is {@code live} unless the workload delays it. {@code consumerCount} counts each partition. */
    public record GroupResult(
            String name,
            String site,
            int consumerCount,
            double subscriptionCount,
            boolean live,
            double deliveriesPerSecond,
            Latency latencyMs,
            Latency transferLatencyMs) {
        public GroupResult {
            site = Objects.requireNonNullElse(site, Site.UNNAMED);
        }
    }

    /** The latencies of the worst live consumer group of one site, and the longest one of any. */
    public record SiteResult(String name, Latency latencyMs, Latency transferLatencyMs, double stallMs) {}

    /** The link between two sites: the round trip that its relays gave, and both directions' traffic between servers. */
    public record SiteLinkResult(
            List<String> sites, Latency roundTripMs, double serverBytesPerSecond, double serverBytesPerEvent) {}

    /** One node's mean CPU use and peak memory. */
    public record NodeResult(String id, double cpuCores, double rssMib) {}

    /** How much the checker saw during the whole run. */
    public record Checked(
            long events,
            long deliveries,
            long commands,
            long signals,
            long phones,
            long unverified,
            Map<String, Long> unverifiedByCause) {}

    /** The verdict on one promise. */
    public record PromiseResult(String name, String description, long violations) {}

    /** One second of the run: the events that arrived in it, and the latency of the actions scheduled in it. */
    public record Second(
            int second,
            boolean measured,
            int liveCalls,
            long events,
            Latency latencyMs,
            Map<String, Double> otherCallsStallMs) {}

    public static BenchResult readFile(Path file) {
        try {
            return Json.MAPPER.readValue(file, BenchResult.class);
        } catch (JacksonException cause) {
            throw new LaunchException("Cannot read the result " + file + ": " + cause.getOriginalMessage(), cause);
        }
    }

    /** Returns the longest latency of any action in any live consumer group. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public double getStallMs() {
        return findStallMs(consumerGroups);
    }

    /** Returns the sites that have live consumers, or none for a workload without sites. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public List<SiteResult> getSites() {
        return consumerGroups.stream()
                .filter(group -> group.live() && !group.site().equals(Site.UNNAMED))
                .collect(Collectors.groupingBy(GroupResult::site, LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(site -> new SiteResult(
                        site.getKey(),
                        Measurements.findWorstLatency(site.getValue(), GroupResult::latencyMs),
                        Measurements.findWorstLatency(site.getValue(), GroupResult::transferLatencyMs),
                        findStallMs(site.getValue())))
                .toList();
    }

    private static double findStallMs(List<GroupResult> groups) {
        return groups.stream()
                .filter(GroupResult::live)
                .mapToDouble(group -> group.latencyMs().max())
                .max()
                .orElseThrow();
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public List<LimitResult> getLimitResults() {
        return limits.stream().map(limit -> LimitResult.judgeLimit(limit, this)).toList();
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public long getMissedLimitCount() {
        return getLimitResults().stream().filter(LimitResult::missed).count();
    }

    public String toJson() {
        return JsonReport.formatResult(this);
    }
}

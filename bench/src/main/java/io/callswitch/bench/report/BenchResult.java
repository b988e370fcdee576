package io.callswitch.bench.report;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.client.model.Json;
import java.util.List;

/** The result of a run. {@code docs/workloads.md} defines each field. */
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
        List<FaultResult> faults,
        List<GroupResult> consumerGroups,
        List<NodeResult> nodes,
        Checked checked,
        List<PromiseResult> promises,
        List<String> violationExamples,
        List<String> errors,
        List<Second> timeline) {
    /** One injected fault. */
    public record FaultResult(
            String type,
            String target,
            long callCount,
            double startSeconds,
            double durationMs,
            double recoveryMs,
            double stallMs,
            long reconnectCount,
            double reconnectMs) {}

    /** One consumer group. It is {@code live} unless a fault pauses it. */
    public record GroupResult(
            String name,
            int consumerCount,
            boolean live,
            double deliveriesPerSecond,
            Latency latencyMs,
            Latency transferLatencyMs) {}

    /** One node's mean CPU use and peak memory. */
    public record NodeResult(String id, double cpuCores, double rssMib) {}

    /** How much the checker saw during the whole run. */
    public record Checked(long events, long deliveries, long commands, long signals, long phones, long unverified) {}

    /** The verdict on one promise. */
    public record PromiseResult(String name, String description, long violations) {}

    /** One second of the run: the events that arrived in it, and the latency of the actions scheduled in it. */
    public record Second(int second, boolean measured, int liveCalls, long events, Latency latencyMs) {}

    public String toJson() {
        return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
    }
}

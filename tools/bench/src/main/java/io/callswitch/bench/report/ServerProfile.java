package io.callswitch.bench.report;

import static io.callswitch.bench.report.Measurements.roundToThousandths;

import io.callswitch.bench.cluster.NodeUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one event costs the servers, and when it passes each stage. All figures come from the nodes' metrics. */
public record ServerProfile(List<RoleCost> roles, List<StageLatency> stages) {
    private static final String THREAD_CPU_SECONDS = "process_thread_cpu_seconds_total";
    private static final String THREAD_WAKE_UPS = "process_thread_wake_ups_total";
    private static final String THREAD_PREEMPTIONS = "process_thread_preemptions_total";
    private static final List<String> STAGE_NAMES = List.of("shard_commit", "feed_commit", "delivery");
    private static final double MIN_PRINTED_CPU_SHARE = 0.005;

    /** The cost of one event of the feed, summed over the nodes of one role. Only {@code cpuCores} is not per event. */
    public record RoleCost(
            String role,
            double cpuCores,
            double cpuMicros,
            double wakeUps,
            double preemptions,
            double syncs,
            double socketWrites,
            double allocatedBytes,
            List<ThreadCost> threads) {}

    /** The part of a {@link RoleCost} that is due to the threads of one name. */
    public record ThreadCost(String name, double cpuCores, double cpuMicros, double wakeUps, double preemptions) {}

    /** The time from an event's creation by its owner to the end of one stage. */
    public record StageLatency(String name, double p50Ms, double p99Ms) {}

    /** Computes the profile of an interval of {@code seconds} in which the feed grew by {@code eventCount}. */
    public static ServerProfile fromUsage(Map<String, NodeUsage> usageByRole, double seconds, long eventCount) {
        NodeUsage total = usageByRole.values().stream().reduce(NodeUsage.ZERO, NodeUsage::addNode);
        var interval = new Interval(seconds, Math.max(1, eventCount));
        List<RoleCost> roles = new ArrayList<>();
        usageByRole.forEach(
                (role, usage) -> roles.add(interval.createRoleCost(role, usage, interval.listThreadCosts(usage))));
        roles.add(interval.createRoleCost("total", total, List.of()));
        List<StageLatency> stages = new ArrayList<>();
        for (String name : STAGE_NAMES) {
            NavigableMap<Double, Double> buckets = new TreeMap<>();
            total.getCountersByLabel("callswitch_" + name + "_latency_seconds_bucket")
                    .forEach((bound, count) -> buckets.put(Double.valueOf(bound.replace("Inf", "Infinity")), count));
            if (buckets.getOrDefault(Double.POSITIVE_INFINITY, 0.0) > 0) {
                stages.add(new StageLatency(name, computeQuantileMs(buckets, 0.5), computeQuantileMs(buckets, 0.99)));
            }
        }
        return new ServerProfile(roles, stages);
    }

    public String formatTables() {
        var text = new Formatter(Locale.ROOT);
        text.format(
                "%n%-26s%10s%10s%10s%13s%10s%15s%17s%n",
                "Server cost per event",
                "cores",
                "CPU us",
                "wake-ups",
                "preemptions",
                "syncs",
                "socket writes",
                "allocated bytes");
        for (RoleCost role : roles) {
            text.format(
                    "  %-24s%10.2f%10.1f%10.4f%13.4f%10.4f%15.4f%,17.0f%n",
                    role.role,
                    role.cpuCores,
                    role.cpuMicros,
                    role.wakeUps,
                    role.preemptions,
                    role.syncs,
                    role.socketWrites,
                    role.allocatedBytes);
            role.threads.stream()
                    .filter(thread -> thread.cpuMicros >= MIN_PRINTED_CPU_SHARE * role.cpuMicros)
                    .forEach(thread -> text.format(
                            "    %-22s%10.2f%10.1f%10.4f%13.4f%n",
                            thread.name, thread.cpuCores, thread.cpuMicros, thread.wakeUps, thread.preemptions));
        }
        text.format("%n%-36s%10s%10s%n", "From an event's creation, in ms", "p50", "p99");
        stages.forEach(stage ->
                text.format("  %-34s%10.2f%10.2f%n", "To " + stage.name.replace('_', ' '), stage.p50Ms, stage.p99Ms));
        return text.toString();
    }

    /** Interpolates linearly within a bucket, as Prometheus does. {@code buckets} has cumulative counts by upper bound. */
    private static double computeQuantileMs(NavigableMap<Double, Double> buckets, double quantile) {
        double rank = quantile * buckets.lastEntry().getValue();
        double lowerBound = 0;
        double lowerCount = 0;
        for (var bucket : buckets.headMap(Double.POSITIVE_INFINITY).entrySet()) {
            if (bucket.getValue() >= rank) {
                double fraction = (rank - lowerCount) / (bucket.getValue() - lowerCount);
                return roundToThousandths(1e3 * (lowerBound + fraction * (bucket.getKey() - lowerBound)));
            }
            lowerBound = bucket.getKey();
            lowerCount = bucket.getValue();
        }
        return 1e3 * lowerBound;
    }

    private record Interval(double seconds, long eventCount) {
        RoleCost createRoleCost(String role, NodeUsage usage, List<ThreadCost> threads) {
            return new RoleCost(
                    role,
                    roundToThousandths(usage.getCpuSeconds() / seconds),
                    divideByEvents(usage.getCpuSeconds() * 1e6),
                    divideByEvents(sumThreads(usage, THREAD_WAKE_UPS)),
                    divideByEvents(sumThreads(usage, THREAD_PREEMPTIONS)),
                    divideByEvents(usage.getCounter("process_file_syncs_total")),
                    divideByEvents(usage.getCounter("process_socket_writes_total")),
                    divideByEvents(usage.getCounter("jvm_allocated_bytes_total")),
                    threads);
        }

        List<ThreadCost> listThreadCosts(NodeUsage usage) {
            Map<String, Double> wakeUps = usage.getCountersByLabel(THREAD_WAKE_UPS);
            Map<String, Double> preemptions = usage.getCountersByLabel(THREAD_PREEMPTIONS);
            return usage.getCountersByLabel(THREAD_CPU_SECONDS).entrySet().stream()
                    .map(thread -> new ThreadCost(
                            thread.getKey(),
                            roundToThousandths(thread.getValue() / seconds),
                            divideByEvents(thread.getValue() * 1e6),
                            divideByEvents(wakeUps.getOrDefault(thread.getKey(), 0.0)),
                            divideByEvents(preemptions.getOrDefault(thread.getKey(), 0.0))))
                    .sorted(Comparator.comparingDouble(ThreadCost::cpuMicros).reversed())
                    .toList();
        }

        private double divideByEvents(double amount) {
            return Math.rint(1e5 * amount / (double) eventCount) / 1e5;
        }

        private static double sumThreads(NodeUsage usage, String name) {
            return usage.getCountersByLabel(name).values().stream().reduce(0.0, Double::sum);
        }
    }
}

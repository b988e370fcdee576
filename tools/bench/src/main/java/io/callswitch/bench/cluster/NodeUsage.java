package io.callswitch.bench.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The resources that one node or several have used.
 *
 * @param counters the values of counters and histogram buckets, by their series as {@code /metrics} spells it
 */
public record NodeUsage(double residentBytes, Map<String, Double> counters) {
    public static final NodeUsage ZERO = new NodeUsage(0, Map.of());

    private static final String CPU_SECONDS = "process_cpu_seconds_total";
    private static final String START_SECONDS = "process_start_time_seconds";
    private static final String RESIDENT_BYTES = "process_resident_memory_bytes";
    private static final String ELECTIONS = "callswitch_elections_total";
    private static final String HANDOFFS = "callswitch_leadership_transfers_total";
    private static final Pattern COUNTER_LINE = Pattern.compile(
            "^((?:(?:process|jvm)_\\w+_total|\\w+_bucket|process_start_time_seconds)(?:\\{.*})?) (\\S+)$",
            Pattern.MULTILINE);

    /** Parses the {@code text} of one scrape. */
    static NodeUsage parseMetrics(String text) {
        Map<String, Double> counters = new HashMap<>();
        COUNTER_LINE
                .matcher(text)
                .results()
                .forEach(line -> counters.put(line.group(1), Double.valueOf(line.group(2))));
        for (String requiredName : List.of(CPU_SECONDS, ELECTIONS, HANDOFFS)) {
            counters.put(requiredName, ServerMetrics.parseValue(text, requiredName));
        }
        return new NodeUsage(ServerMetrics.parseValue(text, RESIDENT_BYTES), counters);
    }

    public double getCpuSeconds() {
        return getCounter(CPU_SECONDS);
    }

    public long getElectionCount() {
        return Math.round(getCounter(ELECTIONS));
    }

    public long getHandoffCount() {
        return Math.round(getCounter(HANDOFFS));
    }

    public double getResidentMib() {
        return residentBytes / (1 << 20);
    }

    /** Returns the counter {@code name}, which has no labels, or 0 if no scrape had it. */
    public double getCounter(String name) {
        return counters.getOrDefault(name, 0.0);
    }

    /** Returns the series of the counter {@code name} by the value of its only label. */
    public Map<String, Double> getCountersByLabel(String name) {
        return counters.keySet().stream()
                .filter(series -> series.startsWith(name + "{"))
                .collect(Collectors.toMap(
                        series -> series.substring(series.indexOf('"') + 1, series.lastIndexOf('"')),
                        this::getCounter));
    }

    /** Returns the sum of this node's usage and another node's. */
    public NodeUsage addNode(NodeUsage other) {
        Map<String, Double> sums = new HashMap<>(counters);
        other.counters.forEach((series, value) -> sums.merge(series, value, Double::sum));
        return new NodeUsage(residentBytes + other.residentBytes, sums);
    }

    /** Adds the change between two samples. The counters of a new process began at 0, and may already exceed those of the previous one. */
    NodeUsage addChange(NodeUsage previous, NodeUsage current) {
        boolean restarted = current.getCounter(START_SECONDS) != previous.getCounter(START_SECONDS)
                || current.getCpuSeconds() < previous.getCpuSeconds();
        NodeUsage base = restarted ? ZERO : previous;
        Map<String, Double> totals = new HashMap<>(counters);
        current.counters.forEach((series, value) -> totals.merge(series, value - base.getCounter(series), Double::sum));
        totals.remove(START_SECONDS);
        return new NodeUsage(Math.max(residentBytes, current.residentBytes), totals);
    }
}

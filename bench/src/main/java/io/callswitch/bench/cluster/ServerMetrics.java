package io.callswitch.bench.cluster;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Accumulates the nodes' CPU time, peak memory and elections from the first scrape on, across restarts. Thread-safe. */
public final class ServerMetrics {
    private static final String CPU_SECONDS = "process_cpu_seconds_total";
    private static final String RESIDENT_BYTES = "process_resident_memory_bytes";
    private static final String ELECTIONS = "callswitch_elections_total";

    private final TargetCluster cluster;
    private final Map<String, Usage> lastSamples = new LinkedHashMap<>();
    private final Map<String, Usage> totals = new LinkedHashMap<>();

    /** One node's use of resources. */
    public record Usage(double cpuSeconds, double residentBytes, long electionCount) {
        static final Usage ZERO = new Usage(0, 0, 0);

        static Usage parseMetrics(String text) {
            return new Usage(parseValue(text, CPU_SECONDS), parseValue(text, RESIDENT_BYTES), (long)
                    parseValue(text, ELECTIONS));
        }

        /** Adds the change between two samples. A lower CPU time means a new process, whose counters began at 0. */
        Usage addChange(Usage previous, Usage current) {
            Usage base = current.cpuSeconds < previous.cpuSeconds ? ZERO : previous;
            return new Usage(
                    cpuSeconds + current.cpuSeconds - base.cpuSeconds,
                    Math.max(residentBytes, current.residentBytes),
                    electionCount + current.electionCount - base.electionCount);
        }
    }

    public ServerMetrics(TargetCluster cluster) {
        this.cluster = cluster;
        cluster.getNodeIds().forEach(nodeId -> totals.put(nodeId, Usage.ZERO));
    }

    /** Returns the metric {@code name}, which has no labels, from the {@code text} of a scrape. */
    public static double parseValue(String text, String name) {
        String prefix = name + " ";
        return text.lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("/metrics has no " + name));
    }

    /** Scrapes every node. A node that is down keeps its totals. */
    public synchronized void scrapeNodes() {
        Map<String, CompletableFuture<String>> scrapes = new LinkedHashMap<>();
        cluster.getNodeIds()
                .forEach(nodeId ->
                        scrapes.put(nodeId, cluster.fetchMetrics(nodeId).exceptionally(_ -> "")));
        scrapes.forEach((nodeId, text) -> {
            if (!text.join().isEmpty()) {
                addSample(nodeId, Usage.parseMetrics(text.join()));
            }
        });
    }

    public synchronized Map<String, Usage> getTotalsByNodeId() {
        return new LinkedHashMap<>(totals);
    }

    private void addSample(String nodeId, Usage sample) {
        totals.put(
                nodeId,
                totals.getOrDefault(nodeId, Usage.ZERO).addChange(lastSamples.getOrDefault(nodeId, sample), sample));
        lastSamples.put(nodeId, sample);
    }
}

package io.callswitch.bench.cluster;

import io.callswitch.server.config.NodeRole;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Accumulates the nodes' usage from the first scrape on, across restarts. Thread-safe. */
public final class ServerMetrics {
    private final TargetCluster cluster;
    private final Map<String, NodeUsage> lastSamples = new LinkedHashMap<>();
    private final Map<String, NodeUsage> totals = new LinkedHashMap<>();

    public ServerMetrics(TargetCluster cluster) {
        this.cluster = cluster;
        cluster.getNodeIds().forEach(nodeId -> totals.put(nodeId, NodeUsage.ZERO));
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
                addSample(nodeId, NodeUsage.parseMetrics(text.join()));
            }
        });
    }

    public synchronized Map<String, NodeUsage> getTotalsByNodeId() {
        return new LinkedHashMap<>(totals);
    }

    /** Sums the changes of all nodes' counters since {@link #getTotalsByNodeId} returned {@code earlierTotals}. */
    public synchronized NodeUsage sumChangesSince(Map<String, NodeUsage> earlierTotals) {
        return NodeUsage.ZERO.addChange(
                earlierTotals.values().stream().reduce(NodeUsage.ZERO, NodeUsage::addNode),
                totals.values().stream().reduce(NodeUsage.ZERO, NodeUsage::addNode));
    }

    /** Returns the largest rise of a gateway's peak memory since {@code earlierTotals}. */
    public synchronized double getGatewayGrowthMib(Map<String, NodeUsage> earlierTotals) {
        return cluster.getClusterFile().getNodesWithRole(NodeRole.GATEWAY).stream()
                .mapToDouble(node -> Math.rint(totals.getOrDefault(node.id(), NodeUsage.ZERO)
                                .getResidentMib()
                        - earlierTotals.getOrDefault(node.id(), NodeUsage.ZERO).getResidentMib()))
                .max()
                .orElse(0);
    }

    /** Sums the nodes that have the same roles. A key is their names, joined by {@code +}. */
    public synchronized Map<String, NodeUsage> getTotalsByRole() {
        Map<String, NodeUsage> totalsByRole = new LinkedHashMap<>();
        totals.forEach((nodeId, usage) -> totalsByRole.merge(
                cluster.getClusterFile().getNode(nodeId).roles().stream()
                        .sorted()
                        .map(Object::toString)
                        .collect(Collectors.joining("+")),
                usage,
                NodeUsage::addNode));
        return totalsByRole;
    }

    private void addSample(String nodeId, NodeUsage sample) {
        totals.put(
                nodeId,
                totals.getOrDefault(nodeId, NodeUsage.ZERO)
                        .addChange(lastSamples.getOrDefault(nodeId, sample), sample));
        lastSamples.put(nodeId, sample);
    }
}

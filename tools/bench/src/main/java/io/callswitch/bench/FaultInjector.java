package io.callswitch.bench;

import io.callswitch.bench.Injection.Outcome;
import io.callswitch.bench.cluster.NodeUsage;
import io.callswitch.bench.cluster.ServerMetrics;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.consumers.ConsumerFleet;
import io.callswitch.bench.consumers.DeliveryStatistics;
import io.callswitch.bench.measurement.LatencyTimeline;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.report.FaultResult;
import io.callswitch.bench.traffic.Traffic;
import io.callswitch.bench.workload.Fault;
import io.callswitch.checker.Checker;
import io.callswitch.client.Administration;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.CpuLimit;
import io.callswitch.launcher.LaunchException;
import io.callswitch.launcher.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Injects and repairs a workload's faults, one at a time, on the calling thread. */
final class FaultInjector {
    /** The time for the requests that precede a fault with {@code at_seconds}. */
    private static final double PREPARATION_SECONDS = 1;

    private final TargetCluster cluster;
    private final NodeSelectors selectors;
    private final double scale;
    private final Traffic traffic;
    private final ConsumerFleet consumers;
    private final ConsumerFaultInjector consumerFaults;
    private final ServerMetrics metrics;
    private final RunClock clock;
    private final BenchListener listener;
    private final Administration administration;
    private final SiteFaults siteFaults;
    private final List<Injection> injections = new ArrayList<>();

    FaultInjector(
            TargetCluster cluster,
            double scale,
            Traffic traffic,
            ConsumerFleet consumers,
            Checker checker,
            ServerMetrics metrics,
            RunClock clock,
            BenchListener listener) {
        this.cluster = cluster;
        this.scale = scale;
        this.traffic = traffic;
        this.consumers = consumers;
        consumerFaults = new ConsumerFaultInjector(consumers, checker, clock);
        this.metrics = metrics;
        this.clock = clock;
        this.listener = listener;
        selectors = NodeSelectors.fromNodes(
                cluster.getClusterFile().nodes(), ClusterFile.Node::id, ClusterFile.Node::roles);
        siteFaults = new SiteFaults(cluster, scale, clock);
        administration = cluster.getClient().getAdministration();
    }

    void runFault(Fault fault) {
        List<String> targets = switch (fault.target()) {
            case Fault.EACH_NODE -> cluster.getNodeIds();
            case Fault.EACH_SITE -> cluster.getSites().getNames();
            default -> List.of(fault.target());
        };
        for (String target : targets) {
            clock.sleepFor(fault.afterSeconds());
            clock.sleepUntil(RunClock.toMicros(fault.atSeconds() - PREPARATION_SECONDS));
            injectFault(fault, target);
        }
    }

    /** Repeats all {@code faults}, each time in a random order, until {@code endMicros}. */
    void repeatFaults(List<Fault> faults, long seed, long endMicros) {
        var random = new Random(seed);
        var shuffledFaults = new ArrayList<>(faults);
        for (int index = 0;
                !shuffledFaults.isEmpty() && clock.getMicros() < endMicros;
                index = (index + 1) % shuffledFaults.size()) {
            if (index == 0) {
                Collections.shuffle(shuffledFaults, random);
            }
            runFault(shuffledFaults.get(index));
        }
    }

    List<FaultResult> collectResults(long endMicros, DeliveryStatistics deliveries, LatencyTimeline commands) {
        return IntStream.range(0, injections.size())
                .mapToObj(index -> injections
                        .get(index)
                        .createResult(
                                index + 1 < injections.size() ? injections.get(index + 1) : null,
                                endMicros,
                                consumers,
                                deliveries,
                                commands))
                .toList();
    }

    private void injectFault(Fault fault, String selector) {
        // A killed process loses the counts since its last scrape.
        metrics.scrapeNodes();
        Map<String, NodeUsage> earlierUsage = metrics.getTotalsByNodeId();
        JsonNode status = administration.getCluster().join();
        List<List<String>> sides = (fault.sides().isEmpty() ? List.of(List.of(selector)) : fault.sides())
                .stream().map(side -> resolveSelectors(side, status)).toList();
        List<String> nodeIds = fault.type().isSiteFault() ? cluster.getSites().getNodeIds(selector) : sides.getFirst();
        String target = describeTarget(fault, selector, sides);
        long callCount = status.path("nodes")
                .valueStream()
                .filter(node -> nodeIds.contains(node.path("id").asString()))
                .mapToLong(node -> node.path("call_count").asLong(0))
                .sum();
        listener.onStatus("Fault: " + fault.type().getName() + " " + target
                + (callCount == 0 ? "" : ", with " + callCount + " live calls"));
        if (fault.type().isSustained() || fault.type().isSiteFault()) {
            // Latencies are kept by the second, and a limit applies from a whole number of seconds into the fault.
            clock.sleepUntil(RunClock.toMicros(RunClock.toSecondIndex(clock.getMicros()) + 1));
        }
        clock.sleepUntil(RunClock.toMicros(fault.atSeconds()));
        consumers.takeDisconnectCounts();
        long startMicros = clock.getMicros();
        Outcome outcome = applyFault(fault, sides, status);
        listener.onStatus("Recovered: " + target + ", in " + outcome.recoveryMicros() / 1_000 + " ms");
        consumers
                .takeDisconnectCounts()
                .forEach((cause, count) -> listener.onStatus("Disconnected " + count + " times: " + cause));
        LongSummaryStatistics reconnects = consumers.summarizeReconnects(startMicros);
        metrics.scrapeNodes();
        injections.add(new Injection(
                fault.type(),
                target,
                callCount,
                startMicros,
                outcome,
                reconnects,
                metrics.sumChangesSince(earlierUsage),
                metrics.getGatewayGrowthMib(earlierUsage)));
    }

    private String describeTarget(Fault fault, String selector, List<List<String>> sides) {
        if (fault.type().isSiteFault()) {
            return siteFaults.describeTarget(fault, selector);
        }
        return selector.equals(Fault.ALL_NODES)
                ? selector
                : sides.stream().map(side -> String.join(",", side)).collect(Collectors.joining(" | "));
    }

    private List<String> resolveSelectors(List<String> names, JsonNode status) {
        String feedLeaderId = status.path("feed_leader").asString();
        List<String> nodeIds = names.stream()
                .flatMap(name -> {
                    Stream<String> matches = selectors.resolveSelector(name, feedLeaderId).stream();
                    // An earlier fault may have left a gateway with no streams, whose fault would delay nothing.
                    return name.equals(Fault.FEED_FOLLOWER)
                            ? matches.max(Comparator.comparingLong(nodeId -> getConsumerCount(status, nodeId))).stream()
                            : matches;
                })
                .toList();
        if (nodeIds.isEmpty()) {
            throw new LaunchException("No node matches " + names + ".");
        }
        return nodeIds;
    }

    private static long getConsumerCount(JsonNode status, String nodeId) {
        return status.path("nodes")
                .valueStream()
                .filter(node -> node.path("id").asString().equals(nodeId))
                .mapToLong(node -> node.path("consumer_count").asLong(0))
                .sum();
    }

    /** A fault other than a cut has its targets as the only one of {@code sides}. */
    private Outcome applyFault(Fault fault, List<List<String>> sides, JsonNode status) {
        List<String> nodeIds = sides.getFirst();
        String target = nodeIds.getFirst();
        return switch (fault.type()) {
            case DRAIN -> drainNode(fault, target);
            case TERMINATE -> disruptNodes(fault, nodeIds, LocalCluster::terminateNode, LocalCluster::restartNode);
            case KILL -> disruptNodes(fault, nodeIds, LocalCluster::killNode, LocalCluster::restartNode);
            case WIPE -> disruptNodes(fault, nodeIds, LocalCluster::wipeNode, LocalCluster::restartNode);
            case ROLL_BACK -> disruptNodes(fault, nodeIds, LocalCluster::backUpNode, LocalCluster::restartFromBackup);
            case FAIL_WRITES -> disruptNodes(fault, nodeIds, LocalCluster::failWrites, LocalCluster::restartNode);
            case REMOVE -> removeNode(fault, target, status);
            case PAUSE -> disruptNodes(fault, nodeIds, LocalCluster::pauseNode, LocalCluster::resumeNode);
            case ISOLATE -> isolateNode(fault, target);
            case CUT ->
                disruptNodes(
                        fault,
                        List.of(target),
                        (local, _) -> local.cutLinks(sides),
                        (local, _) -> local.cutLinks(List.of()));
            case SLOW_LINK -> slowLinks(fault, nodeIds);
            case SLOW_DISK ->
                disruptNodes(
                        fault,
                        nodeIds,
                        (local, nodeId) -> local.setSyncDelay(nodeId, fault.toDelay()),
                        (local, nodeId) -> local.setSyncDelay(nodeId, Duration.ZERO));
            case LIMIT_CPU -> limitCpu(fault, nodeIds);
            case KILL_SITE, DRAIN_SITE, CUT_SITE, FLAP_SITE, SLOW_SITE -> siteFaults.applyFault(fault, target);
            case SURGE ->
                new Outcome(
                        RunClock.toMicros(Math.ceil(fault.seconds())),
                        0,
                        null,
                        new Surge(traffic, consumers, clock).runSurge(fault));
            case EXTERNAL ->
                new Outcome(
                        measureMicros(() -> clock.sleepUntil(RunClock.toMicros(fault.atSeconds() + fault.seconds()))),
                        0);
            case DUPLICATE_TRUNK -> new Outcome(measureMicros(traffic.getTrunkFaults()::duplicateInstances), 0);
            case RESTART_TRUNK -> new Outcome(measureMicros(traffic.getTrunkFaults()::restartInstances), 0);
            case PAUSE_TRUNK ->
                new Outcome(measureMicros(() -> traffic.getTrunkFaults().pauseInstances(fault.seconds())), 0);
            case CUT_TRUNK ->
                new Outcome(measureMicros(() -> traffic.getTrunkFaults().cutInstances(fault.seconds())), 0);
            case KILL_TRUNK -> new Outcome(0, measureMicros(traffic.getTrunkFaults()::killInstances));
            case PAUSE_CONSUMERS -> consumerFaults.pauseConsumers(fault);
            case CONNECT_CONSUMERS -> consumerFaults.connectConsumers(fault);
            case STOP_CONSUMERS -> consumerFaults.stopConsumers(fault);
        };
    }

    private Outcome isolateNode(Fault fault, String nodeId) {
        LocalCluster local = cluster.getLocalCluster();
        try (var probe = new OfflineProbe(cluster.getClusterFile(), nodeId, traffic, clock)) {
            local.isolateNode(nodeId);
            Double offlineMs = probe.measureOfflineMillis(fault.seconds());
            local.healNode(nodeId);
            return new Outcome(
                    RunClock.toMicros(fault.seconds()),
                    measureMicros(() -> local.waitUntilReady(nodeId)),
                    offlineMs,
                    null);
        }
    }

    private Outcome slowLinks(Fault fault, List<String> nodeIds) {
        double mbitPerSecond = fault.getMbitPerSecond(scale);
        return disruptNodes(
                fault,
                nodeIds,
                (local, nodeId) -> local.setLinkSpeed(nodeId, mbitPerSecond, fault.toDelay()),
                (local, nodeId) -> local.setLinkSpeed(nodeId, Double.POSITIVE_INFINITY, Duration.ZERO));
    }

    private Outcome limitCpu(Fault fault, List<String> nodeIds) {
        LocalCluster local = cluster.getLocalCluster();
        long durationMicros = measureMicros(() -> {
            try (CpuLimit _ = local.limitCpu(nodeIds, fault.cpuFraction())) {
                clock.sleepFor(fault.seconds());
            }
        });
        return new Outcome(durationMicros, measureMicros(() -> nodeIds.forEach(local::waitUntilReady)));
    }

    private Outcome drainNode(Fault fault, String nodeId) {
        long drainMicros = measureMicros(() -> administration.drainNode(nodeId).join());
        listener.onStatus("Drained " + nodeId + " in " + drainMicros / 1_000 + " ms");
        clock.sleepFor(fault.seconds());
        return new Outcome(drainMicros, measureMicros(() -> {
            if (cluster.isLocal()) {
                cluster.getLocalCluster().restartNode(nodeId);
                cluster.getLocalCluster().waitUntilReady(nodeId);
            }
            administration.undrainNode(nodeId).join();
        }));
    }

    private Outcome removeNode(Fault fault, String nodeId, JsonNode status) {
        JsonNode member = status.path("nodes")
                .valueStream()
                .filter(node -> node.path("id").asString().equals(nodeId))
                .findFirst()
                .orElseThrow();
        Map<String, JsonNode> description = Stream.of("roles", "peer_address", "url", "failure_domain")
                .collect(Collectors.toMap(field -> field, member::path));
        return disruptNodes(
                fault,
                List.of(nodeId),
                (local, _) -> {
                    administration.removeNode(nodeId).join();
                    local.wipeNode(nodeId);
                },
                (local, _) -> {
                    administration.addNode(nodeId, description).join();
                    local.restartNode(nodeId);
                });
    }

    private Outcome disruptNodes(
            Fault fault,
            List<String> nodeIds,
            BiConsumer<LocalCluster, String> inject,
            BiConsumer<LocalCluster, String> repair) {
        LocalCluster local = cluster.getLocalCluster();
        long durationMicros = measureMicros(() -> {
            nodeIds.parallelStream().forEach(nodeId -> inject.accept(local, nodeId));
            clock.sleepFor(fault.seconds());
        });
        return new Outcome(durationMicros, measureMicros(() -> {
            nodeIds.forEach(nodeId -> repair.accept(local, nodeId));
            nodeIds.forEach(local::waitUntilReady);
        }));
    }

    private long measureMicros(Runnable task) {
        long startMicros = clock.getMicros();
        task.run();
        return clock.getMicros() - startMicros;
    }
}

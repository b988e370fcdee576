package io.callswitch.bench;

import io.callswitch.bench.cluster.ServerMetrics;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.consumers.ConsumerFleet;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.workload.Fault;
import io.callswitch.checker.Checker;
import io.callswitch.client.Administration;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.launcher.LocalCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Injects and repairs a workload's faults, one at a time, on the calling thread. */
final class FaultInjector {
    private static final double POLL_SECONDS = 0.05;
    private static final double CATCH_UP_TIMEOUT_SECONDS = 300;

    private final TargetCluster cluster;
    private final ConsumerFleet consumers;
    private final Checker checker;
    private final ServerMetrics metrics;
    private final RunClock clock;
    private final BenchListener listener;
    private final Administration administration;
    private final List<Injection> injections = new ArrayList<>();

    private record Injection(
            Fault.Type type,
            String target,
            long callCount,
            long startMicros,
            Timing timing,
            LongSummaryStatistics reconnects) {}

    private record Timing(long durationMicros, long recoveryMicros) {}

    FaultInjector(
            TargetCluster cluster,
            ConsumerFleet consumers,
            Checker checker,
            ServerMetrics metrics,
            RunClock clock,
            BenchListener listener) {
        this.cluster = cluster;
        this.consumers = consumers;
        this.checker = checker;
        this.metrics = metrics;
        this.clock = clock;
        this.listener = listener;
        administration = cluster.getClient().getAdministration();
    }

    void runFault(Fault fault) {
        for (String target : fault.target().equals(Fault.EACH_NODE) ? cluster.getNodeIds() : List.of(fault.target())) {
            clock.sleepFor(fault.afterSeconds());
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

    /** A fault's stall is the longest latency of the actions from just before it until the next fault. */
    List<BenchResult.FaultResult> collectResults(long endMicros) {
        List<BenchResult.FaultResult> results = new ArrayList<>();
        for (int index = 0; index < injections.size(); index++) {
            Injection injection = injections.get(index);
            int firstSecond = getFirstAffectedSecond(injection);
            int lastSecond = Math.max(
                    firstSecond + 1,
                    index + 1 < injections.size()
                            ? getFirstAffectedSecond(injections.get(index + 1)) - 1
                            : RunClock.toSecondIndex(endMicros));
            LongSummaryStatistics reconnects = injection.reconnects();
            results.add(new BenchResult.FaultResult(
                    injection.type().getName(),
                    injection.target(),
                    injection.callCount(),
                    injection.startMicros() / 1e6,
                    injection.timing().durationMicros() / 1e3,
                    injection.timing().recoveryMicros() / 1e3,
                    consumers.getLatency(firstSecond, lastSecond).max(),
                    consumers.getOtherCallsStalls(firstSecond, lastSecond).get(injection.target()),
                    reconnects.getCount(),
                    reconnects.getCount() == 0 ? 0 : (reconnects.getMax() - injection.startMicros()) / 1e3));
        }
        return results;
    }

    private static int getFirstAffectedSecond(Injection injection) {
        return Math.max(0, RunClock.toSecondIndex(injection.startMicros() - RunClock.MICROS_PER_SECOND / 2));
    }

    private void injectFault(Fault fault, String selector) {
        // A killed process loses the counts since its last scrape.
        metrics.scrapeNodes();
        JsonNode status = administration.getCluster().join();
        String target =
                selector.equals(Fault.FEED_LEADER) ? status.path("feed_leader").asString() : selector;
        List<String> nodeIds = target.equals(Fault.ALL_NODES) ? cluster.getNodeIds() : List.of(target);
        long callCount = status.path("nodes")
                .valueStream()
                .filter(node -> nodeIds.contains(node.path("id").asString()))
                .mapToLong(node -> node.path("call_count").asLong(0))
                .sum();
        listener.onStatus("Fault: " + fault.type().getName() + " " + target
                + (callCount == 0 ? "" : ", with " + callCount + " live calls"));
        long startMicros = clock.getMicros();
        Timing timing = switch (fault.type()) {
            case DRAIN -> drainNode(fault, target);
            case TERMINATE -> disruptNodes(fault, nodeIds, LocalCluster::terminateNode, LocalCluster::restartNode);
            case KILL -> disruptNodes(fault, nodeIds, LocalCluster::killNode, LocalCluster::restartNode);
            case WIPE -> disruptNodes(fault, nodeIds, LocalCluster::wipeNode, LocalCluster::restartNode);
            case ROLL_BACK -> disruptNodes(fault, nodeIds, LocalCluster::backUpNode, LocalCluster::restartFromBackup);
            case FAIL_WRITES -> disruptNodes(fault, nodeIds, LocalCluster::failWrites, LocalCluster::restartNode);
            case REMOVE -> removeNode(fault, target, status);
            case PAUSE -> disruptNodes(fault, nodeIds, LocalCluster::pauseNode, LocalCluster::resumeNode);
            case ISOLATE -> disruptNodes(fault, nodeIds, LocalCluster::isolateNode, LocalCluster::healNode);
            case PAUSE_CONSUMERS -> pauseConsumers(fault, consumers.listGroup(target));
        };
        listener.onStatus("Recovered: " + target + ", in " + timing.recoveryMicros() / 1_000 + " ms");
        injections.add(new Injection(
                fault.type(), target, callCount, startMicros, timing, consumers.summarizeReconnects(startMicros)));
    }

    private Timing drainNode(Fault fault, String nodeId) {
        long drainMicros = measureMicros(() -> administration.drainNode(nodeId).join());
        listener.onStatus("Drained " + nodeId + " in " + drainMicros / 1_000 + " ms");
        clock.sleepFor(fault.seconds());
        return new Timing(drainMicros, measureMicros(() -> {
            if (cluster.isLocal()) {
                cluster.getLocalCluster().restartNode(nodeId);
                cluster.getLocalCluster().waitUntilReady(nodeId);
            }
            administration.undrainNode(nodeId).join();
        }));
    }

    private Timing removeNode(Fault fault, String nodeId, JsonNode status) {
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

    private Timing disruptNodes(
            Fault fault,
            List<String> nodeIds,
            BiConsumer<LocalCluster, String> inject,
            BiConsumer<LocalCluster, String> repair) {
        LocalCluster local = cluster.getLocalCluster();
        long durationMicros = measureMicros(() -> {
            nodeIds.parallelStream().forEach(nodeId -> inject.accept(local, nodeId));
            clock.sleepFor(fault.seconds());
        });
        return new Timing(durationMicros, measureMicros(() -> {
            nodeIds.forEach(nodeId -> repair.accept(local, nodeId));
            nodeIds.forEach(local::waitUntilReady);
        }));
    }

    private Timing pauseConsumers(Fault fault, List<EventConsumer> group) {
        group.forEach(EventConsumer::pause);
        long durationMicros = measureMicros(() -> clock.sleepFor(fault.seconds()));
        group.forEach(EventConsumer::resume);
        return new Timing(durationMicros, measureMicros(() -> waitUntilCaughtUp(group)));
    }

    private void waitUntilCaughtUp(List<EventConsumer> group) {
        long deadlineMicros = clock.getMicros() + RunClock.toMicros(CATCH_UP_TIMEOUT_SECONDS);
        while (clock.getMicros() < deadlineMicros) {
            long headOffset = checker.getHeadOffset();
            clock.sleepFor(POLL_SECONDS);
            if (group.stream()
                    .allMatch(consumer -> consumer.getProcessedOffset() >= headOffset
                            || consumer.getCompletion().isDone())) {
                return;
            }
        }
    }

    private long measureMicros(Runnable task) {
        long startMicros = clock.getMicros();
        task.run();
        return clock.getMicros() - startMicros;
    }
}

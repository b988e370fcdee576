package io.callswitch.delivery.balance;

import io.callswitch.delivery.stream.StreamRegistry;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Closes the streams that this gateway cannot serve in time. A close adds a connection and a backlog to the cluster's work, so
 * it happens only if another gateway has the capacity. When all are short of it, every stream stays, and its backlog shrinks once the load
 * allows. Runs on the core thread.
 */
final class StreamShedder {
    private static final long EVACUATION_MICROS = 1_500_000;
    /** Longer than a gateway stays degraded after its last slow tick. */
    private static final long STEP_INTERVAL_MICROS = 700_000;
    /** A target's report is up to two steps old, so in one step it gains at most this part of its cost, or of this gateway's if that is higher. The saturated gateways share that. */
    private static final double MAX_TARGET_GAIN = 0.25;

    /** By then, the target's report includes the moved stream. */
    private static final long SEPARATION_INTERVAL_MICROS = 3_500_000;

    private static final Problem SHED =
            new Problem(ErrorCode.UNAVAILABLE, "This gateway cannot keep up with its streams. Connect to another one.");

    private final Environment environment;
    private final ClusterView cluster;
    private final StreamRegistry registry;
    private final List<StreamMover> movers;
    private final PeerLoads peerLoads;
    private final BooleanSupplier hasBetterGateways;
    private boolean stepScheduled;
    private int stepCount;
    /** This gateway's cost before the first step. */
    private long initialCost;

    private long nextSeparationMicros = Long.MIN_VALUE;
    private long shedCount;

    StreamShedder(
            Environment environment,
            ClusterView cluster,
            StreamRegistry registry,
            List<StreamMover> movers,
            PeerLoads peerLoads,
            BooleanSupplier hasBetterGateways) {
        this.environment = environment;
        this.cluster = cluster;
        this.registry = registry;
        this.movers = movers;
        this.peerLoads = peerLoads;
        this.hasBetterGateways = hasBetterGateways;
        environment
                .metrics()
                .registerCounter(
                        "delivery_shed_streams",
                        "Streams that were closed because this gateway's threads or link could not keep up.",
                        () -> shedCount);
    }

    /** Returns whether it moved any of {@code samples} because their sockets are full. */
    boolean shedForLink(List<StreamMover.Sample> samples) {
        return shedStreams(ShedPlanner.selectForLink(samples), Long.MAX_VALUE);
    }

    /**
     * Moves one late stream with a high rate to a gateway that has at least two fewer of those. Such streams share no rendering
     * once they lag, and together they may need more than a thread or the link.
     */
    void separateHighRateStreams(List<StreamMover.Sample> samples) {
        List<StreamMover.Sample> highRate = samples.stream()
                .filter(sample -> sample.hasHighRate() && !sample.stream().isClosed())
                .toList();
        List<String> targetIds = peerLoads.findTargetCosts(/* distant= */ false).keySet().stream()
                .filter(nodeId -> peerLoads.getHighRateStreamCount(nodeId) + 2 <= highRate.size())
                .toList();
        Scheduler core = environment.scheduler();
        if (targetIds.isEmpty() || core.getMonotonicMicros() < nextSeparationMicros) {
            return;
        }
        highRate.stream()
                .filter(sample -> sample.late() && sample.stream().getSink().isMovable(registry.getGatewayUrl()))
                .findFirst()
                .ifPresent(sample -> {
                    nextSeparationMicros = core.getMonotonicMicros() + SEPARATION_INTERVAL_MICROS;
                    shedCount++;
                    // Several gateways may choose at once, from the same reports.
                    sample.shedTo(
                            peerLoads.findUrl(targetIds.get(core.getRandom().nextInt(targetIds.size()))), SHED);
                });
    }

    /** A degraded gateway refuses streams only half of the time, so that a consumer with no alternative still gets its events. */
    void shedIfDegraded() {
        if (stepScheduled) {
            return;
        }
        if (cluster.getHealth(environment.nodeId()) != Health.DEGRADED) {
            stepCount = 0;
        } else if (cluster.isSlowInDelivery() || !hasBetterGateways.getAsBoolean() || peerLoads.areManySaturated()) {
            shedNextStreams();
            scheduleStep(STEP_INTERVAL_MICROS);
        } else {
            registry.setDegraded(true);
            movers.forEach(mover -> mover.requestEvacuation(StreamRegistry.DEGRADED));
            environment.scheduler().schedule(EVACUATION_MICROS, () -> registry.setDegraded(false));
            scheduleStep(2 * EVACUATION_MICROS);
        }
    }

    /** Fewer streams end a delay of delivery. Unlike an evacuation, this moves streams only to gateways that accept them. */
    private void shedNextStreams() {
        String localUrl = registry.getGatewayUrl();
        List<StreamMover.Sample> samples = StreamMover.listSamples(movers);
        initialCost = stepCount == 0 ? ShedPlanner.sumCosts(samples) : initialCost;
        List<StreamMover.Sample> movable = samples.stream()
                .filter(sample -> sample.stream().getSink().hasAlternative(localUrl))
                .toList();
        stepCount = shedStreams(ShedPlanner.selectForDelay(movable, stepCount), initialCost) ? stepCount + 1 : 0;
    }

    private void scheduleStep(long delayMicros) {
        stepScheduled = true;
        environment.scheduler().schedule(delayMicros, () -> {
            stepScheduled = false;
            shedIfDegraded();
        });
    }

    /** Sends each of {@code samples} to the target with the lowest cost, until all have their maximum gain for {@code localCost}. Returns whether it moved any. */
    private boolean shedStreams(List<StreamMover.Sample> samples, long localCost) {
        Map<String, Long> nearCosts = peerLoads.findTargetCosts(/* distant= */ false);
        Map<String, Long> reportedCosts =
                nearCosts.isEmpty() ? peerLoads.findTargetCosts(/* distant= */ true) : nearCosts;
        Map<String, Long> costs = new TreeMap<>(reportedCosts);
        String localUrl = registry.getGatewayUrl();
        double maxGain = MAX_TARGET_GAIN / (double) (1 + peerLoads.countSaturated());
        long previousCount = shedCount;
        for (StreamMover.Sample sample : samples) {
            if (!costs.isEmpty() && sample.stream().getSink().hasAlternative(localUrl)) {
                String targetId = Collections.min(costs.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
                long reportedCost = Objects.requireNonNull(reportedCosts.get(targetId));
                long gain = costs.merge(targetId, sample.cost(), Long::sum) - reportedCost;
                if ((double) gain > maxGain * (double) Math.max(reportedCost, localCost)) {
                    costs.remove(targetId);
                }
                shedCount++;
                sample.shedTo(peerLoads.findUrl(targetId), SHED);
            }
        }
        return shedCount > previousCount;
    }
}

package io.callswitch.controller.health;

import io.callswitch.controller.NodeActivity;
import io.callswitch.controller.proto.HealthProbe;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Health;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures this node's delay, exchanges it with its neighbors, and judges this node and each of them. A node is slow only in
 * comparison with its neighbors: when they are slow too, the cluster is overloaded, and moving work would only unbalance it.
 */
public final class HealthMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

    /** With this much queueing, a transfer of leadership takes longer than an election among the other voters. */
    private static final long UNRESPONSIVE_MICROS = 250_000;

    /** The time in which a degraded gateway's streams move, which may end its slowness. */
    private static final int STREAM_MOVE_TICKS = 4;

    /** A replica can lag its neighbors by this much while the feed's leader or its relay is replaced, or the rate rises. */
    private static final long FEED_LAG_ALLOWANCE_MICROS = 400_000;

    /** An event waits for its delivery only once, unlike for the other delays. */
    private static final long DELIVERY_LAG_ALLOWANCE_MICROS = 100_000;

    private final String nodeId;
    private final Scheduler scheduler;
    private final Storage storage;
    private final long tickMicros;
    private final Replication replication;
    private final LongSupplier maxRoundTripMicros;
    private final BiConsumer<String, HealthProbe> probeSender;
    private final Map<String, Neighbor> neighbors = new LinkedHashMap<>();
    private final HealthTracker tracker = new HealthTracker();
    private final StealTime stealTime;
    private final OffsetLag deliveryLag = new OffsetLag();
    private final OffsetLag feedLag = new OffsetLag();
    private final Utilization coreUtilization = new Utilization();
    private final Utilization deliveryUtilization = new Utilization();
    private Delays delays = new Delays(0, 0, 0, 0, 0);
    private String degradationCause = "";
    private boolean hadStreams;
    private boolean degradedByDelivery;
    private long peakDelayMicros;
    private long previousTickMicros;

    /** What each kind of peer or client waits for at this node. */
    private record Delays(long peerMicros, long diskMicros, long trunkMicros, long deliveryMicros, long feedMicros) {
        long getMaxMicros() {
            return Math.max(
                    getRequestMicros(),
                    Math.max(deliveryMicros - DELIVERY_LAG_ALLOWANCE_MICROS, feedMicros - FEED_LAG_ALLOWANCE_MICROS));
        }

        /** Delivery threads that are behind take the CPU time of the others, and so cause their delays too. */
        boolean areMostlyOfDelivery() {
            return 2 * (deliveryMicros - DELIVERY_LAG_ALLOWANCE_MICROS) >= getMaxMicros();
        }

        /** Returns whether streams have the longest delay. */
        boolean areMostlyOfStreams() {
            return getMaxMicros() > getRequestMicros();
        }

        /** Leaves out the feed's lag, which another node may cause, and which must not make that one look normal. */
        long getOwnMicros() {
            return Math.max(getRequestMicros(), deliveryMicros);
        }

        private long getRequestMicros() {
            return Math.max(Math.max(peerMicros, diskMicros), trunkMicros);
        }
    }

    public HealthMonitor(
            Environment environment,
            Storage storage,
            long tickMicros,
            Replication replication,
            LongSupplier maxRoundTripMicros,
            BiConsumer<String, HealthProbe> probeSender) {
        this.nodeId = environment.nodeId();
        this.scheduler = environment.scheduler();
        this.storage = storage;
        this.tickMicros = tickMicros;
        this.replication = replication;
        this.maxRoundTripMicros = maxRoundTripMicros;
        this.probeSender = probeSender;
        this.stealTime = new StealTime(scheduler::sampleStealFraction);
        this.previousTickMicros = scheduler.getMonotonicMicros();

        Metrics metrics = environment.metrics();
        metrics.register(
                Metrics.Type.GAUGE,
                "node_delay_seconds",
                "The latest delay by which the node's health is judged.",
                List.of("source"),
                samples -> {
                    samples.add(delays.peerMicros() / 1e6, "peers");
                    samples.add(delays.diskMicros() / 1e6, "disk");
                    samples.add(delays.trunkMicros() / 1e6, "trunks");
                    samples.add(delays.deliveryMicros() / 1e6, "delivery");
                    samples.add(delays.feedMicros() / 1e6, "feed");
                });
        metrics.registerGauge(
                "node_steal_ratio",
                "The recent part of the machine's demand for CPU time that its host withholds.",
                stealTime::getFraction);
        metrics.registerGauge(
                "node_slow",
                "1 if the node is or recently was much slower than its peers, so that its work has moved.",
                () -> getHealth() == Health.HEALTHY ? 0 : 1);
    }

    public void setTopology(Topology topology) {
        Set<String> neighborIds = Neighborhoods.findNeighborIds(topology, nodeId);
        neighbors.keySet().retainAll(neighborIds);
        neighborIds.forEach(id -> neighbors.computeIfAbsent(id, _ -> new Neighbor(scheduler.getMonotonicMicros())));
    }

    public Health getHealth() {
        return tracker.getHealth();
    }

    /** Returns whether this node is not healthy because of the delay of its delivery threads. */
    public boolean isSlowInDelivery() {
        return degradedByDelivery && getHealth() != Health.HEALTHY;
    }

    /** Returns whether this node is degraded, and moving its streams has not helped or would take too long. */
    public boolean isSlowWithoutStreams() {
        return tracker.isStillSlowAfter(
                hadStreams && delays.peerMicros() < UNRESPONSIVE_MICROS ? STREAM_MOVE_TICKS : 0);
    }

    /** Returns the recent fraction of time in which the core thread of this node or of a neighbor was busy, or 0 for another node. */
    public double getUtilization(String otherId) {
        Neighbor neighbor = neighbors.get(otherId);
        if (neighbor != null) {
            return neighbor.getLatestProbe().getUtilization();
        }
        return otherId.equals(nodeId) ? coreUtilization.getFraction() : 0;
    }

    /** Returns the round trip from this node or a neighbor to its most distant site, or 0 if that is unknown. */
    public long getMaxRoundTripMicros(String otherId) {
        Neighbor neighbor = neighbors.get(otherId);
        if (neighbor != null) {
            return neighbor.getLatestProbe().getMaxRoundTripMicros();
        }
        return otherId.equals(nodeId) ? maxRoundTripMicros.getAsLong() : 0;
    }

    /** Returns the degraded neighbors that answer this node too late to hand off their leaderships themselves. */
    public List<String> listUnresponsiveNeighbors() {
        return neighbors.entrySet().stream()
                .filter(entry -> entry.getValue().tracker.isStillSlowAfter(0)
                        && entry.getValue().getQueueingMicros(previousTickMicros, tickMicros) >= UNRESPONSIVE_MICROS)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether the neighbor {@code observerId} lists {@code subjectId} as unresponsive. */
    public boolean isReportedUnresponsive(String observerId, String subjectId) {
        Neighbor observer = neighbors.get(observerId);
        return observer != null
                && observer.getLatestProbe().getUnresponsiveIdsList().contains(subjectId);
    }

    public List<String> getWarnings() {
        return getHealth() == Health.HEALTHY
                ? List.of()
                : List.of("%s %s much slower than its peers, so they take its work: %s"
                        .formatted(nodeId, getHealth() == Health.DEGRADED ? "is" : "recently was", degradationCause));
    }

    public void handleProbe(String senderId, HealthProbe probe) {
        Neighbor neighbor = neighbors.get(senderId);
        if (neighbor != null) {
            neighbor.handleProbe(probe, scheduler.getMonotonicMicros());
        }
    }

    /** A node that is not {@code ready} is catching up, which is no reason to keep work from it afterwards. */
    public void onTick(NodeActivity activity, boolean ready, long nowMicros) {
        int tickCount = Math.clamp((nowMicros - previousTickMicros + tickMicros / 2) / tickMicros, 1, Short.MAX_VALUE);
        coreUtilization.addSample(scheduler.getBusyMicros(), nowMicros - previousTickMicros);
        deliveryUtilization.addSample(activity.getDeliveryBusyMicros(), nowMicros - previousTickMicros);
        previousTickMicros = nowMicros;
        neighbors.forEach((id, neighbor) -> {
            if (!replication.isReachable(id)) {
                neighbor.restartSession(nowMicros);
            }
        });

        delays = new Delays(
                getMinQueueingMicros(nowMicros),
                storage.getRecentSyncMicros(),
                activity.getTrunkDelayMicros(),
                deliveryLag.measureLagMicros(activity.getFeedOffset(), activity.getDeliveredOffset(), nowMicros),
                feedLag.measureLagMicros(
                        activity.getFeedOffset() == 0 ? 0 : getMinNeighborOffset(),
                        activity.getFeedOffset(),
                        nowMicros));
        stealTime.onTick();
        // A neighbor's report is a tick old, so only a decaying peak shows that it has shared a brief stall.
        peakDelayMicros = Math.max(delays.getOwnMicros(), peakDelayMicros * 9 / 10);
        hadStreams = getHealth() == Health.DEGRADED ? hadStreams : activity.getConsumerCount() > 0;
        judgeLocalNode(
                ready || getHealth() != Health.HEALTHY ? delays.getMaxMicros() : 0,
                Math.max(tickCount, getSampleWeight(delays.peerMicros())),
                nowMicros);
        for (Neighbor neighbor : neighbors.values()) {
            long queueingMicros = neighbor.isMeasured() ? neighbor.getQueueingMicros(nowMicros, tickMicros) : 0;
            neighbor.tracker.addSample(queueingMicros, peakDelayMicros, getSampleWeight(queueingMicros), nowMicros);
        }
        sendProbes(activity.getFeedOffset(), nowMicros);
    }

    /** A queue to a peer shows two ticks late, which a long one makes up for by counting twice. */
    private static int getSampleWeight(long queueingMicros) {
        return queueingMicros >= UNRESPONSIVE_MICROS ? 2 : 1;
    }

    private double getMaxUtilization() {
        return Math.max(coreUtilization.getFraction(), deliveryUtilization.getFraction());
    }

    /** The queueing that the round trips to all neighbors share is this node's own. */
    private long getMinQueueingMicros(long nowMicros) {
        long minMicros = Long.MAX_VALUE;
        for (Neighbor neighbor : neighbors.values()) {
            if (neighbor.isMeasured()) {
                minMicros = Math.min(minMicros, neighbor.getQueueingMicros(nowMicros, tickMicros));
            }
        }
        return minMicros == Long.MAX_VALUE ? 0 : minMicros;
    }

    /** Leaves out the feed's leader, whose probes wait in the same queue as its events. */
    private long getMinNeighborOffset() {
        String leaderId = replication.getLeaderId(Groups.FEED);
        return neighbors.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(leaderId))
                .mapToLong(entry -> entry.getValue().getLatestProbe().getFeedOffset())
                .filter(offset -> offset != 0)
                .min()
                .orElse(0);
    }

    private void judgeLocalNode(long delayMicros, int tickCount, long nowMicros) {
        Health previous = getHealth();
        List<HealthProbe> probes = neighbors.values().stream()
                .map(neighbor -> neighbor.isMeasured() ? neighbor.getLatestProbe() : Baselines.UNREACHABLE)
                .toList();
        boolean starved = stealTime.isStarved(probes);
        // Work that waits on a starved host is better off on any other, however busy that is. Streams move only for
        // their own delay.
        long baselineMicros = starved && (delays.areMostlyOfStreams() || !hadStreams)
                ? 0
                : Baselines.estimateDelayMicros(getMaxUtilization(), delays.areMostlyOfStreams(), probes);
        if (starved) {
            tracker.onHostStarved(nowMicros);
        }
        tracker.addSample(delayMicros, baselineMicros, tickCount, nowMicros);
        if (tracker.isStillSlowAfter(0)) {
            // The other delays of a saturated machine vary, and must not turn a lasting backlog into an evacuation.
            degradedByDelivery = delays.areMostlyOfDelivery() || (degradedByDelivery && previous == Health.DEGRADED);
        }
        if (previous == Health.HEALTHY && getHealth() == Health.DEGRADED) {
            degradationCause =
                    "the delay was %d ms for peers, %d ms for its disk, %d ms for trunks, %d ms for delivery and %d ms for the feed, against %d ms elsewhere"
                            .formatted(
                                    delays.peerMicros() / 1000,
                                    delays.diskMicros() / 1000,
                                    delays.trunkMicros() / 1000,
                                    delays.deliveryMicros() / 1000,
                                    delays.feedMicros() / 1000,
                                    baselineMicros / 1000);
            if (starved) {
                degradationCause +=
                        ", and its host withheld %.0f%% of its CPU time".formatted(100 * stealTime.getFraction());
            }
            LOGGER.warn(
                    "{} is degraded at {}% utilization: {}",
                    nodeId, Math.round(100 * getMaxUtilization()), degradationCause);
        } else if (previous != Health.HEALTHY && getHealth() == Health.HEALTHY) {
            LOGGER.info("{} is healthy again", nodeId);
        }
    }

    private void sendProbes(long feedOffset, long nowMicros) {
        HealthProbe probe = HealthProbe.newBuilder()
                .setSentMicros(nowMicros)
                .setPeakDelayMicros(peakDelayMicros)
                .setStealFraction((float) stealTime.getFraction())
                .setUtilization((float) coreUtilization.getFraction())
                .setMaxUtilization((float) getMaxUtilization())
                .setAvoidsWork(getHealth() != Health.HEALTHY)
                .setFeedOffset(feedOffset)
                .setMaxRoundTripMicros(maxRoundTripMicros.getAsLong())
                .addAllUnresponsiveIds(listUnresponsiveNeighbors())
                .build();
        neighbors.forEach((id, neighbor) -> {
            if (replication.isReachable(id)) {
                probeSender.accept(id, neighbor.addEcho(probe));
            }
        });
    }
}

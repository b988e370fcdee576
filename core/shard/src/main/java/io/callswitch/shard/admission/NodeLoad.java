package io.callswitch.shard.admission;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.tenant.NodeLeases;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;

/**
 * What a node's core thread measures for the admission of all of its loops, which may read it from any thread. It also has the metrics of
 * admission.
 */
public final class NodeLoad {
    /** Below this, with every loop on the core thread, a delay is more likely that of a disk, a link or a host's other tenants. */
    private static final double IDLE_UTILIZATION = 0.5;

    private static final double IDLE_TARGET_FACTOR = 3;
    private static final double SATURATED_UTILIZATION = 0.85;
    /** Rounds get this long only while the threads would be nearly full with shorter ones. */
    private static final int SATURATED_ROUND_FACTOR = 4;

    /** A commit waits for a round of its owner and one of a follower, so this multiple of a round's added length is no queueing. */
    private static final double ROUND_ALLOWANCE = 1.7;

    // coldTargetFactor decays with both the events and the time since the first one, because a restart serves a backlog
    // at full speed.
    private static final double COLD_EVENT_COUNT = 25_000;
    private static final double COLD_MICROS = 2_500_000;

    /** An event's delay on its way to a gateway includes its owner's, so its target is a multiple of that one's. */
    private static final double DOWNSTREAM_TARGET = 3;

    private final Scheduler scheduler;
    private final Replication replication;
    private final ClusterView cluster;
    private final long targetMicros;
    private final int coldTargetFactor;
    private final DownstreamDelay downstream;
    private final NodeLeases leases;
    private final EntryThrottle throttle = new EntryThrottle();
    private final List<LoopAdmission> loops = new CopyOnWriteArrayList<>();
    private long sampleMicros;
    private long busyMicros;
    private final LongAdder eventCount = new LongAdder();
    private double utilization;
    private volatile long trafficMicros;
    private volatile boolean idle;
    private volatile boolean saturated;
    private volatile long roundAllowanceMicros;
    private volatile long quorumRoundTripMicros;
    private volatile long maxRoundTripMicros;

    public NodeLoad(Environment environment, Replication replication, ClusterView cluster, ShardSettings settings) {
        this.scheduler = environment.scheduler();
        this.replication = replication;
        this.cluster = cluster;
        targetMicros = Math.max(1, settings.overload().targetDelayMicros());
        coldTargetFactor = settings.overload().coldTargetFactor();
        downstream = new DownstreamDelay(environment, replication, cluster);
        Network network = environment.network();
        leases = new NodeLeases(
                environment,
                replication,
                cluster,
                (nodeId, message) -> network.send(nodeId, DownstreamDelay.CHANNEL, message));
        network.registerReceiver(DownstreamDelay.CHANNEL, (senderId, message) -> {
            downstream.handleReport(senderId, message);
            leases.handleMessage(senderId, message);
        });
        sampleMicros = scheduler.getMonotonicMicros();
        Metrics metrics = environment.metrics();
        metrics.registerCounter(
                "call_requests_shed",
                "Requests that were refused because of overload.",
                () -> countCallRefusals()
                        + loops.stream()
                                .mapToLong(LoopAdmission::getActionRefusalCount)
                                .sum());
        metrics.registerCounter(
                "new_calls_shed", "New calls that were refused because of overload.", this::countCallRefusals);
        metrics.register(
                Metrics.Type.COUNTER,
                "tenant_new_calls_shed",
                "A tenant's new calls that entered at this node, and were refused for overload or for a limit of the tenant.",
                List.of("tenant"),
                samples -> cluster.getTenants()
                        .keySet()
                        .forEach(tenant ->
                                samples.add((double) throttle.getRefusalCount(tenant), Tenants.formatId(tenant))));
        metrics.registerGauge(
                "queueing_delay_seconds",
                "How much longer than necessary this node's commits take, or its events take to be delivered.",
                () -> loops.stream()
                                .mapToLong(LoopAdmission::getDelayMicros)
                                .reduce(downstream.getLocalDelayMicros(), Math::max)
                        / 1e6);
    }

    public DownstreamDelay getDownstream() {
        return downstream;
    }

    public NodeLeases getLeases() {
        return leases;
    }

    public EntryThrottle getThrottle() {
        return throttle;
    }

    /** A switch node calls this once a tick. */
    public void takeSample() {
        long nowMicros = scheduler.getMonotonicMicros();
        long previousBusyMicros = busyMicros;
        busyMicros = scheduler.getBusyMicros();
        double sample = (double) (busyMicros - previousBusyMicros) / Math.max(1, nowMicros - sampleMicros);
        utilization += (sample - utilization) / 4;
        idle = utilization < IDLE_UTILIZATION && scheduler.getChildThreadCount() == 0;
        saturated = utilization >= SATURATED_UTILIZATION
                || (scheduler.getChildThreadCount() > 0
                        && scheduler.getRoundIntervalMicros() / SATURATED_ROUND_FACTOR
                                >= Math.max(1, scheduler.getMinRoundIntervalMicros()));
        roundAllowanceMicros =
                (long) (ROUND_ALLOWANCE * (scheduler.getRoundIntervalMicros() - scheduler.getMinRoundIntervalMicros()));
        long previousTrafficMicros = trafficMicros;
        trafficMicros = previousTrafficMicros + (eventCount.sum() > 0 ? nowMicros - sampleMicros : 0);
        sampleMicros = nowMicros;

        Sites sites = cluster.getSites();
        var roundTrips = new LongSummaryStatistics();
        for (ClusterNode node : cluster.getNodes()) {
            String nodeId = node.getId();
            if (node.getRolesList().contains(Role.SWITCH)
                    && !sites.getSite(nodeId).equals(sites.getLocalSite())
                    && replication.isReachable(nodeId)) {
                roundTrips.accept(sites.isDistant(nodeId) ? sites.getRoundTripMicros(nodeId) : 0);
            }
        }
        // A shard has one voter in each site, so a commit waits for the nearest other site.
        quorumRoundTripMicros = roundTrips.getCount() == 0 ? 0 : roundTrips.getMin();
        maxRoundTripMicros = Math.max(0, roundTrips.getMax());
    }

    void addLoop(LoopAdmission loop) {
        loops.add(loop);
    }

    LoopAdmission.Baselines sumBaselines() {
        return loops.stream()
                .map(LoopAdmission::getBaselines)
                .reduce(LoopAdmission.Baselines::add)
                .orElseThrow();
    }

    void countEvents(int count) {
        eventCount.add(count);
    }

    /** Returns {@code overload_delay}, or more while the process is cold. */
    private double getTargetMicros() {
        double age = Math.min(eventCount.sum() / COLD_EVENT_COUNT, trafficMicros / COLD_MICROS);
        return targetMicros * (1 + coldTargetFactor * StrictMath.exp(-age));
    }

    /** Returns the target for this node's own commits. */
    double getOwnTargetMicros() {
        return getTargetMicros() * (idle ? IDLE_TARGET_FACTOR : 1);
    }

    /** Returns a loop's queueing delay as a multiple of its target. */
    double getRelativeOwnDelay(long delayMicros) {
        return Math.max(0, delayMicros - roundAllowanceMicros) / getOwnTargetMicros();
    }

    long getRoundAllowanceMicros() {
        return roundAllowanceMicros;
    }

    boolean isIdle() {
        return idle;
    }

    boolean lacksCpus() {
        return scheduler.lacksCpus();
    }

    boolean isSaturated() {
        return saturated;
    }

    long getQuorumRoundTripMicros() {
        return quorumRoundTripMicros;
    }

    /** Returns the delay of the feed and the gateways together, as a multiple of its target. */
    double getRelativeDownstreamDelay() {
        return toRelativeDelay(downstream.getClusterReport().delayMicros());
    }

    double getRelativeFeedDelay() {
        return toRelativeDelay(downstream.getClusterReport().feedDelayMicros());
    }

    /** The loss of a site lengthens an event's path by up to one round trip. */
    private double toRelativeDelay(long downstreamMicros) {
        return Math.max(0, downstreamMicros - maxRoundTripMicros - roundAllowanceMicros)
                / (DOWNSTREAM_TARGET * getTargetMicros());
    }

    private long countCallRefusals() {
        return throttle.getRefusalCount()
                + loops.stream().mapToLong(LoopAdmission::getCallRefusalCount).sum();
    }
}

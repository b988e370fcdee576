package io.callswitch.controller;

import io.callswitch.controller.LeadershipPolicy.Symptoms;
import io.callswitch.controller.health.HealthMonitor;
import io.callswitch.controller.proto.Availability;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives this node's availability, announces it, and moves the node's groups as that and the placement require. */
final class LocalAvailability {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalAvailability.class);
    private static final long HANDOFF_INTERVAL_MICROS = 10_000;

    /** How often a healthy node that has nothing to move visits all its groups. */
    private static final int IDLE_SCAN_INTERVAL_TICKS = 5;

    /** After this time with no handoff, or since SIGTERM, a node stops serving and hands off all its groups at once. */
    private static final long HANDOFF_TIMEOUT_MICROS = 1_500_000;

    /** By then the other sequencers have noticed their own cut links, if a fault affects them too. */
    private static final long RELAY_TIMEOUT_MICROS = 2_000_000;

    /** A leader that the feed itself overloads is degraded sooner than this. */
    private static final long FEED_TRIAL_MICROS = 4_000_000;

    /** A fifth of the gateways may be without streams for their health, or this many, so that a small cluster survives consecutive faults. */
    private static final int MIN_EVACUATION_LIMIT = 3;

    private final Environment environment;
    private final Replication replication;
    private final PeerAvailability peers;
    private final HealthMonitor health;
    private final TokenRegistry tokens;
    private final long tickMicros;
    private final Runnable changeListener;
    private final GroupReconciler reconciler;
    private final LeadershipMover mover;
    private Topology topology = Topology.getDefaultInstance();
    private Availability availability = Availability.getDefaultInstance();

    /** All gateways, if this node is one. */
    private List<String> gatewayIds = List.of();

    /** All switch nodes, if this node is a sequencer. */
    private List<String> publisherIds = List.of();

    private boolean drained;
    private boolean diskLow;
    private boolean warmingUp;
    private boolean stopping;
    private boolean handingOff;
    private boolean refusingStreams;
    private boolean otherGatewaysSaturated;
    private long nextGroupScanMicros = Long.MIN_VALUE;
    private long relayStartMicros;
    private long feedLeadershipStartMicros;
    private boolean ledFeedAtFullSpeed;

    LocalAvailability(
            Environment environment,
            Replication replication,
            PeerAvailability peers,
            HealthMonitor health,
            SiteMonitor sites,
            TokenRegistry tokens,
            ControllerSettings settings,
            Runnable changeListener) {
        this.environment = environment;
        this.replication = replication;
        this.peers = peers;
        this.health = health;
        this.tokens = tokens;
        this.tickMicros = settings.tickMicros();
        this.changeListener = changeListener;
        this.reconciler = new GroupReconciler(environment.nodeId(), replication, settings);
        this.mover = new LeadershipMover(environment.nodeId(), replication, peers, health, sites::isUnstable, settings);
        replication.addLeaderListener(groupId -> {
            ReplicatedLog feedLog = groupId == Groups.FEED ? replication.getLog(groupId) : null;
            if (feedLog != null && feedLog.isLeader() && feedLog.getMembers().size() > 1) {
                LOGGER.info("{} now leads the feed", environment.nodeId());
            }
        });
        Metrics metrics = environment.metrics();
        metrics.registerGauge(
                "node_online",
                "1 if the node reaches a majority of the switch nodes.",
                () -> availability.getOnline() ? 1 : 0);
        metrics.registerGauge(
                "node_draining", "1 if the node is drained or stopping.", () -> availability.getDraining() ? 1 : 0);
        metrics.registerGauge(
                "node_ready", "1 if every replica of the node has caught up.", () -> availability.getReady() ? 1 : 0);
    }

    Availability getAvailability() {
        return availability;
    }

    boolean isHandingOff() {
        return handingOff;
    }

    boolean isRefusingStreams() {
        return refusingStreams;
    }

    boolean hasTransferableLeadership() {
        return mover.hasTransferableLeadership();
    }

    Map<Integer, String> listRecentHandoffs() {
        return mover.listRecentHandoffs(environment.scheduler().getMonotonicMicros());
    }

    /** While {@code diskLow}, the node counts as degraded, which moves its shards to other voters. */
    void setDiskLow(boolean diskLow) {
        this.diskLow = diskLow;
    }

    void setOtherGatewaysSaturated(boolean saturated) {
        otherGatewaysSaturated = saturated;
    }

    void setWarmingUp(boolean warmingUp) {
        this.warmingUp = warmingUp;
    }

    void startStopping() {
        stopping = true;
        updateAvailability();
    }

    void setTopology(Topology newTopology) {
        topology = newTopology;
        String nodeId = environment.nodeId();
        drained = topology.getMembersCount() > 0 && Topologies.isDrained(topology, nodeId);
        List<String> allGatewayIds = Topologies.listIds(topology, Role.GATEWAY);
        gatewayIds = allGatewayIds.contains(nodeId) ? allGatewayIds : List.of();
        publisherIds = Topologies.listIds(topology, Role.SEQUENCER).contains(nodeId)
                ? Topologies.listIds(topology, Role.SWITCH)
                : List.of();
        health.setTopology(topology);
        reconciler.setTopology(topology);
        mover.setTopology(topology);
        nextGroupScanMicros = Long.MIN_VALUE;
        updateAvailability();
    }

    void updateAvailability() {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        Availability previous = availability;
        boolean skipsGroupScan = nowMicros < nextGroupScanMicros;
        availability = Availability.newBuilder()
                .setDraining(stopping || drained)
                .setDegraded(health.getHealth() == Health.DEGRADED || diskLow)
                .setRecovering(health.getHealth() == Health.RECOVERING)
                .setWarmingUp(warmingUp)
                .setLinkedSwitchCount(checkPublisherLinks(nowMicros))
                .setOnline(SwitchMajority.isOnline(topology, replication::isReachable))
                .setReady(skipsGroupScan
                        || (topology.getMembersCount() > 0
                                && tokens.isLoaded()
                                && replication.isReady(this::isLearnerOfLeaderlessController)
                                && reconciler.hasPlacedReplicas()))
                .build();
        if (availability.getDraining() && !previous.getDraining() && !handingOff) {
            handingOff = true;
            scheduleHandoff(nowMicros + HANDOFF_TIMEOUT_MICROS, countLedGroups());
        }
        boolean avoidsWork = availability.getDraining() || health.getHealth() != Health.HEALTHY;
        boolean refusedStreams = refusingStreams;
        refusingStreams = availability.getDraining() || (avoidsWork && hasBetterGateways() && !otherGatewaysSaturated);
        peers.announceAvailability(availability, gatewayIds, nowMicros);
        replication.setAvoidLeadership(avoidsWork || diskLow || mover.isVotingOnly());
        if (!availability.equals(previous) || refusingStreams != refusedStreams) {
            changeListener.run();
        }
        updateFeedTrial(nowMicros);
        mover.replaceUnresponsiveLeaders();
        boolean normal =
                !avoidsWork && availability.getOnline() && availability.getReady() && relayStartMicros == nowMicros;
        if (!skipsGroupScan || !normal || mover.isVotingOnly()) {
            boolean moving = reconciler.moveMembers();
            moving |= transferLeaderships(nowMicros);
            nextGroupScanMicros = nowMicros + (moving || !normal ? 0 : IDLE_SCAN_INTERVAL_TICKS * tickMicros);
        }
    }

    /** Calls and streams need no controller, and a learner has no part in its return. */
    private boolean isLearnerOfLeaderlessController(ReplicatedLog log) {
        return log.getGroupId() == Groups.CONTROLLER
                && log.isIsolated()
                && availability.getOnline()
                && log.getMembers().stream()
                        .noneMatch(member -> member.voter() && member.nodeId().equals(environment.nodeId()));
    }

    private void updateFeedTrial(long nowMicros) {
        if (!environment.nodeId().equals(replication.getLeaderId(Groups.FEED))) {
            feedLeadershipStartMicros = nowMicros;
            ledFeedAtFullSpeed = false;
        } else if (health.getHealth() != Health.DEGRADED) {
            ledFeedAtFullSpeed = nowMicros - feedLeadershipStartMicros >= FEED_TRIAL_MICROS;
        }
    }

    /** Updates {@code relayStartMicros}, and returns the number of switch nodes that this node reaches directly. */
    private int checkPublisherLinks(long nowMicros) {
        int linkedCount = 0;
        boolean usesRelays = false;
        for (String publisherId : publisherIds) {
            boolean relayed = environment.network().isRelayed(publisherId);
            usesRelays |= relayed;
            linkedCount += !relayed && replication.isReachable(publisherId) ? 1 : 0;
        }
        relayStartMicros = usesRelays ? relayStartMicros : nowMicros;
        return linkedCount;
    }

    /** Returns whether at least half of the gateways are serving and healthier than this one, and few have shed their streams. */
    private boolean hasBetterGateways() {
        long betterCount = gatewayIds.stream()
                .filter(id -> !id.equals(environment.nodeId())
                        && replication.isReachable(id)
                        && peers.canPeerServe(id, Groups.FEED)
                        && peers.getAvailability(id).getReady()
                        && peers.getHealth(id).compareTo(health.getHealth()) < 0)
                .count();
        long unhealthyCount = gatewayIds.stream()
                .filter(id -> !id.equals(environment.nodeId()) && peers.getHealth(id) != Health.HEALTHY)
                .count();
        return unhealthyCount < Math.max(MIN_EVACUATION_LIMIT, gatewayIds.size() / 5)
                && betterCount > 0
                && 2 * betterCount >= gatewayIds.size();
    }

    private boolean transferLeaderships(long nowMicros) {
        var symptoms = new Symptoms(
                health.isSlowWithoutStreams(),
                ledFeedAtFullSpeed,
                nowMicros - relayStartMicros >= RELAY_TIMEOUT_MICROS);
        return mover.transferLeaderships(symptoms, handingOff && availability.getOnline(), nowMicros);
    }

    private long countLedGroups() {
        return replication.getLogs().stream().filter(ReplicatedLog::isLeader).count();
    }

    private void scheduleHandoff(long deadlineMicros, long minLedCount) {
        environment.scheduler().schedule(HANDOFF_INTERVAL_MICROS, () -> {
            long nowMicros = environment.scheduler().getMonotonicMicros();
            handingOff = availability.getDraining() && nowMicros < deadlineMicros && hasTransferableLeadership();
            if (handingOff) {
                long ledCount = countLedGroups();
                boolean extended = ledCount < minLedCount && !stopping;
                scheduleHandoff(
                        extended ? nowMicros + HANDOFF_TIMEOUT_MICROS : deadlineMicros,
                        Math.min(ledCount, minLedCount));
            } else {
                changeListener.run();
            }
            transferLeaderships(nowMicros);
        });
    }
}

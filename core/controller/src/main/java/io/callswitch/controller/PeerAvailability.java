package io.callswitch.controller;

import io.callswitch.controller.proto.Availability;
import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Health;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Exchanges availability with the other voters of this node's groups and between gateways, for handoffs. */
final class PeerAvailability {
    private static final int EXPIRY_INTERVAL_COUNT = 3;
    private static final long MAX_HANDOFF_MICROS = 1_000_000;
    private static final double RETURN_DOUBLING_MICROS = 1_000_000;

    private final Environment environment;
    private final Replication replication;
    private final ControllerSettings settings;
    private final Map<String, Observation> observations = new HashMap<>();
    private Availability announced = Availability.getDefaultInstance();
    private long nextAnnouncementMicros = Long.MIN_VALUE;

    PeerAvailability(Environment environment, Replication replication, ControllerSettings settings) {
        this.environment = environment;
        this.replication = replication;
        this.settings = settings;
    }

    static boolean canServe(Availability availability, int groupId) {
        return !availability.getDraining() && (availability.getOnline() || groupId == Groups.FEED);
    }

    static Health toHealth(Availability availability) {
        if (availability.getDegraded()) {
            return Health.DEGRADED;
        }
        return availability.getRecovering() ? Health.RECOVERING : Health.HEALTHY;
    }

    void announceAvailability(Availability availability, List<String> gatewayIds, long nowMicros) {
        if (availability.equals(announced) && nowMicros < nextAnnouncementMicros) {
            return;
        }
        announced = availability;
        nextAnnouncementMicros = nowMicros + settings.availabilityIntervalMicros();
        observations
                .values()
                .removeIf(observation -> nowMicros - observation.lastMicros
                        > EXPIRY_INTERVAL_COUNT * settings.availabilityIntervalMicros());
        Set<String> peerIds = new LinkedHashSet<>(gatewayIds);
        peerIds.addAll(replication.getPeerVoterIds());
        peerIds.remove(environment.nodeId());
        ControllerMessage message =
                ControllerMessage.newBuilder().setAvailability(availability).build();
        peerIds.forEach(nodeId -> environment.network().send(nodeId, Controller.CHANNEL, message));
    }

    void onAvailability(String nodeId, Availability availability) {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        Observation previous = observations.get(nodeId);
        long firstMicros =
                previous != null && previous.isContinuedBy(availability, nowMicros) ? previous.firstMicros : nowMicros;
        long readyMicros = previous == null || previous.availability.getReady() ? nowMicros : previous.readyMicros;
        observations.put(nodeId, new Observation(availability, firstMicros, nowMicros, readyMicros));
    }

    boolean hasWarmPeer() {
        return observations.values().stream().anyMatch(observation -> !observation.availability.getWarmingUp());
    }

    void forgetPeer(String nodeId) {
        observations.remove(nodeId);
    }

    /** Returns whether {@code nodeId} is this node, or has recently announced its availability. */
    boolean isKnown(String nodeId) {
        return nodeId.equals(environment.nodeId()) || observations.containsKey(nodeId);
    }

    /** Returns the last announcement of a peer or of this node. An unknown node is neither online nor ready. */
    Availability getAvailability(String nodeId) {
        Observation observation = observations.get(nodeId);
        if (observation != null) {
            return observation.availability;
        }
        return nodeId.equals(environment.nodeId()) ? announced : Availability.getDefaultInstance();
    }

    Health getHealth(String nodeId) {
        return toHealth(getAvailability(nodeId));
    }

    /** Returns whether the node would serve the group if it led it. */
    boolean canPeerServe(String nodeId, int groupId) {
        return isKnown(nodeId) && canServe(getAvailability(nodeId), groupId);
    }

    /**
     * Returns how many shards the peer may lead by taking them from healthy nodes, or 0 if it may take no leadership. The limit doubles
     * at intervals, so that a restarted process compiles its code under a small part of its load.
     */
    int getReturnLimit(String nodeId) {
        Observation observation = observations.get(nodeId);
        if (observation == null || observation.availability.getWarmingUp()) {
            return 0;
        }
        long stableMicros =
                environment.scheduler().getMonotonicMicros() - observation.firstMicros - settings.balanceDelayMicros();
        return stableMicros < 0 ? 0 : (int) Math.pow(2, 1 + stableMicros / RETURN_DOUBLING_MICROS);
    }

    /** The node has had {@code availability} since {@code firstMicros}. If it is not ready, {@code readyMicros} is when that began. */
    private record Observation(Availability availability, long firstMicros, long lastMicros, long readyMicros) {
        /** A node is briefly not ready in each handoff to it, which must not delay the next one. */
        boolean isContinuedBy(Availability next, long nowMicros) {
            return next.equals(
                            availability.toBuilder().setReady(next.getReady()).build())
                    && (availability.getReady() || nowMicros - readyMicros <= MAX_HANDOFF_MICROS);
        }
    }
}

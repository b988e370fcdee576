package io.callswitch.controller;

import io.callswitch.controller.proto.Availability;
import io.callswitch.controller.proto.CommitSpeed;
import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.protocol.Groups;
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

    static boolean isSlowLeader(Availability availability) {
        return availability.getCommitSpeed() == CommitSpeed.SLOW
                || availability.getCommitSpeed() == CommitSpeed.RECENTLY_SLOW;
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
        ControllerMessage message =
                ControllerMessage.newBuilder().setAvailability(availability).build();
        peerIds.forEach(nodeId -> environment.network().send(nodeId, Controller.CHANNEL, message));
    }

    void onAvailability(String nodeId, Availability availability) {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        Observation previous = observations.get(nodeId);
        long firstMicros = previous != null
                        && previous.availability.toBuilder()
                                .setCommitSpeed(availability.getCommitSpeed())
                                .build()
                                .equals(availability)
                ? previous.firstMicros
                : nowMicros;
        observations.put(nodeId, new Observation(availability, firstMicros, nowMicros));
    }

    void forgetPeer(String nodeId) {
        observations.remove(nodeId);
    }

    /** Returns whether the peer would serve the group if it led it. */
    boolean canPeerServe(String nodeId, int groupId) {
        Observation observation = observations.get(nodeId);
        return observation != null && canServe(observation.availability, groupId);
    }

    /** Returns whether the peer has been ready for long enough to take leaderships from a healthy node. */
    boolean isPeerStable(String nodeId) {
        Observation observation = observations.get(nodeId);
        return observation != null
                && observation.availability.getReady()
                && !observation.availability.getSlowDisk()
                && (canPeerPublish(nodeId) || announced.getFeedUnreachable())
                && observation.lastMicros - observation.firstMicros >= settings.balanceDelayMicros();
    }

    /** Returns whether the peer can take the feed from a node whose commits are slow. */
    boolean isPeerFast(String nodeId) {
        Observation observation = observations.get(nodeId);
        return observation != null
                && observation.availability.getCommitSpeed() == CommitSpeed.FAST
                && isPeerStable(nodeId);
    }

    /** Returns whether the peer reaches a leader of the feed. */
    boolean canPeerPublish(String nodeId) {
        Observation observation = observations.get(nodeId);
        return observation != null && !observation.availability.getFeedUnreachable();
    }

    private record Observation(Availability availability, long firstMicros, long lastMicros) {}
}

package io.callswitch.controller;

import io.callswitch.controller.proto.Availability;
import io.callswitch.controller.proto.CommitSpeed;
import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicatedLog.MemberStatus;
import io.callswitch.replication.Replication;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves the members and the leadership of each group that this node leads toward the group's placement. */
final class GroupReconciler {
    /** Returns leaderships gradually, so that a restarted node compiles its hot paths under a fraction of its load. */
    private static final int MAX_BALANCING_TRANSFERS_PER_TICK = 2;
    /** A new owner decodes every call and resends its directives, which delays its other shards. */
    private static final int MAX_CONCURRENT_HANDOFFS = 2;

    /** By then the peers have also noticed a failure of the feed's leader, which no handoff would remedy. */
    private static final long FEED_UNREACHABLE_TIMEOUT_MICROS = 1_000_000;

    private final String nodeId;
    private final Replication replication;
    private final PeerAvailability peers;
    private final ControllerSettings settings;
    private final Map<Integer, Goal> goals = new HashMap<>();
    private boolean replicasComplete;
    private long feedReachedMicros;

    GroupReconciler(String nodeId, Replication replication, PeerAvailability peers, ControllerSettings settings) {
        this.nodeId = nodeId;
        this.replication = replication;
        this.peers = peers;
        this.settings = settings;
    }

    void setTopology(Topology topology) {
        for (GroupPlacement placement : topology.getPlacementsList()) {
            goals.put(
                    placement.getGroupId(),
                    new Goal(List.copyOf(placement.getVoterIdsList()), Topologies.getLearnerIds(topology, placement)));
        }
    }

    /**
     * Returns whether members or leaderships are moving to their placement. While {@code handingOff},
     * the node still serves its shards, so they can move a few at a time.
     */
    boolean reconcileGroups(Availability availability, boolean handingOff, long nowMicros) {
        if (!availability.getFeedUnreachable()) {
            feedReachedMicros = nowMicros;
        }
        boolean cutOffFromFeed = nowMicros - feedReachedMicros >= FEED_UNREACHABLE_TIMEOUT_MICROS;
        ReplicatedLog controllerLog = replication.getLog(Groups.CONTROLLER);
        boolean placementCurrent = controllerLog != null && controllerLog.isCaughtUp();
        int moveCount = 0;
        int transferCount = 0;
        int remainingHandoffs = handingOff && availability.getOnline() ? MAX_CONCURRENT_HANDOFFS : Integer.MAX_VALUE;
        for (ReplicatedLog log : List.copyOf(replication.getLogs())) {
            Goal goal = log.isLeader() ? goals.get(log.getGroupId()) : null;
            if (goal == null) {
                continue;
            }
            boolean mayMove = moveCount < settings.maxConcurrentMoves() || !Groups.isShard(log.getGroupId());
            if ((placementCurrent || log.getGroupId() == Groups.CONTROLLER) && mayMove && moveMembers(log, goal)) {
                moveCount++;
            }
            if (cutOffFromFeed && Groups.isShard(log.getGroupId())) {
                findSuccessors(log, goal).stream()
                        .filter(peers::canPeerPublish)
                        .filter(peers::isPeerStable)
                        .forEach(log::transferLeadership);
            }
            if (!PeerAvailability.canServe(availability, log.getGroupId())) {
                List<String> successorIds = remainingHandoffs > 0 ? findSuccessors(log, goal) : List.of();
                remainingHandoffs -= successorIds.isEmpty() ? 0 : 1;
                // The log takes the first target that has not recently failed, and ignores the others.
                successorIds.forEach(log::transferLeadership);
            } else if (availability.getSlowDisk()) {
                findSuccessors(log, goal).stream().filter(peers::isPeerStable).forEach(log::transferLeadership);
            } else if (transferCount < MAX_BALANCING_TRANSFERS_PER_TICK
                    && transferLeadership(log, findPreferredLeader(log, goal, availability))) {
                transferCount++;
            }
        }
        return moveCount + transferCount > 0;
    }

    /**
     * Returns whether this node has held every replica that is placed on it, at any time since it started. Replicas
     * that move to a running node later do not make it unready.
     */
    boolean hasPlacedReplicas() {
        replicasComplete = replicasComplete
                || goals.entrySet().stream()
                        .filter(entry -> entry.getValue().voterIds.contains(nodeId)
                                || entry.getValue().learnerIds.contains(nodeId))
                        .allMatch(entry -> replication.getLog(entry.getKey()) != null);
        return replicasComplete;
    }

    int countLedGroups() {
        return (int)
                replication.getLogs().stream().filter(ReplicatedLog::isLeader).count();
    }

    /** Returns whether this node leads a group that another node could take over. */
    boolean hasTransferableLeadership() {
        for (ReplicatedLog log : replication.getLogs()) {
            Goal goal = goals.get(log.getGroupId());
            if (log.isLeader() && goal != null && !findSuccessors(log, goal).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the group is copying its data to a new voter. */
    private boolean moveMembers(ReplicatedLog log, Goal goal) {
        if (goal.reachedTerm == log.getTerm()) {
            return false;
        }
        log.setDesiredMembers(goal.voterIds, goal.learnerIds);
        List<String> voterIds = log.getMembers().stream()
                .filter(MemberStatus::voter)
                .map(MemberStatus::nodeId)
                .toList();
        if (voterIds.containsAll(goal.voterIds)
                && log.getMembers().size() == goal.voterIds.size() + goal.learnerIds.size()
                && log.canPropose()) {
            goal.reachedTerm = log.getTerm();
        }
        return goal.voterIds.stream().anyMatch(id -> !voterIds.contains(id) && replication.isReachable(id));
    }

    private List<String> findSuccessors(ReplicatedLog log, Goal goal) {
        List<String> candidateIds = findCandidates(log);
        return Stream.concat(goal.voterIds.stream().filter(candidateIds::contains), candidateIds.stream())
                .distinct()
                .toList();
    }

    private @Nullable String findPreferredLeader(ReplicatedLog log, Goal goal, Availability availability) {
        if (log.getGroupId() == Groups.FEED && availability.getCommitSpeed() == CommitSpeed.SLOW) {
            for (String successorId : findSuccessors(log, goal)) {
                if (peers.isPeerFast(successorId)) {
                    return successorId;
                }
            }
        }
        if (log.getGroupId() == Groups.FEED && goal.voterIds.contains(nodeId)) {
            // There is one feed, so a transfer of its leadership cannot balance load, and it pauses all delivery.
            return null;
        }
        for (String voterId : goal.voterIds) {
            if (voterId.equals(nodeId)) {
                break;
            }
            if (peers.isPeerStable(voterId) && findCandidates(log).contains(voterId)) {
                return voterId;
            }
        }
        return null;
    }

    private List<String> findCandidates(ReplicatedLog log) {
        return log.getMembers().stream()
                .filter(member ->
                        member.voter() && member.caughtUp() && peers.canPeerServe(member.nodeId(), log.getGroupId()))
                .map(MemberStatus::nodeId)
                .toList();
    }

    private static boolean transferLeadership(ReplicatedLog log, @Nullable String targetId) {
        if (targetId != null) {
            log.transferLeadership(targetId);
        }
        return targetId != null;
    }

    private static final class Goal {
        final List<String> voterIds;
        final List<String> learnerIds;

        /** The term in which this node, as leader, saw the group have these members. */
        long reachedTerm = -1;

        Goal(List<String> voterIds, List<String> learnerIds) {
            this.voterIds = voterIds;
            this.learnerIds = learnerIds;
        }
    }
}

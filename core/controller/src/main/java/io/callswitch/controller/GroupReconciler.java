package io.callswitch.controller;

import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicatedLog.MemberStatus;
import io.callswitch.replication.Replication;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Moves the members of each group that this node leads toward the group's placement. */
final class GroupReconciler {
    private final String nodeId;
    private final Replication replication;

    private final ControllerSettings settings;
    private final Map<Integer, Goal> goals = new HashMap<>();
    private boolean replicasComplete;

    GroupReconciler(String nodeId, Replication replication, ControllerSettings settings) {
        this.nodeId = nodeId;
        this.replication = replication;

        this.settings = settings;
    }

    void setTopology(Topology topology) {
        for (GroupPlacement placement : topology.getPlacementsList()) {
            goals.put(
                    placement.getGroupId(),
                    new Goal(List.copyOf(placement.getVoterIdsList()), Topologies.getLearnerIds(topology, placement)));
        }
    }

    /** Returns whether any group is copying its data to a new voter. */
    boolean moveMembers() {
        ReplicatedLog controllerLog = replication.getLog(Groups.CONTROLLER);
        boolean placementCurrent = controllerLog != null && controllerLog.isCaughtUp();
        int moveCount = 0;

        for (ReplicatedLog log : List.copyOf(replication.getLogs())) {
            Goal goal = log.isLeader() ? goals.get(log.getGroupId()) : null;
            if (goal == null) {
                continue;
            }
            boolean mayMove = moveCount < settings.maxConcurrentMoves() || !Groups.isShard(log.getGroupId());
            if ((placementCurrent || log.getGroupId() == Groups.CONTROLLER) && mayMove && moveMembers(log, goal)) {
                moveCount++;
            }
        }
        return moveCount > 0;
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

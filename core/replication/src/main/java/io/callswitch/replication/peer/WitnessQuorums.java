package io.callswitch.replication.peer;

import io.callswitch.replication.proto.GroupVoters;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the stored groups in which this node votes, and of whose voters no majority has answered its witness check. */
final class WitnessQuorums {
    private final String localNodeId;
    private final Set<String> answeredNodeIds = new HashSet<>();

    /** The stored voters of each such group. */
    private final Map<Integer, GroupVoters> unverifiedGroups = new HashMap<>();

    /** For each stored group, its stored voters, or later ones that a peer knows to be committed. */
    private final Map<Integer, GroupVoters> latestVotersByGroupId = new HashMap<>();

    private boolean anyQuorumReached;

    WitnessQuorums(String localNodeId) {
        this.localNodeId = localNodeId;
        answeredNodeIds.add(localNodeId);
    }

    void addGroup(GroupVoters storedVoters) {
        latestVotersByGroupId.put(storedVoters.getGroupId(), storedVoters);
        if (!hasEnoughAnswers(storedVoters)) {
            unverifiedGroups.put(storedVoters.getGroupId(), storedVoters);
        }
    }

    void removeGroup(int groupId) {
        unverifiedGroups.remove(groupId);
    }

    /** Returns whether the answer has completed the majority of a group. */
    boolean countAnswer(Peer peer, List<GroupVoters> committedVoters) {
        answeredNodeIds.add(peer.getNodeId());
        for (GroupVoters voters : committedVoters) {
            latestVotersByGroupId.computeIfPresent(voters.getGroupId(), (_, known) -> selectLater(known, voters));
        }
        boolean reached = unverifiedGroups.values().removeIf(this::hasEnoughAnswers);
        anyQuorumReached |= reached;
        return reached;
    }

    boolean hasGroup(int groupId) {
        return latestVotersByGroupId.containsKey(groupId);
    }

    boolean hasAnswered(Peer peer) {
        return answeredNodeIds.contains(peer.getNodeId());
    }

    boolean hasReachedAnyQuorum() {
        return anyQuorumReached;
    }

    boolean hasUnverifiedGroups() {
        return !unverifiedGroups.isEmpty();
    }

    boolean isVerified(int groupId) {
        return !unverifiedGroups.containsKey(groupId);
    }

    /** If the group has moved while this node was down, a majority of {@code storedVoters} may no longer exist. */
    private boolean hasEnoughAnswers(GroupVoters storedVoters) {
        return isQuorumSatisfied(storedVoters)
                || isQuorumSatisfied(latestVotersByGroupId.getOrDefault(storedVoters.getGroupId(), storedVoters));
    }

    private boolean isQuorumSatisfied(GroupVoters voters) {
        List<String> nodeIds = voters.getNodeIdsList();
        return !nodeIds.contains(localNodeId)
                || nodeIds.stream().filter(answeredNodeIds::contains).count() > nodeIds.size() / 2;
    }

    private static GroupVoters selectLater(GroupVoters first, GroupVoters second) {
        boolean secondIsLater = first.getTerm() == second.getTerm()
                ? first.getIndex() < second.getIndex()
                : first.getTerm() < second.getTerm();
        return secondIsLater ? second : first;
    }
}

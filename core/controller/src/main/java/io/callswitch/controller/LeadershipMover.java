package io.callswitch.controller;

import io.callswitch.controller.LeadershipPolicy.Decision;
import io.callswitch.controller.LeadershipPolicy.Load;
import io.callswitch.controller.LeadershipPolicy.Location;
import io.callswitch.controller.LeadershipPolicy.Symptoms;
import io.callswitch.controller.LeadershipPolicy.Voter;
import io.callswitch.controller.health.HealthMonitor;
import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Health;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicatedLog.MemberStatus;
import io.callswitch.replication.Replication;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gathers the inputs of the {@link LeadershipPolicy} for this node's groups, and carries out its decisions at a bounded rate. */
final class LeadershipMover {
    /** Each transfer pauses its shard, and a join waits for both of its shards. */
    private static final int MAX_BALANCING_TRANSFERS_PER_TICK = 2;

    /** A new owner decodes every call and resends its directives, which delays its other shards. */
    private static final int MAX_CONCURRENT_HANDOFFS = 2;

    private final String nodeId;
    private final Replication replication;
    private final PeerAvailability peers;
    private final HealthMonitor health;
    private final Predicate<String> isUnstable;
    private final long reportTimeoutMicros;
    private final Map<Integer, List<String>> placedVoterIds = new HashMap<>();
    private final Map<Integer, Handoff> handoffs = new TreeMap<>();
    private Set<String> votingOnlyIds = Set.of();
    private long lastHandoffMicros = Long.MIN_VALUE;

    /** The nodes as of the current pass, including the leaderships that it has assigned to them. */
    private final Map<String, Voter> votersById = new HashMap<>();

    private record Handoff(String successorId, long startMicros) {}

    LeadershipMover(
            String nodeId,
            Replication replication,
            PeerAvailability peers,
            HealthMonitor health,
            Predicate<String> isUnstable,
            ControllerSettings settings) {
        this.nodeId = nodeId;
        this.replication = replication;
        this.peers = peers;
        this.health = health;
        this.isUnstable = isUnstable;
        this.reportTimeoutMicros = settings.reportTimeoutMicros();
    }

    void setTopology(Topology topology) {
        votingOnlyIds = topology.getMembersList().stream()
                .filter(member -> member.getNode().getVotingOnly())
                .map(Topologies::getId)
                .collect(Collectors.toSet());
        for (GroupPlacement placement : topology.getPlacementsList()) {
            placedVoterIds.put(placement.getGroupId(), List.copyOf(placement.getVoterIdsList()));
        }
    }

    /** Returns whether a leadership has recently moved, so that more may follow. While {@code handingOff}, the node still serves its shards, so they move a few at a time. */
    boolean transferLeaderships(Symptoms symptoms, boolean handingOff, long nowMicros) {
        votersById.clear();
        int remainingHandoffs = handingOff ? MAX_CONCURRENT_HANDOFFS : Integer.MAX_VALUE;
        int remainingReturns = MAX_BALANCING_TRANSFERS_PER_TICK;

        for (ReplicatedLog log : replication.getLogs()) {
            int groupId = log.getGroupId();
            if (!log.isLeader() || !mayMove(groupId) || isBestLeader(groupId)) {
                continue;
            }
            Decision decision = LeadershipPolicy.decideMove(
                    groupId, getVoter(nodeId), symptoms, listVoters(log, MemberStatus::caughtUp));
            boolean admitted = switch (decision.reason()) {
                case NONE -> false;
                case DEGRADED -> true;
                case NOT_SERVING -> remainingHandoffs-- > 0;
                case BALANCE -> !hasUnstableVoter(groupId) && remainingReturns-- > 0;
            };
            if (admitted) {
                lastHandoffMicros = nowMicros;
                addLeadership(decision.successorIds().getFirst(), groupId);
                handoffs.put(groupId, new Handoff(decision.successorIds().getFirst(), nowMicros));
                // The log takes the first target that has not recently failed, and ignores the others.
                decision.successorIds().forEach(log::transferLeadership);
            }
            if (remainingHandoffs == 0) {
                break;
            }
        }
        return lastHandoffMicros > nowMicros - reportTimeoutMicros;
    }

    /** Campaigns for the groups of a leader that is too slow to hand them off, if a majority of their voters agrees on that. */
    void replaceUnresponsiveLeaders() {
        for (String leaderId : health.listUnresponsiveNeighbors()) {
            votersById.clear();
            for (ReplicatedLog log : replication.getLogs()) {
                if (leaderId.equals(replication.getLeaderId(log.getGroupId()))) {
                    replaceLeader(log, leaderId);
                }
            }
        }
    }

    boolean isVotingOnly() {
        return votingOnlyIds.contains(nodeId);
    }

    /** Returns whether this node leads a group that another node could take over. */
    boolean hasTransferableLeadership() {
        return replication.getLogs().stream()
                .filter(log -> log.isLeader() && placedVoterIds.containsKey(log.getGroupId()))
                .anyMatch(log -> log.getMembers().stream()
                        .anyMatch(member -> member.voter()
                                && member.caughtUp()
                                && !member.nodeId().equals(nodeId)
                                && peers.canPeerServe(member.nodeId(), log.getGroupId())));
    }

    /** Returns the successor in each handoff so recent that its own report, for the same query, may precede its leadership. */
    Map<Integer, String> listRecentHandoffs(long nowMicros) {
        Map<Integer, String> successorIds = new TreeMap<>();
        handoffs.forEach((groupId, handoff) -> {
            if (nowMicros - handoff.startMicros() < reportTimeoutMicros) {
                successorIds.put(groupId, handoff.successorId());
            }
        });
        return successorIds;
    }

    /**
     * An unstable voter would lose the group again. A handoff between the other two would pause the group for several round trips of the
     * one link that is left, and that link may be the longest. See journal/decisions/failover.md.
     */
    private boolean hasUnstableVoter(int groupId) {
        return placedVoterIds.getOrDefault(groupId, List.of()).stream().anyMatch(isUnstable);
    }

    /**
     * A node with an empty disk has no placement while the controller has no leader. It is offline, but votes and can win a shard, whose
     * calls would then be offline too.
     */
    private boolean mayMove(int groupId) {
        return placedVoterIds.containsKey(groupId) || (Groups.isShard(groupId) && !peers.canPeerServe(nodeId, groupId));
    }

    /** Saves a healthy node the policy's inputs for the groups that it would keep in any case. */
    private boolean isBestLeader(int groupId) {
        return groupId != Groups.FEED
                && peers.getHealth(nodeId) != Health.DEGRADED
                && peers.canPeerServe(nodeId, groupId)
                && placedVoterIds.getOrDefault(groupId, List.of()).indexOf(nodeId) == 0;
    }

    /** Both followers must select the same successor, so the choice ignores their loads, of which they have different samples. */
    private void replaceLeader(ReplicatedLog log, String leaderId) {
        List<Voter> agreeingVoters = listVoters(
                        log,
                        member -> member.nodeId().equals(nodeId)
                                || health.isReportedUnresponsive(member.nodeId(), leaderId))
                .stream()
                .map(voter -> voter.withLoad(new Load(0, 0, 0)))
                .toList();
        int voterCount =
                (int) log.getMembers().stream().filter(MemberStatus::voter).count();
        List<Voter> successors = LeadershipPolicy.rankSuccessors(log.getGroupId(), leaderId, agreeingVoters);
        if (agreeingVoters.size() >= Topologies.getMajority(voterCount)
                && !successors.isEmpty()
                && successors.getFirst().nodeId().equals(nodeId)) {
            replication.replaceLeader(log.getGroupId(), leaderId);
        }
    }

    /** Returns the matching voters whose availability is known, in the placement's order, followed by those that it omits. */
    private List<Voter> listVoters(ReplicatedLog log, Predicate<MemberStatus> filter) {
        List<String> voterIds = log.getMembers().stream()
                .filter(member -> member.voter() && filter.test(member) && peers.isKnown(member.nodeId()))
                .map(MemberStatus::nodeId)
                .toList();
        List<String> placedIds = placedVoterIds.getOrDefault(log.getGroupId(), List.of());
        return Stream.concat(placedIds.stream().filter(voterIds::contains), voterIds.stream())
                .distinct()
                .map(this::getVoter)
                .toList();
    }

    private Voter getVoter(String voterId) {
        return votersById.computeIfAbsent(
                voterId,
                _ -> new Voter(
                        voterId,
                        peers.getAvailability(voterId),
                        peers.getReturnLimit(voterId),
                        measureLoad(voterId),
                        new Location(votingOnlyIds.contains(voterId), health.getMaxRoundTripMicros(voterId))));
    }

    private Load measureLoad(String voterId) {
        int ledShardCount = 0;
        int replicaCount = 0;
        for (Map.Entry<Integer, List<String>> placement : placedVoterIds.entrySet()) {
            if (Groups.isShard(placement.getKey()) && placement.getValue().contains(voterId)) {
                replicaCount++;
                ledShardCount += voterId.equals(replication.getLeaderId(placement.getKey())) ? 1 : 0;
            }
        }
        return new Load(health.getUtilization(voterId), ledShardCount, replicaCount);
    }

    private void addLeadership(String voterId, int groupId) {
        Voter voter = getVoter(voterId);
        votersById.put(voterId, voter.withLoad(voter.load().addLeadership(groupId)));
    }
}

package io.callswitch.controller;

import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.StoredReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the groups that can never elect a leader again. A node that does not answer may still have its disk, so a disk
 * counts as lost only if its node answers with another storage id, or is being removed.
 */
final class RecoveryPlanner {
    private static final Comparator<Survivor> PROGRESS_ORDER = Comparator.<Survivor>comparingLong(
                    survivor -> survivor.replica().getCommitTerm())
            .thenComparingLong(survivor -> survivor.replica().getCommitIndex());

    private final Topology topology;
    private final Map<String, NodeReport> reports;
    private final Map<Integer, List<Survivor>> survivorsByGroup = new HashMap<>();

    private record Survivor(String nodeId, StoredReplica replica) {}

    private RecoveryPlanner(Topology topology, Map<String, NodeReport> reports) {
        this.topology = topology;
        this.reports = reports;
        reports.forEach((nodeId, report) -> report.getStorage()
                .getReplicasList()
                .forEach(replica -> survivorsByGroup
                        .computeIfAbsent(replica.getGroupId(), _ -> new ArrayList<>())
                        .add(new Survivor(nodeId, replica))));
    }

    static RecoveryPlan createPlan(Topology topology, Map<String, NodeReport> reports) {
        var planner = new RecoveryPlanner(topology, reports);
        Map<Integer, String> leaders = NodeReports.findLeaders(reports);
        List<GroupPlacement> leaderless = topology.getPlacementsList().stream()
                .filter(placement -> !leaders.containsKey(placement.getGroupId()))
                .toList();
        List<RecoveryPlan.LostGroup> groups = leaderless.stream()
                .flatMap(placement -> planner.planGroup(placement).stream())
                .toList();
        List<String> silentNodeIds = topology.getMembersList().stream()
                .map(Topologies::getId)
                .filter(planner::isSilent)
                .toList();
        return new RecoveryPlan(
                groups,
                leaderless.isEmpty() || silentNodeIds.isEmpty()
                        ? List.of()
                        : List.of(
                                ("%s did not answer. Start every node first, with an empty data directory if its disk is lost."
                                                + " %d leaderless groups are left out, because they may still have a majority of their disks;"
                                                + " of a recovered group, whatever a silent node holds is discarded.")
                                        .formatted(
                                                String.join(", ", silentNodeIds), leaderless.size() - groups.size())));
    }

    private Optional<RecoveryPlan.LostGroup> planGroup(GroupPlacement placement) {
        int groupId = placement.getGroupId();
        List<Survivor> survivors = survivorsByGroup.getOrDefault(groupId, List.of());
        List<String> lostNodeIds = survivors.stream()
                .filter(survivor -> !survivor.replica().getSuperseded())
                .max(PROGRESS_ORDER)
                .map(survivor -> findLostMajority(survivor.replica().getVotersList()))
                .orElseGet(() -> hasSilentHolder(groupId) ? List.of() : placement.getVoterIdsList());
        if (lostNodeIds.isEmpty()) {
            return Optional.empty();
        }
        return survivors.stream()
                .max(PROGRESS_ORDER)
                .or(() -> placement.getVoterIdsList().stream()
                        .filter(reports::containsKey)
                        .findFirst()
                        .map(nodeId -> new Survivor(nodeId, StoredReplica.getDefaultInstance())))
                .map(seed -> new RecoveryPlan.LostGroup(
                        groupId,
                        lostNodeIds,
                        seed.nodeId(),
                        getStorageId(seed.nodeId()),
                        seed.replica().getCommitIndex()));
    }

    /** Returns the voters whose disks are lost, or none if the others are still a majority. */
    private List<String> findLostMajority(List<GroupMember> voters) {
        List<String> lostNodeIds = voters.stream()
                .filter(voter ->
                        !isSilent(voter.getNodeId()) && getStorageId(voter.getNodeId()) != voter.getStorageId())
                .map(GroupMember::getNodeId)
                .sorted()
                .toList();
        return voters.size() - lostNodeIds.size() < Topologies.getMajority(voters.size()) ? lostNodeIds : List.of();
    }

    /** The placement may be ahead of the members, so any node with a suitable role may hold a replica. */
    private boolean hasSilentHolder(int groupId) {
        return topology.getMembersList().stream()
                .anyMatch(member -> Topologies.hasRole(member, Topologies.getVoterRole(groupId))
                        && isSilent(Topologies.getId(member)));
    }

    private boolean isSilent(String nodeId) {
        Member member = reports.containsKey(nodeId) ? null : Topologies.findMember(topology, nodeId);
        return member != null && !member.getRemoving();
    }

    private long getStorageId(String nodeId) {
        return reports.getOrDefault(nodeId, NodeReport.getDefaultInstance())
                .getStorage()
                .getStorageId();
    }
}

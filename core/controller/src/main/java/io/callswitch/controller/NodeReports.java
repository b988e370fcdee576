package io.callswitch.controller;

import io.callswitch.controller.proto.Availability;
import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.controller.proto.VoterSet;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicatedLog.MemberStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Describes a node's groups in its report, and draws conclusions from the reports of all nodes. */
final class NodeReports {
    private NodeReports() {}

    static NodeReport.Builder describeGroups(Collection<? extends ReplicatedLog> logs, Topology topology) {
        NodeReport.Builder report = NodeReport.newBuilder();
        Set<String> memberIds = new TreeSet<>();
        Set<String> requiredVoterIds = new TreeSet<>();
        Set<String> unavailableVoterIds = new TreeSet<>();
        Set<VoterSet> shardVoterSets = new LinkedHashSet<>();
        for (ReplicatedLog log : logs) {
            if (Groups.isShard(log.getGroupId())) {
                report.setReplicaCount(report.getReplicaCount() + 1);
            }
            if (log.isLeader()) {
                report.addLedGroupIds(log.getGroupId());
                List<MemberStatus> members = log.getMembers();
                members.stream()
                        .filter(member -> member.voter() || log.getGroupId() != Groups.CONTROLLER)
                        .forEach(member -> memberIds.add(member.nodeId()));
                if (Groups.isShard(log.getGroupId())) {
                    shardVoterSets.add(VoterSet.newBuilder()
                            .addAllNodeIds(members.stream()
                                    .filter(MemberStatus::voter)
                                    .map(MemberStatus::nodeId)
                                    .sorted()
                                    .toList())
                            .build());
                }
                requiredVoterIds.addAll(findRequiredVoters(members, topology));
                members.stream()
                        .filter(member -> member.voter() && !isAvailable(member, topology))
                        .forEach(voter -> unavailableVoterIds.add(voter.nodeId()));
            }
        }
        return report.addAllMemberIds(memberIds)
                .addAllShardVoterSets(shardVoterSets)
                .addAllRequiredVoterIds(requiredVoterIds)
                .addAllUnavailableVoterIds(unavailableVoterIds);
    }

    /** Returns the node id of each group's leader. */
    static Map<Integer, String> findLeaders(Map<String, NodeReport> reports) {
        Map<Integer, String> leaders = new HashMap<>();
        reports.forEach(
                (nodeId, report) -> report.getLedGroupIdsList().forEach(groupId -> leaders.put(groupId, nodeId)));
        return leaders;
    }

    /** Returns the next leader of each group that is between two leaders, because of a handoff and not a failure. */
    static Map<Integer, String> findSuccessors(Map<String, NodeReport> reports) {
        Map<Integer, String> successorIds = new HashMap<>();
        reports.values().forEach(report -> successorIds.putAll(report.getSuccessorIdsMap()));
        successorIds.keySet().removeAll(findLeaders(reports).keySet());
        successorIds.values().retainAll(reports.keySet());
        return successorIds;
    }

    /** Returns why a drained node cannot stop yet, or null if it can. */
    static @Nullable String findStopBlocker(String nodeId, Topology topology, Map<String, NodeReport> reports) {
        NodeReport own = reports.get(nodeId);
        if (own != null
                && (!own.getAvailability().getDraining()
                        || own.getLedGroupIdsCount() > 0
                        || own.getConsumerCount() > 0)) {
            return "it still has %d leaderships, %d calls and %d event streams"
                    .formatted(own.getLedGroupIdsCount(), own.getCallCount(), own.getConsumerCount());
        }
        Map<Integer, String> leaders = findLeaders(reports);
        for (GroupPlacement placement : topology.getPlacementsList()) {
            // A group that is moving away from the node may still have it as a voter, so the role decides.
            if (canHaveMember(topology, placement.getGroupId(), nodeId)
                    && !leaders.containsKey(placement.getGroupId())) {
                return Topologies.describeGroup(placement.getGroupId())
                        + (findSuccessors(reports).containsKey(placement.getGroupId())
                                ? " is changing its leader"
                                : " has no leader");
            }
        }
        List<NodeReport> dependentReports = reports.values().stream()
                .filter(report -> report.getRequiredVoterIdsList().contains(nodeId))
                .toList();
        if (dependentReports.isEmpty()) {
            return own == null ? null : findRoleBlocker(nodeId, topology, reports);
        }
        List<String> awaitedIds = dependentReports.stream()
                .flatMap(report -> report.getUnavailableVoterIdsList().stream())
                .filter(voterId -> !voterId.equals(nodeId))
                .distinct()
                .toList();
        return "one of its groups has no majority without it"
                + (awaitedIds.isEmpty()
                        ? ""
                        : " while " + String.join(" or ", awaitedIds) + " is unreachable, drained or catching up");
    }

    /** Returns what only {@code nodeIds} can do, as the end of a sentence about them, or null if other nodes can do all their work. */
    static @Nullable String findEvacuationRefusal(
            List<String> nodeIds, Topology topology, Map<String, NodeReport> reports) {
        Predicate<String> isServing = id -> reports.containsKey(id) && !Topologies.isDrained(topology, id);
        Predicate<List<String>> needsNodes = servingIds -> !servingIds.isEmpty() && nodeIds.containsAll(servingIds);
        String verb = nodeIds.size() == 1 ? "is" : "has";
        if (needsNodes.test(listServingGateways(topology, reports))) {
            return verb + " the only gateway that serves streams; start, undrain or add another first";
        }
        // The placement may name voters that never ran, so the reported ones count.
        if (reports.values().stream()
                .flatMap(report -> report.getShardVoterSetsList().stream())
                .map(voters ->
                        voters.getNodeIdsList().stream().filter(isServing).toList())
                .anyMatch(needsNodes)) {
            return verb + " the only running, undrained voter of a shard; start or undrain another switch node first";
        }
        List<String> switchIds = Topologies.listIds(topology, Role.SWITCH).stream()
                .filter(isServing)
                .toList();
        List<String> idsWithSpace = switchIds.stream()
                .filter(id -> !reports.getOrDefault(id, NodeReport.getDefaultInstance())
                        .getShardDiskLow())
                .toList();
        return !nodeIds.containsAll(switchIds) && needsNodes.test(idsWithSpace)
                ? verb + " the only switch node with disk space for new calls; free space on another first"
                : null;
    }

    /** Returns the gateways that accept streams. */
    static List<String> listServingGateways(Topology topology, Map<String, NodeReport> reports) {
        return Topologies.listIds(topology, Role.GATEWAY).stream()
                .filter(id -> {
                    Availability availability = reports.getOrDefault(id, NodeReport.getDefaultInstance())
                            .getAvailability();
                    return availability.getReady()
                            && !availability.getDraining()
                            && !Topologies.isDrained(topology, id);
                })
                .toList();
    }

    /** Returns what the cluster needs a running node for, besides its groups. Other drained nodes may stop at any time. */
    private static @Nullable String findRoleBlocker(String nodeId, Topology topology, Map<String, NodeReport> reports) {
        Predicate<String> keepsRunning =
                id -> !id.equals(nodeId) && reports.containsKey(id) && !Topologies.isDrained(topology, id);
        if (!SwitchMajority.isOnline(topology, keepsRunning)
                && (Topologies.listIds(topology, Role.SWITCH).contains(nodeId)
                        || SwitchMajority.isOnline(topology, keepsRunning.or(nodeId::equals)))) {
            return "calls need a majority of the switch nodes, which the other running nodes are not";
        }
        if (Topologies.listIds(topology, Role.GATEWAY).contains(nodeId)
                && listServingGateways(topology, reports).isEmpty()) {
            return "no other gateway serves streams";
        }
        return findSpaceBlocker(nodeId, topology, reports, keepsRunning);
    }

    /** The feed takes events only while a majority of its voters is running and has disk space. */
    private static @Nullable String findSpaceBlocker(
            String nodeId, Topology topology, Map<String, NodeReport> reports, Predicate<String> keepsRunning) {
        List<String> voterIds = topology.getPlacementsList().stream()
                .filter(placement -> placement.getGroupId() == Groups.FEED)
                .flatMap(placement -> placement.getVoterIdsList().stream())
                .toList();
        List<String> lowIds = voterIds.stream()
                .filter(id -> reports.getOrDefault(id, NodeReport.getDefaultInstance())
                        .getFeedDiskLow())
                .toList();
        long remainingCount = voterIds.stream()
                .filter(keepsRunning)
                .filter(id -> !lowIds.contains(id))
                .count();
        boolean required = voterIds.contains(nodeId)
                && !lowIds.contains(nodeId)
                && remainingCount + 1 == Topologies.getMajority(voterIds.size());
        return required && !lowIds.isEmpty()
                ? "the feed takes no events without it while " + String.join(" or ", lowIds) + " lacks disk space"
                : null;
    }

    /** Returns whether every group that could have the node as a member reports that it has not. */
    static boolean hasLeftAllGroups(String nodeId, Topology topology, Map<String, NodeReport> reports) {
        return findStopBlocker(nodeId, topology, reports) == null
                && reports.values().stream()
                        .noneMatch(report -> report.getMemberIdsList().contains(nodeId));
    }

    private static boolean canHaveMember(Topology topology, int groupId, String nodeId) {
        Member member = Topologies.findMember(topology, nodeId);
        return member != null && Topologies.hasRole(member, Topologies.getVoterRole(groupId));
    }

    private static boolean isAvailable(MemberStatus voter, Topology topology) {
        return voter.caughtUp() && !Topologies.isDrained(topology, voter.nodeId());
    }

    private static List<String> findRequiredVoters(List<MemberStatus> members, Topology topology) {
        List<MemberStatus> voters = members.stream().filter(MemberStatus::voter).toList();
        List<MemberStatus> available =
                voters.stream().filter(voter -> isAvailable(voter, topology)).toList();
        return voters.stream()
                .filter(voter ->
                        available.size() - (available.contains(voter) ? 1 : 0) < Topologies.getMajority(voters.size()))
                .map(MemberStatus::nodeId)
                .toList();
    }
}

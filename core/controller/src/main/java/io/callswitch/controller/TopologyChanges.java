package io.callswitch.controller;

import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Validates an operator's request and computes the resulting topology, or throws a {@link ProblemException}. */
final class TopologyChanges {
    private static final int FAULT_TOLERANT_NODE_COUNT = 3;

    private TopologyChanges() {}

    static Topology createTopology(List<ClusterNode> nodes, int shardCount) {
        Topology.Builder topology = Topology.newBuilder();
        nodes.stream()
                .map(node -> Member.newBuilder().setNode(node).build())
                .sorted(Topologies.MEMBER_ORDER)
                .forEach(topology::addMembers);
        for (int groupId = Groups.CONTROLLER; groupId < shardCount; groupId++) {
            topology.addPlacementsBuilder().setGroupId(groupId);
        }
        return PlacementPlanner.planPlacements(topology.build());
    }

    /** Adds a node, or changes the addresses or site of a member. A member keeps its site if {@code definition} has none. */
    static Topology putNode(Topology topology, ClusterNode definition) {
        ClusterNode node = completeSite(topology, definition);
        for (Member other : topology.getMembersList()) {
            if (!Topologies.getId(other).equals(node.getId())
                    && other.getNode().getPeerAddress().equals(node.getPeerAddress())) {
                throw createConflict(
                        "peer_address %s belongs to node %s".formatted(node.getPeerAddress(), Topologies.getId(other)));
            }
        }
        Member existing = Topologies.findMember(topology, node.getId());
        if (existing == null) {
            return replan(topology, Member.newBuilder().setNode(node));
        }
        if (existing.getRemoving()) {
            throw createConflict(
                    "node " + node.getId() + " is being removed; add it again once the removal has finished");
        }
        if (!Set.copyOf(existing.getNode().getRolesList()).equals(Set.copyOf(node.getRolesList()))) {
            throw createConflict("node " + node.getId() + " exists with other roles; remove it first");
        }
        return replan(
                topology,
                existing.toBuilder()
                        .setNode(node.toBuilder().setDrained(existing.getNode().getDrained())));
    }

    static Topology setDrained(Topology topology, String nodeId, boolean drained) {
        return setNodesDrained(topology, List.of(nodeId), drained, "node " + nodeId);
    }

    static Topology setSiteDrained(Topology topology, String site, boolean drained) {
        return setNodesDrained(topology, requireSite(topology, site).listNodeIds(), drained, "site " + site);
    }

    /** Applies all {@code assignments} before it plans, so that no replica moves twice. */
    static Topology assignSites(Topology topology, List<SiteAssignment> assignments) {
        Map<String, Boolean> votingOnlyBySite = new HashMap<>();
        SiteMembers.listSites(topology).forEach(site -> votingOnlyBySite.put(site.name(), site.isVotingOnly()));
        Map<String, String> sitesByNodeId = new HashMap<>();
        for (SiteAssignment assignment : assignments) {
            for (String nodeId : assignment.nodeIds()) {
                String previous =
                        sitesByNodeId.put(Topologies.getId(requireMember(topology, nodeId)), assignment.name());
                if (previous != null && !previous.equals(assignment.name())) {
                    throw new ProblemException(
                            ErrorCode.INVALID_REQUEST,
                            "node %s is in both %s and %s".formatted(nodeId, previous, assignment.name()));
                }
            }
            if (assignment.votingOnly() != null) {
                votingOnlyBySite.put(assignment.name(), assignment.votingOnly());
            }
        }
        Topology.Builder result = topology.toBuilder();
        for (Member.Builder member : result.getMembersBuilderList()) {
            String site = sitesByNodeId.getOrDefault(member.getNode().getId(), Sites.getSite(member.getNode()));
            member.getNodeBuilder().setSite(site).setVotingOnly(votingOnlyBySite.getOrDefault(site, false));
        }
        Topology assigned = result.build();
        assignments.forEach(assignment -> requireSite(assigned, assignment.name()));
        if (assigned.getMembersList().stream()
                .allMatch(member -> !Topologies.hasRole(member, Role.SWITCH)
                        || member.getNode().getVotingOnly())) {
            throw createConflict("every switch node would be voting-only; at least one site must lead");
        }
        return PlacementPlanner.planPlacements(assigned);
    }

    static SiteMembers requireSite(Topology topology, String name) {
        List<SiteMembers> sites = SiteMembers.listSites(topology);
        return sites.stream()
                .filter(site -> site.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ProblemException(
                        ErrorCode.NOT_FOUND,
                        "the cluster has no site %s; its sites are %s"
                                .formatted(
                                        name,
                                        sites.stream().map(SiteMembers::name).toList())));
    }

    static Topology setLost(Topology topology, String nodeId, boolean lost) {
        return replan(topology, requireMember(topology, nodeId).toBuilder().setLost(lost));
    }

    static Topology setJoining(Topology topology, String nodeId, boolean joining) {
        return Topologies.putMember(
                topology,
                requireMember(topology, nodeId).toBuilder().setJoining(joining).build());
    }

    static Topology startRemoval(Topology topology, String nodeId) {
        Member member = requireMember(topology, nodeId);
        if (member.getRemoving()) {
            return topology;
        }
        for (Role role : member.getNode().getRolesList()) {
            long count = topology.getMembersList().stream()
                    .filter(other -> !other.getRemoving() && Topologies.hasRole(other, role))
                    .count();
            if (count == 1 || (role != Role.GATEWAY && count == FAULT_TOLERANT_NODE_COUNT)) {
                throw createConflict("removing node %s would leave %d %s nodes; add its replacement first"
                        .formatted(nodeId, count - 1, role.name().toLowerCase(Locale.ROOT)));
            }
        }
        Topology result = replan(topology, member.toBuilder().setRemoving(true));
        result.getPlacementsList()
                .forEach(placement -> requireUndrainedMajority(result, placement, "removing node " + nodeId));
        return result;
    }

    static Topology finishRemoval(Topology topology, String nodeId) {
        return requireMember(topology, nodeId).getRemoving() ? Topologies.removeMember(topology, nodeId) : topology;
    }

    private static Topology setNodesDrained(Topology topology, List<String> nodeIds, boolean drained, String subject) {
        Topology result = topology;
        for (String nodeId : nodeIds) {
            Member.Builder member = requireMember(topology, nodeId).toBuilder();
            member.getNodeBuilder().setDrained(drained);
            result = Topologies.putMember(result, member.build());
        }
        result = PlacementPlanner.planPlacements(result);
        for (GroupPlacement placement : result.getPlacementsList()) {
            if (drained && !Collections.disjoint(placement.getVoterIdsList(), nodeIds)) {
                requireUndrainedMajority(result, placement, "draining " + subject);
            }
        }
        return result;
    }

    /** A node is voting-only if the other nodes of its site are. */
    private static ClusterNode completeSite(Topology topology, ClusterNode node) {
        Member existing = Topologies.findMember(topology, node.getId());
        String site = Sites.getSite(node.getSite().isEmpty() && existing != null ? existing.getNode() : node);
        boolean votingOnly = SiteMembers.listSites(topology).stream()
                .anyMatch(other -> other.name().equals(site) && other.isVotingOnly());
        return node.toBuilder().setSite(site).setVotingOnly(votingOnly).build();
    }

    private static void requireUndrainedMajority(Topology topology, GroupPlacement placement, String operation) {
        List<String> drainedIds = placement.getVoterIdsList().stream()
                .filter(id -> Topologies.isDrained(topology, id))
                .toList();
        if (placement.getVoterIdsCount() - drainedIds.size() < Topologies.getMajority(placement.getVoterIdsCount())) {
            throw createConflict(
                    "%s would leave %s without a majority: of its voters %s, %s would be drained; undrain or add a node first"
                            .formatted(
                                    operation,
                                    Topologies.describeGroup(placement.getGroupId()),
                                    placement.getVoterIdsList(),
                                    drainedIds));
        }
    }

    private static Topology replan(Topology topology, Member.Builder member) {
        return PlacementPlanner.planPlacements(Topologies.putMember(topology, member.build()));
    }

    private static Member requireMember(Topology topology, String nodeId) {
        Member member = Topologies.findMember(topology, nodeId);
        if (member == null) {
            throw new ProblemException(ErrorCode.NODE_NOT_FOUND, "the cluster has no node " + nodeId);
        }
        return member;
    }

    private static ProblemException createConflict(String detail) {
        return new ProblemException(ErrorCode.INVALID_STATE, detail);
    }
}

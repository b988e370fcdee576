package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.runtime.Release;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node sees it.
 *
 * @param sites those that an operator has named
 * @param offlineShardCount the shards that no reachable, online node owns
 * @param publicWarnings the part of {@code warnings} that cannot name an application, a subscription or a trunk
 */
public record ClusterStatus(
        List<NodeStatus> nodes,
        List<SiteStatus> sites,
        List<TrunkStatus> trunks,
        int shardCount,
        int offlineShardCount,
        @Nullable String controllerLeaderId,
        @Nullable String feedLeaderId,
        long feedOffset,
        int activeFormat,
        long stateVersion,
        List<String> warnings,
        List<String> publicWarnings) {

    static ClusterStatus create(
            ControllerState state, int shardCount, int activeFormat, Map<String, NodeReport> reports) {
        Topology topology = state.getTopology();
        ReportedReleases releases = ReportedReleases.decodeReports(reports);
        Map<Integer, String> leaders = NodeReports.findLeaders(reports);
        Map<Integer, String> successorIds = NodeReports.findSuccessors(reports);
        leaders.putAll(successorIds);
        List<Integer> servedGroupIds = Stream.concat(
                        successorIds.keySet().stream(),
                        reports.values().stream()
                                .filter(report -> report.getAvailability().getOnline())
                                .flatMap(report -> report.getLedGroupIdsList().stream()))
                .distinct()
                .toList();
        List<NodeStatus> nodes = topology.getMembersList().stream()
                .map(member -> createNodeStatus(member, topology, reports, releases, activeFormat))
                .toList();
        List<SiteStatus> sites = SiteStatus.listSites(topology, nodes, reports);
        List<String> publicWarnings = Stream.of(
                        sites.stream().flatMap(SiteStatus::listWarnings),
                        releases.listWarnings(activeFormat, topology).stream(),
                        describeUnfinishedDrains(topology, reports),
                        describeLeaderlessGroups(topology, leaders.keySet(), reports))
                .flatMap(warnings -> warnings)
                .toList();
        List<TrunkStatus> trunks = TrunkStatus.listTrunks(state, reports.values());
        return new ClusterStatus(
                nodes,
                sites,
                trunks,
                shardCount,
                Math.min(
                        shardCount,
                        shardCount
                                - countShards(servedGroupIds)
                                + reports.values().stream()
                                        .mapToInt(NodeReport::getRecoveringShardCount)
                                        .sum()),
                leaders.get(Groups.CONTROLLER),
                leaders.get(Groups.FEED),
                reports.values().stream()
                        .mapToLong(NodeReport::getFeedOffset)
                        .max()
                        .orElse(0),
                activeFormat,
                state.getVersion(),
                Stream.of(
                                publicWarnings.stream(),
                                trunks.stream().flatMap(TrunkStatus::listWarnings),
                                reports.values().stream().flatMap(report -> report.getWarningsList().stream()))
                        .flatMap(warnings -> warnings)
                        .distinct()
                        .toList(),
                publicWarnings);
    }

    /** Returns the same status with no call and no consumer, for a tenant, to whom those counts would show the others' traffic. */
    public ClusterStatus withoutLoad() {
        return new ClusterStatus(
                nodes.stream().map(NodeStatus::withoutLoad).toList(),
                sites.stream().map(SiteStatus::withoutLoad).toList(),
                List.of(),
                shardCount,
                offlineShardCount,
                controllerLeaderId,
                feedLeaderId,
                feedOffset,
                activeFormat,
                stateVersion,
                publicWarnings,
                publicWarnings);
    }

    private static Stream<String> describeUnfinishedDrains(Topology topology, Map<String, NodeReport> reports) {
        return reports.keySet().stream()
                .filter(nodeId -> Topologies.isDrained(topology, nodeId))
                .flatMap(nodeId -> Stream.ofNullable(NodeReports.findStopBlocker(nodeId, topology, reports))
                        .map(blocker -> nodeId + " is not safe to stop: " + blocker + "."));
    }

    /** A group whose majority is up elects a leader by itself, so it gets no advice. */
    private static Stream<String> describeLeaderlessGroups(
            Topology topology, Set<Integer> ledGroupIds, Map<String, NodeReport> reports) {
        Map<String, Long> groupCounts = topology.getPlacementsList().stream()
                .filter(placement -> placement.getGroupId() != Groups.CONTROLLER)
                .flatMap(placement -> placement.getVoterIdsList().stream())
                .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));
        // A node with fewer replicas than groups may have lost its disk, and then cannot vote.
        Set<String> intactNodeIds = reports.keySet().stream()
                .filter(nodeId -> Objects.requireNonNull(reports.get(nodeId)).getReplicaCount()
                        >= groupCounts.getOrDefault(nodeId, 0L))
                .collect(Collectors.toSet());
        List<List<String>> voterLists = topology.getPlacementsList().stream()
                .filter(placement -> !ledGroupIds.contains(placement.getGroupId()))
                .<List<String>>map(GroupPlacement::getVoterIdsList)
                .toList();
        boolean lacksMajority = voterLists.stream()
                .anyMatch(voterIds ->
                        2 * voterIds.stream().filter(intactNodeIds::contains).count() <= voterIds.size());
        return voterLists.isEmpty()
                ? Stream.empty()
                : Stream.of("Groups without a leader: " + voterLists.size()
                        + (lacksMajority
                                ? ". Start the nodes that are down. If disks are lost, run 'callswitch recover'."
                                : ". Most of their voters are up, so an election should follow."));
    }

    private static NodeStatus createNodeStatus(
            Member member,
            Topology topology,
            Map<String, NodeReport> reports,
            ReportedReleases releases,
            int activeFormat) {
        Release release = releases.findRelease(Topologies.getId(member));
        NodeReport report = reports.getOrDefault(Topologies.getId(member), NodeReport.getDefaultInstance());
        return new NodeStatus(
                member.getNode(),
                release,
                release != null && !release.supportsFormat(activeFormat) && !member.getRemoving()
                        ? State.INCOMPATIBLE
                        : getState(
                                member,
                                report,
                                () -> NodeReports.findStopBlocker(Topologies.getId(member), topology, reports) == null),
                report.getCallCount(),
                countShards(report.getLedGroupIdsList()),
                report.getReplicaCount(),
                report.getConsumerCount(),
                report.getFeedOffset());
    }

    private static State getState(Member member, NodeReport report, BooleanSupplier isSafeToStop) {
        if (member.getRemoving()) {
            return State.REMOVING;
        }
        if (!report.hasAvailability()) {
            return member.getLost() ? State.LOST : State.UNREACHABLE;
        }
        if (member.getNode().getDrained() || report.getAvailability().getDraining()) {
            return isSafeToStop.getAsBoolean() ? State.DRAINED : State.DRAINING;
        }
        if (Topologies.hasRole(member, Role.SWITCH) && !report.getAvailability().getOnline()) {
            return State.OFFLINE;
        }
        return report.getAvailability().getReady() ? State.ONLINE : State.CATCHING_UP;
    }

    private static int countShards(Collection<Integer> groupIds) {
        return (int) groupIds.stream().filter(Groups::isShard).count();
    }

    /** One member. The counts are 0 if it did not answer. */
    public record NodeStatus(
            ClusterNode node,
            @Nullable Release release,
            State state,
            long callCount,
            int ownedShardCount,
            int replicaCount,
            int consumerCount,
            long feedOffset) {
        NodeStatus withoutLoad() {
            return new NodeStatus(
                    node,
                    release,
                    state,
                    /* callCount= */ 0,
                    ownedShardCount,
                    replicaCount,
                    /* consumerCount= */ 0,
                    feedOffset);
        }
    }

    /** A member's condition. The public {@code status} is the constant's name in lower case. */
    public enum State {
        ONLINE,
        CATCHING_UP,
        /** Running, but cut off from the majority of the switch nodes. */
        OFFLINE,
        DRAINING,
        /** Safe to stop. */
        DRAINED,
        /** Running a release that lacks the active format. */
        INCOMPATIBLE,
        UNREACHABLE,
        /** Unreachable for so long that its replicas are replaced. */
        LOST,
        REMOVING
    }
}

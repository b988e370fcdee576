package io.callswitch.controller;

import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicatedLog.MemberStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What works now, and would stop at the loss of one site.
 *
 * @param streams whether the site has all running gateways
 * @param cluster whether the other sites' switch nodes would be no majority, so that they would serve no call
 */
public record SiteLoss(int shardCount, boolean feed, boolean controller, boolean streams, boolean cluster) {
    /** {@code dependentGroupIds} are the groups that have a majority only with the site. */
    static SiteLoss create(
            Topology topology, SiteMembers site, Collection<Integer> dependentGroupIds, Predicate<String> isRunning) {
        Set<String> nodeIds = Set.copyOf(site.listNodeIds());
        Predicate<String> survives = isRunning.and(id -> !nodeIds.contains(id));
        List<String> gatewayIds = Topologies.listIds(topology, Role.GATEWAY);
        return new SiteLoss(
                (int) dependentGroupIds.stream().filter(Groups::isShard).count(),
                dependentGroupIds.contains(Groups.FEED),
                dependentGroupIds.contains(Groups.CONTROLLER),
                gatewayIds.stream().anyMatch(isRunning) && gatewayIds.stream().noneMatch(survives),
                SwitchMajority.isOnline(topology, isRunning) && !SwitchMajority.isOnline(topology, survives));
    }

    /** Returns the loss once every member runs, and every group has the voters of its placement. */
    static SiteLoss predictLoss(Topology topology, SiteMembers site) {
        Set<String> nodeIds = Set.copyOf(site.listNodeIds());
        List<Integer> groupIds = topology.getPlacementsList().stream()
                .filter(placement -> needsNodes(placement.getVoterIdsCount(), placement.getVoterIdsList(), nodeIds))
                .map(placement -> placement.getGroupId())
                .toList();
        return create(topology, site, groupIds, _ -> true);
    }

    /** Returns the groups that this node leads, and whose caught-up voters are a majority only with {@code site}. */
    static List<Integer> listDependentGroups(Collection<? extends ReplicatedLog> logs, SiteMembers site) {
        Set<String> nodeIds = Set.copyOf(site.listNodeIds());
        List<Integer> groupIds = new ArrayList<>();
        for (ReplicatedLog log : logs) {
            if (log.isLeader()) {
                List<MemberStatus> voters =
                        log.getMembers().stream().filter(MemberStatus::voter).toList();
                List<String> caughtUpIds = voters.stream()
                        .filter(MemberStatus::caughtUp)
                        .map(MemberStatus::nodeId)
                        .toList();
                if (needsNodes(voters.size(), caughtUpIds, nodeIds)) {
                    groupIds.add(log.getGroupId());
                }
            }
        }
        return groupIds;
    }

    /** Returns a sentence for the operator, unless nothing would stop. */
    Optional<String> formatWarning(String site) {
        List<String> parts = new ArrayList<>();
        if (cluster) {
            parts.add("the whole cluster");
        }
        if (shardCount > 0) {
            parts.add(shardCount + (shardCount == 1 ? " shard" : " shards"));
        }
        if (feed) {
            parts.add("the feed");
        }
        if (controller) {
            parts.add("the controller");
        }
        if (streams) {
            parts.add("all event streams");
        }
        return parts.isEmpty()
                ? Optional.empty()
                : Optional.of("The loss of site %s would stop %s.".formatted(site, String.join(", ", parts)));
    }

    private static boolean needsNodes(int voterCount, List<String> availableIds, Set<String> nodeIds) {
        long remainingCount =
                availableIds.stream().filter(id -> !nodeIds.contains(id)).count();
        return remainingCount < availableIds.size() && remainingCount < Topologies.getMajority(voterCount);
    }
}

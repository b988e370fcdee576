package io.callswitch.controller;

import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Computes the voters of every group, moving few replicas. In descending priority, a placement has only usable nodes,
 * distinct failure domains, equal replica counts, and few distinct peers per node (copysets).
 */
final class PlacementPlanner {
    private static final int REPLICA_COUNT = 3;
    private static final int LARGE_FEED_REPLICA_COUNT = 5;

    private final Map<String, PlannedNode> nodes = new LinkedHashMap<>();
    private final List<PlannedGroup> groups = new ArrayList<>();

    private PlacementPlanner(Topology topology) {
        topology.getMembersList().forEach(member -> nodes.put(Topologies.getId(member), new PlannedNode(member)));
        for (GroupPlacement placement : topology.getPlacementsList()) {
            PlannedGroup group = new PlannedGroup(placement.getGroupId());
            placement.getVoterIdsList().forEach(id -> group.addVoter(Objects.requireNonNull(nodes.get(id), id)));
            groups.add(group);
        }
    }

    /** Returns {@code topology} with placements that suit its members. */
    static Topology planPlacements(Topology topology) {
        PlacementPlanner planner = new PlacementPlanner(topology);
        planner.groups.forEach(planner::repairGroup);
        List<PlannedGroup> shards = planner.groups.stream()
                .filter(group -> Groups.isShard(group.id))
                .toList();
        planner.balanceReplicas(shards);
        balanceLeaders(shards);
        Topology.Builder result = topology.toBuilder().clearPlacements();
        for (PlannedGroup group : planner.groups) {
            result.addPlacementsBuilder()
                    .setGroupId(group.id)
                    .addAllVoterIds(group.voters.stream().map(node -> node.id).toList());
        }
        return result.build();
    }

    private void repairGroup(PlannedGroup group) {
        long eligibleCount =
                nodes.values().stream().filter(node -> node.canVoteIn(group)).count();
        long voterCount = group.id == Groups.FEED && eligibleCount >= LARGE_FEED_REPLICA_COUNT
                ? LARGE_FEED_REPLICA_COUNT
                : Math.min(REPLICA_COUNT, eligibleCount);
        for (PlannedNode voter : List.copyOf(group.voters)) {
            if (!voter.canVoteIn(group)) {
                group.removeVoter(voter);
            }
        }
        while (group.voters.size() > voterCount) {
            group.removeVoter(Collections.min(group.voters.reversed(), Comparator.comparing(PlannedNode::isUsable)));
        }
        while (group.voters.size() < voterCount) {
            group.addVoter(Objects.requireNonNull(findCandidate(group, null)));
        }
        for (PlannedNode voter : List.copyOf(group.voters.reversed())) {
            PlannedNode candidate = findCandidate(group, voter);
            if (candidate != null && candidate.isUsable() && shouldReplace(group, voter, candidate)) {
                group.removeVoter(voter);
                group.addVoter(candidate);
            }
        }
    }

    private static boolean shouldReplace(PlannedGroup group, PlannedNode voter, PlannedNode candidate) {
        long usableCount = group.voters.stream().filter(PlannedNode::isUsable).count();
        return voter.member.getLost()
                || (!voter.isUsable() && usableCount < Topologies.getMajority(group.voters.size()))
                || group.countSameDomain(candidate, voter) < group.countSameDomain(voter, voter);
    }

    /** Returns the best node to join {@code group}, instead of {@code replaced} if that is given. */
    private @Nullable PlannedNode findCandidate(PlannedGroup group, @Nullable PlannedNode replaced) {
        return nodes.values().stream()
                .filter(node -> node.canVoteIn(group) && !group.voters.contains(node))
                .min(Comparator.<PlannedNode, Boolean>comparing(node -> !node.isUsable())
                        .thenComparingInt(node -> group.countSameDomain(node, replaced))
                        .thenComparingInt(node -> node.shardCount)
                        .thenComparingInt(node -> group.countNewPeers(node, replaced)))
                .orElse(null);
    }

    /** Each move lowers the sum of the squared replica counts, so the loop ends. */
    private void balanceReplicas(List<PlannedGroup> shards) {
        for (Move move = findMove(shards); move != null; move = findMove(shards)) {
            move.shard.removeVoter(move.source);
            move.shard.addVoter(move.target);
        }
    }

    private @Nullable Move findMove(List<PlannedGroup> shards) {
        List<PlannedNode> targets = nodes.values().stream()
                .filter(node -> node.isUsable() && node.canVoteIn(shards.getFirst()))
                .sorted(Comparator.comparingInt(node -> node.shardCount))
                .toList();
        for (PlannedNode target : targets) {
            List<Move> moves = new ArrayList<>();
            for (PlannedGroup shard : shards) {
                for (PlannedNode source : shard.voters) {
                    if (source.shardCount > target.shardCount + 1
                            && !shard.voters.contains(target)
                            && shard.countSameDomain(target, source) <= shard.countSameDomain(source, source)) {
                        moves.add(new Move(shard, source, target));
                    }
                }
            }
            if (!moves.isEmpty()) {
                return Collections.min(
                        moves,
                        Comparator.<Move>comparingInt(move -> -move.source.shardCount)
                                .thenComparingInt(move -> move.shard.countNewPeers(target, move.source)));
            }
        }
        return null;
    }

    /** Orders the voters so that nodes lead equally many shards, and a leader's shards have different successors. */
    private static void balanceLeaders(List<PlannedGroup> shards) {
        shards.forEach(shard -> shard.voters.getFirst().leaderCount++);
        for (boolean changed = true; changed; ) {
            changed = false;
            for (PlannedGroup shard : shards) {
                PlannedNode leader = shard.voters.getFirst();
                PlannedNode leastLoaded =
                        Collections.min(shard.voters, Comparator.comparingInt(node -> node.leaderCount));
                if (leader.leaderCount > leastLoaded.leaderCount + 1) {
                    leader.leaderCount--;
                    leastLoaded.leaderCount++;
                    Collections.swap(shard.voters, 0, shard.voters.indexOf(leastLoaded));
                    changed = true;
                }
            }
        }
        Map<String, Integer> rotationByLeader = new HashMap<>();
        for (PlannedGroup shard : shards) {
            List<PlannedNode> followers = shard.voters.subList(1, shard.voters.size());
            followers.sort(Comparator.comparing(node -> node.id));
            Collections.rotate(followers, rotationByLeader.merge(shard.voters.getFirst().id, 1, Integer::sum));
        }
    }

    private record Move(PlannedGroup shard, PlannedNode source, PlannedNode target) {}

    private static final class PlannedNode {
        final Member member;
        final String id;
        final String failureDomain;
        final Map<String, Integer> sharedShardCounts = new HashMap<>();
        int shardCount;
        int leaderCount;

        PlannedNode(Member member) {
            this.member = member;
            id = Topologies.getId(member);
            failureDomain =
                    member.getNode().getSite().isEmpty() ? id : member.getNode().getSite();
        }

        boolean canVoteIn(PlannedGroup group) {
            return !member.getRemoving() && Topologies.hasRole(member, Topologies.getVoterRole(group.id));
        }

        boolean isUsable() {
            return !member.getLost() && !member.getNode().getDrained();
        }
    }

    private static final class PlannedGroup {
        final int id;
        final List<PlannedNode> voters = new ArrayList<>();

        PlannedGroup(int id) {
            this.id = id;
        }

        void addVoter(PlannedNode node) {
            updateCounts(node, 1);
            voters.add(node);
        }

        void removeVoter(PlannedNode node) {
            voters.remove(node);
            updateCounts(node, -1);
        }

        int countSameDomain(PlannedNode node, @Nullable PlannedNode excluded) {
            return (int) voters.stream()
                    .filter(voter -> !voter.equals(excluded) && voter.failureDomain.equals(node.failureDomain))
                    .count();
        }

        int countNewPeers(PlannedNode node, @Nullable PlannedNode excluded) {
            return (int) voters.stream()
                    .filter(voter -> !voter.equals(excluded) && node.sharedShardCounts.getOrDefault(voter.id, 0) == 0)
                    .count();
        }

        private void updateCounts(PlannedNode node, int delta) {
            if (Groups.isShard(id)) {
                node.shardCount += delta;
                for (PlannedNode voter : voters) {
                    node.sharedShardCounts.merge(voter.id, delta, Integer::sum);
                    voter.sharedShardCounts.merge(node.id, delta, Integer::sum);
                }
            }
        }
    }
}

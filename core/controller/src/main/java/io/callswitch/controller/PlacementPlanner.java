package io.callswitch.controller;

import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Sites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the voters of every group, moving few replicas. In descending priority, a placement has only usable nodes,
 * distinct sites, distinct hosts, equal replica counts, and few distinct peers per node (copysets). A shard's first voter
 * is its preferred leader, and that voter's site is the shard's home.
 */
final class PlacementPlanner {
    private static final int REPLICA_COUNT = 3;
    private static final int LARGE_FEED_REPLICA_COUNT = 5;
    private static final int SITE_WEIGHT = LARGE_FEED_REPLICA_COUNT + 1;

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
        int voterCount = selectVoterCount(group);
        for (PlannedNode voter : List.copyOf(group.voters)) {
            if (!voter.canVoteIn(group)) {
                group.removeVoter(voter);
            }
        }
        while (group.voters.size() > voterCount) {
            group.removeVoter(Collections.min(
                    group.voters.reversed(),
                    Comparator.comparing(PlannedNode::isUsable)
                            .thenComparingInt(voter -> -group.measureColocation(voter, voter))));
        }
        while (group.voters.size() < voterCount) {
            group.addVoter(Objects.requireNonNull(findCandidate(group, null)));
        }
        replaceVoters(
                group,
                (voter, candidate) -> group.measureColocation(candidate, voter) < group.measureColocation(voter, voter)
                        || (needsReplacement(group, voter)
                                && group.countSameSite(candidate, voter) <= group.countSameSite(voter, voter)));
        // Only a majority is worth two voters in one site. A lost voter that no node of a further site can replace
        // stays placed.
        replaceVoters(group, (voter, _) -> !voter.isUsable() && !group.hasUsableMajority());
        if (!Groups.isShard(group.id)) {
            group.voters.sort(Comparator.comparing(PlannedNode::isVotingOnly));
        }
    }

    /** The feed has five voters unless that would put a majority in one site, and three would not. */
    private int selectVoterCount(PlannedGroup group) {
        Map<String, Integer> countsBySite = new HashMap<>();
        nodes.values().stream()
                .filter(node -> node.canVoteIn(group))
                .forEach(node -> countsBySite.merge(node.site, 1, Integer::sum));
        int maxCountPerSite = countsBySite.size() < REPLICA_COUNT ? Integer.MAX_VALUE : LARGE_FEED_REPLICA_COUNT / 2;
        int eligibleCount = countsBySite.values().stream()
                .mapToInt(count -> Math.min(count, maxCountPerSite))
                .sum();
        return group.id == Groups.FEED && eligibleCount >= LARGE_FEED_REPLICA_COUNT
                ? LARGE_FEED_REPLICA_COUNT
                : Math.min(REPLICA_COUNT, eligibleCount);
    }

    /** {@code shouldReplace} gets each voter and its best replacement, if that is usable. */
    private void replaceVoters(PlannedGroup group, BiPredicate<PlannedNode, PlannedNode> shouldReplace) {
        for (PlannedNode voter : List.copyOf(group.voters.reversed())) {
            PlannedNode candidate = findCandidate(group, voter);
            if (candidate != null && candidate.isUsable() && shouldReplace.test(voter, candidate)) {
                group.removeVoter(voter);
                group.addVoter(candidate);
            }
        }
    }

    private static boolean needsReplacement(PlannedGroup group, PlannedNode voter) {
        return voter.member.getLost() || (!voter.isUsable() && !group.hasUsableMajority());
    }

    /** Returns the best node to join {@code group}, instead of {@code replaced} if that is given. */
    private @Nullable PlannedNode findCandidate(PlannedGroup group, @Nullable PlannedNode replaced) {
        return nodes.values().stream()
                .filter(node -> node.canVoteIn(group) && !group.voters.contains(node))
                .min(Comparator.<PlannedNode, Boolean>comparing(node -> !node.isUsable())
                        .thenComparingInt(node -> group.measureColocation(node, replaced))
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
                            && shard.measureColocation(target, source) <= shard.measureColocation(source, source)) {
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
        for (PlannedGroup shard : shards) {
            shard.voters.sort(Comparator.comparing(PlannedNode::isVotingOnly));
            shard.voters.getFirst().leaderCount++;
        }
        for (boolean changed = true; changed; ) {
            changed = false;
            for (PlannedGroup shard : shards) {
                PlannedNode leader = shard.voters.getFirst();
                PlannedNode leastLoaded = Collections.min(
                        shard.voters,
                        Comparator.comparing(PlannedNode::isVotingOnly).thenComparingInt(node -> node.leaderCount));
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
            followers.sort(Comparator.comparing(PlannedNode::isVotingOnly));
        }
    }

    private record Move(PlannedGroup shard, PlannedNode source, PlannedNode target) {}

    private static final class PlannedNode {
        final Member member;
        final String id;
        final String site;
        final String host;
        final Map<String, Integer> sharedShardCounts = new HashMap<>();
        int shardCount;
        int leaderCount;

        PlannedNode(Member member) {
            this.member = member;
            id = Topologies.getId(member);
            site = Sites.getSite(member.getNode());
            host = member.getNode().getPeerAddress().replaceFirst(":[0-9]+$", "");
        }

        boolean isVotingOnly() {
            return member.getNode().getVotingOnly();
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

        boolean hasUsableMajority() {
            return voters.stream().filter(PlannedNode::isUsable).count() >= Topologies.getMajority(voters.size());
        }

        int countSameSite(PlannedNode node, @Nullable PlannedNode excluded) {
            return measureColocation(node, excluded) / SITE_WEIGHT;
        }

        /** Counts the voters but {@code excluded} that share the site of {@code node}, and with a lower weight, its host too. */
        int measureColocation(PlannedNode node, @Nullable PlannedNode excluded) {
            int colocation = 0;
            for (PlannedNode voter : voters) {
                if (!voter.equals(excluded) && voter.site.equals(node.site)) {
                    colocation += SITE_WEIGHT + (voter.host.equals(node.host) ? 1 : 0);
                }
            }
            return colocation;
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

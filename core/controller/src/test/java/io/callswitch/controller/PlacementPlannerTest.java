package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
    @ParameterizedTest
    @CsvSource({"3, 3, 2", "4, 4, 3", "7, 7, 6", "24, 3, 2", "25, 25, 8", "96, 3, 2"})
    void balancesReplicasAndLeadersInCopysets(int nodeCount, int domainCount, int maxPeerCount) {
        var topology = createTopology(nodeCount, domainCount);
        var shards = getShardVoters(topology);

        assertThat(getSpread(shards.stream().flatMap(List::stream))).isLessThanOrEqualTo(1);
        assertThat(getSpread(shards.stream().map(List::getFirst))).isLessThanOrEqualTo(2);
        assertThat(shards)
                .allSatisfy(voters -> assertThat(voters)
                        .map(id -> Topologies.findMember(topology, id).getNode().getSite())
                        .hasSize(3)
                        .doesNotHaveDuplicates());
        for (var member : topology.getMembersList()) {
            var peerCount = shards.stream()
                            .filter(voters -> voters.contains(Topologies.getId(member)))
                            .flatMap(List::stream)
                            .distinct()
                            .count()
                    - 1;
            assertThat(peerCount).isLessThanOrEqualTo(maxPeerCount);
        }
    }

    @Test
    void movesOnlyTheAddedNodesShare() {
        var before = createTopology(6, 6);
        var after = getShardVoters(TopologyChanges.putNode(before, createNode(7, 7)));
        var original = getShardVoters(before);

        var addedVoters = IntStream.range(0, 192)
                .boxed()
                .flatMap(shard -> after.get(shard).stream()
                        .filter(id -> !original.get(shard).contains(id)));
        assertThat(addedVoters).containsOnly("switch-7").hasSize(192 * 3 / 7);
    }

    @Test
    void movesNothingForOneDrainAndKeepsMajorityForTwo() {
        var topology = createTopology(6, 6);
        var oneDrained = TopologyChanges.setDrained(topology, "switch-1", true);
        assertThat(oneDrained.getPlacementsList()).isEqualTo(topology.getPlacementsList());

        assertThat(getShardVoters(TopologyChanges.setDrained(oneDrained, "switch-2", true)))
                .noneMatch(voters -> voters.containsAll(List.of("switch-1", "switch-2")));
    }

    @Test
    void rejectsDrainAndRemovalThatCostFaultTolerance() {
        var topology = TopologyChanges.setDrained(createTopology(3, 3), "switch-1", true);

        assertThatThrownBy(() -> TopologyChanges.setDrained(topology, "switch-2", true))
                .hasMessageContaining("without a majority");
        assertThatThrownBy(() -> TopologyChanges.startRemoval(topology, "switch-1"))
                .hasMessageContaining("add its replacement first");
    }

    @Test
    void givesEvenSplitToLowestNodeIdAndIgnoresUnreachableDrainedNodes() {
        var topology = createTopology(4, 4);
        assertThat(SwitchMajority.isMajorityReachable(topology, Set.of("switch-1", "switch-4")::contains))
                .isTrue();
        assertThat(SwitchMajority.isMajorityReachable(topology, Set.of("switch-2", "switch-3")::contains))
                .isFalse();

        var drained = TopologyChanges.setDrained(topology, "switch-1", true);
        assertThat(SwitchMajority.isMajorityReachable(drained, Set.of("switch-2", "switch-3")::contains))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"'a,a,b,b,c,c', 5", "'a,a,a,a,a,b,c', 3", "'a,a,a,b,b,b,b,c', 5"})
    void leavesEveryGroupAMajorityWithoutAnyOneSite(String sites, int feedVoterCount) {
        List<ClusterNode> nodes = createNodes(sites.split(",", -1));
        Topology topology = TopologyChanges.createTopology(nodes, 192);

        assertThat(new ControllerGenesis(nodes, 192, List.of()).listSiteWarnings())
                .isEmpty();
        assertThat(topology.getPlacementsList())
                .filteredOn(placement -> placement.getGroupId() == Groups.FEED)
                .allMatch(placement -> placement.getVoterIdsCount() == feedVoterCount);
    }

    @Test
    void warnsOfBothOfTwoSites() {
        assertThat(new ControllerGenesis(createNodes("a", "a", "b", "b"), 192, List.of()).listSiteWarnings())
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("site a would stop the whole cluster, 96 shards"),
                        warning -> assertThat(warning).contains("site b would stop 96 shards"));
    }

    @Test
    void separatesHostsWithinOneSite() {
        List<ClusterNode> nodes = createNodes("a", "a", "a", "a", "a", "a").stream()
                .map(node -> node.toBuilder()
                        .setPeerAddress("host-" + (node.getId().charAt(7) - '1') / 2 + ":"
                                + node.getId().charAt(7))
                        .build())
                .toList();

        assertThat(getShardVoters(TopologyChanges.createTopology(nodes, 24)))
                .allSatisfy(voters ->
                        assertThat(voters).map(id -> (id.charAt(7) - '1') / 2).doesNotHaveDuplicates());
    }

    @Test
    void prefersNoLeaderInAVotingOnlySiteAndMarksItsNewNodes() {
        Topology topology = TopologyChanges.assignSites(
                TopologyChanges.createTopology(createNodes("c", "a", "a", "b", "b"), 192),
                List.of(new SiteAssignment("c", List.of(), true)));
        topology = TopologyChanges.putNode(
                topology, createNode(6, 6).toBuilder().setSite("c").build());

        assertThat(getShardVoters(topology))
                .allSatisfy(voters -> assertThat(voters.getLast()).isIn("switch-1", "switch-6"));
        assertThat(getSpread(getShardVoters(topology).stream().map(List::getFirst)))
                .isLessThanOrEqualTo(2);
    }

    @Test
    void countsAnEvenlySplitSiteForNeitherSide() {
        Topology topology = TopologyChanges.createTopology(createNodes("a", "a", "b", "b", "c", "c"), 1);

        assertThat(SwitchMajority.isOnline(
                        topology, id -> !Set.of("switch-1", "switch-3").contains(id)))
                .isTrue();
        for (int mask = 0; mask < 64; mask++) {
            int side = mask;
            Predicate<String> isOnSide = id -> (side >> (id.charAt(7) - '1') & 1) == 1;
            assertThat(SwitchMajority.isOnline(topology, isOnSide))
                    .isNotEqualTo(SwitchMajority.isOnline(topology, isOnSide.negate()));
        }
    }

    static List<ClusterNode> createNodes(String... sites) {
        return IntStream.range(0, sites.length)
                .mapToObj(index -> createNode(index + 1, 0).toBuilder()
                        .setSite(sites[index])
                        .build())
                .toList();
    }

    private static long getSpread(Stream<String> nodeIds) {
        var counts = nodeIds.collect(Collectors.groupingBy(id -> id, Collectors.counting()))
                .values();
        return Collections.max(counts) - Collections.min(counts);
    }

    private static List<List<String>> getShardVoters(Topology topology) {
        return topology.getPlacementsList().stream()
                .filter(placement -> Groups.isShard(placement.getGroupId()))
                .map(placement -> List.copyOf(placement.getVoterIdsList()))
                .toList();
    }

    private static Topology createTopology(int nodeCount, int domainCount) {
        return TopologyChanges.createTopology(
                IntStream.rangeClosed(1, nodeCount)
                        .mapToObj(number -> createNode(number, number % domainCount))
                        .toList(),
                192);
    }

    static ClusterNode createNode(int number, int domain) {
        return ClusterNode.newBuilder()
                .setId("switch-" + number)
                .setPeerAddress("host-" + number + ":1")
                .setSite("host-" + domain)
                .addRoles(Role.SWITCH)
                .addRoles(Role.SEQUENCER)
                .build();
    }
}

package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.testkit.LinkConditions;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteTest {
    private ControllerCluster cluster;

    @Test
    void survivesTheLossOfASiteWithMostNodesAndCopiesNothing() {
        cluster = createCluster("east", "east", "east", "east", "central", "west");
        Topology topology = getTopology(5);

        IntStream.rangeClosed(1, 4).forEach(number -> cluster.getMachine(number).losePower());
        cluster.simulation.runFor(40_000_000);

        ClusterStatus status = cluster.waitForStatus(5, current -> current.offlineShardCount() == 0);
        assertThat(getTopology(5)).isEqualTo(topology);
        assertThat(status.warnings())
                .contains(
                        "Site east is down. Its replicas are not replaced until it returns or its nodes are removed.",
                        "The loss of site west would stop the whole cluster, 12 shards, the feed, the controller.");

        IntStream.rangeClosed(1, 4).forEach(cluster::startNode);
        cluster.waitForStatus(5, current -> current.warnings().isEmpty() && countOwnedShards(current, 0) == 8);
        assertThat(getTopology(5)).isEqualTo(topology);
    }

    @Test
    void replacesALostNodeOnlyWithinItsSite() {
        cluster = createCluster("east", "east", "east", "central", "central", "west");
        cluster.getMachine(1).losePower();
        cluster.waitForStatus(2, status -> status.nodes().get(1).replicaCount() == 6);
        cluster.startNode(1);
        cluster.waitForStatus(
                2,
                status -> status.warnings().isEmpty() && status.nodes().get(1).replicaCount() == 4);

        cluster.getMachine(6).losePower();
        cluster.waitForStatus(2, status -> status.nodes().get(5).state() == ClusterStatus.State.LOST);

        assertThat(getTopology(2).getPlacementsList())
                .allSatisfy(placement -> assertThat(placement.getVoterIdsList()).contains("switch-6"));
    }

    @Test
    void warnsUntilTheReplicasHaveMovedToTheAssignedSites() {
        cluster = new ControllerCluster(6);
        List<SiteAssignment> assignments = List.of(
                new SiteAssignment("east", List.of("switch-1", "switch-2"), null),
                new SiteAssignment("central", List.of("switch-3", "switch-4"), null),
                new SiteAssignment("west", List.of("switch-5", "switch-6"), null));
        cluster.simulation
                .getNetwork()
                .setConditions(LinkConditions.createDefault().withDelay(20_000, 20_000));

        assertSuccess(callback -> cluster.getAdmin(1).assignSites(assignments, callback));

        ClusterStatus moving = cluster.waitForResult(cluster.getAdmin(1)::readStatus);
        assertThat(moving.warnings())
                .anyMatch(warning -> warning.matches("The loss of site east would stop \\d+ shard.*"));
        cluster.waitForStatus(1, status -> status.warnings().isEmpty() && ControllerCluster.isBalanced(status));
        cluster.getMachine(1).losePower();
        cluster.getMachine(2).losePower();
        cluster.simulation.runFor(3_000_000);
        assertThat(cluster.waitForResult(cluster.getAdmin(3)::readStatus).offlineShardCount())
                .isZero();
    }

    @Test
    void drainsOneSiteWithoutMovingAReplica() {
        cluster = createCluster("east", "central", "west", "east", "central", "west");
        Topology topology = getTopology(2);

        assertSuccess(callback -> cluster.getAdmin(2).drainSite("east", callback));

        ClusterStatus status = cluster.waitForResult(cluster.getAdmin(2)::readStatus);
        assertThat(status.sites().getFirst().state()).isEqualTo(SiteStatus.State.DRAINED);
        assertThat(countOwnedShards(status, 0)).isZero();
        assertThat(getTopology(2).getPlacementsList()).isEqualTo(topology.getPlacementsList());
        assertThat(cluster.<Result<Long>>waitForResult(
                        callback -> cluster.getAdmin(2).drainSite("north", callback)))
                .asString()
                .contains("no site north");

        assertSuccess(callback -> cluster.getAdmin(2).undrainSite("east", callback));
        cluster.waitForStatus(2, ControllerCluster::isBalanced);
    }

    @Test
    void leadsFromAVotingOnlySiteOnlyUntilAnotherVoterHasCaughtUp() {
        cluster = createCluster("east", "west", "third");
        cluster.waitForStatus(1, status -> status.activeFormat() >= 4);
        var votingOnly = List.of(new SiteAssignment("third", List.of(), true));
        assertSuccess(callback -> cluster.getAdmin(1).assignSites(votingOnly, callback));
        cluster.waitForStatus(1, status -> countOwnedShards(status, 0) == 6 && countOwnedShards(status, 1) == 6);

        // Only the third site has the controller's last entry, so it must win that election.
        cluster.getMachine(2).losePower();
        cluster.simulation.runFor(2_000_000);
        assertSuccess(callback -> cluster.getAdmin(1).assignSites(votingOnly, callback));
        cluster.getMachine(1).losePower();
        cluster.startNode(2);

        cluster.waitForStatus(
                3,
                status -> countOwnedShards(status, 1) == 12
                        && "switch-2".equals(status.controllerLeaderId())
                        && "switch-2".equals(status.feedLeaderId()));
    }

    @Test
    void leadsTheFeedFromTheSiteWithTheLowestWorstRoundTrip() {
        cluster = createCluster("east", "central", "west");
        setRoundTrip(1, 2, 30_000);
        setRoundTrip(2, 3, 45_000);
        setRoundTrip(1, 3, 70_000);
        cluster.waitForStatus(1, status -> "switch-2".equals(status.feedLeaderId()));
        assertThat(cluster.controllers.get(1).getSites().getRoundTripMicros("switch-3"))
                .isBetween(70_000L, 72_000L);
        assertThat(cluster.controllers.get(1).getSites().getSite("switch-3")).isEqualTo("west");

        cluster.getMachine(2).losePower();
        cluster.simulation.runFor(3_000_000);
        cluster.startNode(2);
        cluster.waitForStatus(1, status -> "switch-2".equals(status.feedLeaderId()));

        long term = cluster.replications.get(2).getLog(Groups.FEED).getTerm();
        cluster.simulation.runFor(30_000_000);
        assertThat(cluster.replications.get(2).getLog(Groups.FEED).getTerm()).isEqualTo(term);
    }

    @Test
    void returnsNoLeadershipToASiteWhileItsLinksFlap() {
        cluster = createCluster("east", "central", "west");
        setRoundTrip(1, 2, 30_000);
        setRoundTrip(2, 3, 45_000);
        setRoundTrip(1, 3, 70_000);
        cluster.simulation.runFor(15_000_000);

        for (int cutCount = 1; cutCount <= 5; cutCount++) {
            cluster.simulation.getNetwork().isolate("switch-2");
            cluster.simulation.runFor(2_000_000);
            cluster.simulation.getNetwork().heal();
            cluster.simulation.runFor(6_000_000);
            assertThat(cluster.replications.get(2).getLogs().stream().anyMatch(ReplicatedLog::isLeader))
                    .isEqualTo(cutCount == 1);
        }
        cluster.waitForStatus(1, ControllerCluster::isBalanced);
    }

    @Test
    void delaysTheReturnOfShardsWhileAThirdSiteIsNewlyLost() {
        cluster = createCluster("east", "central", "west");
        setRoundTrip(1, 2, 30_000);
        setRoundTrip(2, 3, 45_000);
        setRoundTrip(1, 3, 70_000);
        cluster.simulation.runFor(15_000_000);
        cluster.controllers.get(1).setWarmingUp(true);
        cluster.simulation.getNetwork().isolate("switch-1");
        cluster.simulation.runFor(2_000_000);
        cluster.simulation.getNetwork().heal();
        cluster.simulation.runFor(5_000_000);

        cluster.getMachine(2).losePower();
        cluster.simulation.runFor(3_000_000);
        long shardCount = countLedShards(1);
        cluster.controllers.get(1).setWarmingUp(false);
        cluster.simulation.runFor(50_000_000);
        assertThat(countLedShards(1)).isEqualTo(shardCount);

        cluster.simulation.runFor(15_000_000);
        assertThat(countLedShards(1)).isGreaterThan(shardCount);
    }

    @Test
    void returnsShardsToARestartedSiteAfterItsWarmUp() {
        cluster = createCluster("east", "central", "west");
        cluster.getMachine(1).losePower();
        cluster.simulation.runFor(2_000_000);
        cluster.startNode(1);
        cluster.simulation.runFor(500_000);
        cluster.controllers.get(1).setWarmingUp(true);
        cluster.simulation.runFor(10_000_000);
        assertThat(countLedShards(1)).isZero();

        cluster.controllers.get(1).setWarmingUp(false);
        cluster.simulation.runFor(2_500_000);
        assertThat(countLedShards(1)).isPositive();
        cluster.waitForStatus(1, ControllerCluster::isBalanced);
    }

    private long countLedShards(int number) {
        return cluster.replications.get(number).getLogs().stream()
                .filter(log -> Groups.isShard(log.getGroupId()) && log.isLeader())
                .count();
    }

    private static ControllerCluster createCluster(String... sites) {
        List<ClusterNode> nodes = PlacementPlannerTest.createNodes(sites);
        var created = new ControllerCluster(nodes, nodes.size());
        created.waitForStatus(1, status -> status.warnings().isEmpty());
        return created;
    }

    private static int countOwnedShards(ClusterStatus status, int siteIndex) {
        return status.sites().get(siteIndex).nodes().stream()
                .mapToInt(ClusterStatus.NodeStatus::ownedShardCount)
                .sum();
    }

    private Topology getTopology(int number) {
        return cluster.controllers.get(number).getState().getTopology();
    }

    private void setRoundTrip(int first, int second, long micros) {
        LinkConditions conditions = LinkConditions.createDefault().withDelay(micros / 2, micros / 2 + 500);
        cluster.simulation.getNetwork().setConditions("switch-" + first, "switch-" + second, conditions);
        cluster.simulation.getNetwork().setConditions("switch-" + second, "switch-" + first, conditions);
    }

    private void assertSuccess(Consumer<Consumer<Result<Long>>> operation) {
        assertThat(cluster.waitForResult(operation)).isInstanceOf(Result.Success.class);
    }
}

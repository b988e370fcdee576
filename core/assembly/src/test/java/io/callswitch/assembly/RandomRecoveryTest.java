package io.callswitch.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.Event;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Loses disks under traffic while the survivors lag, recovers, and repeats that on the recovered cluster. */
class RandomRecoveryTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("recovery.firstSeed", 1);
        return LongStream.concat(
                LongStream.range(firstSeed, firstSeed + Long.getLong("recovery.seedCount", 5)),
                LongStream.of(40, 59, 153));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsJournalsCompleteAfterLossOfSwitchDisks(long seed) {
        var cluster = new TestCluster(seed, seed % 3 == 0 ? 3 : 5, ReplicationSettings.createSmall());
        var traffic = new TestTraffic(cluster);
        for (int iteration = 0; iteration < 2; iteration++) {
            loseAndRecover(cluster, traffic, pickNodes(cluster, listVoters(cluster, 0), 2));
        }
        traffic.verifyAndEndCalls();
        DeliveredEvents.verifyJournals(cluster.readFeed("gateway-1"));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryCallAfterLossOfFeedDisks(long seed) {
        var cluster = new TestCluster(seed, 3, ReplicationSettings.createSmall());
        var traffic = new TestTraffic(cluster);
        for (int iteration = 0; iteration < 2; iteration++) {
            loseAndRecover(cluster, traffic, pickNodes(cluster, cluster.gatewayIds, 3));
        }
        traffic.verifyAndEndCalls();
        assertThat(cluster.delivered.listDistinctEvents())
                .noneMatch(event -> event.getReason() == Event.Reason.DATA_LOSS);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recoversFeedAndShardsInTurn(long seed) {
        var cluster = new TestCluster(
                seed, 5, seed % 4 < 2 ? ReplicationSettings.createSmall() : ReplicationSettings.createDefault());
        var traffic = new TestTraffic(cluster);
        loseAndRecover(cluster, traffic, pickNodes(cluster, listVoters(cluster, 0), 2));
        loseAndRecover(cluster, traffic, pickNodes(cluster, cluster.gatewayIds, 3));
        loseAndRecover(cluster, traffic, pickNodes(cluster, listVoters(cluster, 1), 2));
        traffic.verifyAndEndCalls();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recoversFeedAndShardsAtOnce(long seed) {
        var cluster = new TestCluster(seed, 5, ReplicationSettings.createSmall());
        var traffic = new TestTraffic(cluster);
        // The learner holds all that was delivered, so the checks of identities apply to this loss too.
        List<String> lostNodeIds = new ArrayList<>(pickNodes(cluster, listVoters(cluster, 0), 2));
        traffic.runActions(300);
        cluster.simulation.getNetwork().partition(cluster.switchIds, cluster.gatewayIds.subList(0, 3));
        traffic.runActions(100);
        lostNodeIds.addAll(pickNodes(cluster, cluster.gatewayIds.subList(0, 3), 2));
        cluster.loseDisks(lostNodeIds);
        cluster.simulation.getNetwork().heal();
        cluster.recoverGroups();
        traffic.runActions(100);
        traffic.verifyAndEndCalls();
        DeliveredEvents.verifyJournals(cluster.readFeed("gateway-1"));
    }

    private static void loseAndRecover(TestCluster cluster, TestTraffic traffic, List<String> lostNodeIds) {
        RandomGenerator random = cluster.simulation.getRandom();
        traffic.runActions(200);
        // Each partition leaves a survivor, the feed, the phones or the other side of a join behind the lost nodes.
        for (SimulatedMachine machine : cluster.simulation.getMachines()) {
            if (!lostNodeIds.contains(machine.getId()) && random.nextBoolean()) {
                lostNodeIds.forEach(nodeId -> cluster.simulation.getNetwork().blockLink(nodeId, machine.getId()));
                traffic.runActions(random.nextInt(80));
            }
        }
        Map<String, SimulatedDisk.Backup> oldDisks = cluster.loseDisks(lostNodeIds);
        cluster.simulation.getNetwork().heal();
        cluster.recoverGroups();
        int confirmedCount = traffic.confirmedResults.size();
        traffic.runActions(100);
        assertThat(traffic.confirmedResults.size()).isGreaterThan(confirmedCount);
        if (random.nextBoolean()) {
            cluster.restoreDisk(lostNodeIds.getFirst(), Objects.requireNonNull(oldDisks.get(lostNodeIds.getFirst())));
            cluster.waitUntilServing();
        }
    }

    private static List<String> listVoters(TestCluster cluster, int shard) {
        String ownerId = cluster.getOwnerId(shard);
        return Objects.requireNonNull(cluster.getNode(ownerId).getReplication().getLog(shard)).getMembers().stream()
                .map(ReplicatedLog.MemberStatus::nodeId)
                .toList();
    }

    private static List<String> pickNodes(TestCluster cluster, List<String> nodeIds, int minCount) {
        List<String> shuffled = new ArrayList<>(nodeIds);
        Collections.shuffle(shuffled, cluster.simulation.getRandom());
        return shuffled.subList(0, cluster.simulation.getRandom().nextInt(4) == 0 ? shuffled.size() : minCount);
    }
}

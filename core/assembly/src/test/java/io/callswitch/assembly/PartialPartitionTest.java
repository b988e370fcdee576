package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.shard.CallView;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartialPartitionTest {
    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);

    @BeforeEach
    void waitForBalancedLeaders() {
        cluster.simulation.runFor(20 * SECOND);
    }

    @Test
    void deliversEveryShardWhileOneSwitchNodeCannotReachTheFeed() {
        cluster.simulation.getNetwork().partition(List.of("switch-3"), cluster.gatewayIds.subList(0, 3));
        long leaderChangeCount = cluster.countLeaderChanges();
        cluster.simulation.runFor(4 * SECOND);
        for (int count = 0; count < 200; count++) {
            long offset = cluster.getFeed("gateway-2").getEndOffset();
            traffic.createCall();
            cluster.simulation.runFor(SECOND / 10);
            assertThat(cluster.getFeed("gateway-2").getEndOffset()).isGreaterThan(offset);
        }
        assertThat(cluster.countLeaderChanges()).isEqualTo(leaderChangeCount);
    }

    @Test
    void evenSplitGoesToTheHalfWithMostSequencers() {
        var split = new TestCluster(1, 6, ReplicationSettings.createDefault());
        var splitTraffic = new TestTraffic(split);
        split.simulation.getNetwork().isolate("switch-1", "switch-2", "switch-3", "gateway-1");
        split.simulation.runFor(3 * SECOND);
        assertThat(split.switchIds)
                .filteredOn(id -> split.getNode(id).getController().isOnline())
                .containsExactly("switch-4", "switch-5", "switch-6");
        splitTraffic.runActions(50);
        split.simulation.runFor(SECOND);
        assertThat(splitTraffic.confirmedResults)
                .isNotEmpty()
                .allMatch(result -> split.delivered.hasCall(result.getCallId()));
    }

    @Test
    void isolatedOwnerAmongSixSwitchNodesReportsOfflineInTime() {
        var large = new TestCluster(1, 6, ReplicationSettings.createDefault());
        large.simulation.runFor(20 * SECOND);
        String callId = new TestTraffic(large).createCall().getCallId();
        String ownerId = large.getOwnerId(CallIds.parseShard(callId));

        large.simulation.getNetwork().isolate(ownerId);
        long startMicros = large.simulation.getNowMicros();
        CallView view = large.waitForValue(
                callback -> large.getNode(ownerId).getCallRequests().readCall("test", callId, callback));

        assertThat(view.offline()).isTrue();
        assertThat(large.simulation.getNowMicros() - startMicros).isLessThanOrEqualTo(800_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway-3", "gateway-4", "switch-3"})
    void rebuildsEmptyDiskWhileItsLinkToTheControllerLeaderIsCut(String nodeId) {
        String leaderId = cluster.getOwnerId(Groups.CONTROLLER);
        assertThat(leaderId).isNotEqualTo(nodeId);
        cluster.simulation.getNetwork().partition(List.of(nodeId), List.of(leaderId));
        cluster.simulation.runFor(3 * SECOND);

        cluster.loseDisks(List.of(nodeId));
        cluster.simulation.runFor(30 * SECOND);

        assertThat(cluster.getNode(nodeId).isReady()).isTrue();
    }

    @Test
    void movesNoShardWhenNoSwitchNodeCanReachTheFeed() {
        List<String> ownerIds = getOwnerIds();
        cluster.simulation.getNetwork().partition(cluster.switchIds, cluster.gatewayIds);
        for (int step = 0; step < 200; step++) {
            if (step == 100) {
                cluster.simulation.getNetwork().heal();
            }
            cluster.simulation.runFor(SECOND / 10);
            assertThat(getOwnerIds()).isEqualTo(ownerIds);
        }
    }

    private List<String> getOwnerIds() {
        return IntStream.range(0, TestCluster.SHARD_COUNT)
                .mapToObj(shard -> String.valueOf(
                        cluster.getNode("switch-1").getReplication().getLeaderId(shard)))
                .toList();
    }
}

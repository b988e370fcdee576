package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.testkit.LinkConditions;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations in these tests are simulated time. */
class StallTest {
    private static final int SHARD_COUNT = 24;
    private static final long DELAY_MICROS = 1_000;
    /** The shortest interval of the ticks, resends and progress reports. */
    private static final long TIMER_MICROS = 50_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noActionWaitsForTimerDuringDrains(long seed) {
        var meter = new StallMeter(seed, SHARD_COUNT, DELAY_MICROS);
        for (int groupId : new int[] {Groups.FEED, 0}) {
            Runnable drain = () -> startDrain(meter.cluster, meter.cluster.getOwnerId(groupId));
            assertThat(meter.measureStallMicros(drain, SECOND / 4))
                    .as("group %d", groupId)
                    .isBetween(DELAY_MICROS, TIMER_MICROS);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noActionWaitsForTimerAfterKills(long seed) {
        var meter = new StallMeter(seed, SHARD_COUNT, DELAY_MICROS);
        for (int groupId : new int[] {Groups.FEED, 0}) {
            Runnable kill = meter.cluster.simulation.getMachine(meter.cluster.getOwnerId(groupId))::crash;
            assertThat(meter.measureStallMicros(kill, SECOND / 4))
                    .as("group %d", groupId)
                    .isBetween(DELAY_MICROS, TIMER_MICROS);
        }
    }

    @Test
    void slowDrainServesEachShardUntilItsHandoff() {
        var cluster = new TestCluster(1, 3, 192, NodeSettings.createDefault());
        cluster.simulation
                .getNetwork()
                .setConditions(LinkConditions.createDefault().withDelay(40_000, 40_000));
        Node node = cluster.getNode("switch-2");
        startDrain(cluster, "switch-2");
        cluster.simulation.runUntil(node.getController()::isHandingOff, SECOND);
        long startMicros = cluster.simulation.getNowMicros();
        cluster.simulation.runUntil(() -> !node.getController().isHandingOff(), 10 * SECOND);

        assertThat(node.getReplication().getLogs()).noneMatch(ReplicatedLog::isLeader);
        assertThat(cluster.simulation.getNowMicros() - startMicros).isGreaterThan(2 * SECOND);
    }

    @Test
    void shardsReturnToARestartedNodeAtAGrowingRate() {
        var cluster = new TestCluster(1, 3, 192, NodeSettings.createDefault());
        cluster.simulation.getMachine("switch-2").crash();
        cluster.simulation.runFor(SECOND);
        cluster.startNode("switch-2");
        LongSupplier ledCount = () -> IntStream.range(0, 192)
                .mapToObj(cluster.getNode("switch-1").getReplication()::getLeaderId)
                .filter("switch-2"::equals)
                .count();

        cluster.simulation.runUntil(() -> ledCount.getAsLong() > 0, 10 * SECOND);
        cluster.simulation.runFor(2 * SECOND);
        assertThat(ledCount.getAsLong()).isBetween(6L, 12L);
        cluster.simulation.runFor(6 * SECOND);
        assertThat(ledCount.getAsLong()).isEqualTo(64);
    }

    private static void startDrain(TestCluster cluster, String nodeId) {
        cluster.getEntryNode().getController().getAdmin().drainNode(nodeId, _ -> {});
    }
}

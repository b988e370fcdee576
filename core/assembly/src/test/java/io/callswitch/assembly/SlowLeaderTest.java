package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicationSettings;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that is short of CPU or bandwidth sends late, but never misses enough heartbeats to count as failed. */
class SlowLeaderTest {
    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);
    private final List<String> nodeIds = Stream.concat(cluster.switchIds.stream(), cluster.gatewayIds.stream())
            .toList();

    @ParameterizedTest
    @ValueSource(longs = {60_000, 150_000, 300_000})
    void delaysNoCallOnceTheFeedHasMoved(long delayMicros) {
        cluster.setSendDelay("switch-3", delayMicros);
        cluster.setSendDelay(getFeedLeaderId(), delayMicros);
        createCalls(4);

        for (int count = 0; count < 100; count++) {
            long startMicros = cluster.simulation.getNowMicros();
            String callId = traffic.createCall().getCallId();
            cluster.simulation.runUntil(() -> cluster.delivered.hasCall(callId), SECOND);
            assertThat(cluster.simulation.getNowMicros() - startMicros).isLessThan(50_000);
        }
    }

    @Test
    void returnsShardsLaterEachTimeThatTheyMakeTheirNodeSlow() {
        List<String> placedOwnerIds = cluster.getOwnerIds();
        for (int holdSeconds : List.of(15, 45)) {
            cluster.setSendDelay("switch-3", 100_000);
            createCalls(2);
            cluster.setSendDelay("switch-3", 100);
            cluster.simulation.runFor(holdSeconds * SECOND);
            assertThat(cluster.getOwnerIds()).doesNotContain("switch-3");
            cluster.simulation.runFor(6 * SECOND);
            assertThat(cluster.getOwnerIds()).isEqualTo(placedOwnerIds);
        }
    }

    @Test
    void keepsLeadershipAfterFiveSlowTicks() {
        String leaderId = getFeedLeaderId();
        long term = getFeedTerm();
        cluster.setSendDelay(leaderId, 60_000);
        traffic.runActions(250);
        cluster.setSendDelay(leaderId, 100);
        createCalls(4);

        assertThat(getFeedTerm()).isEqualTo(term);
    }

    @Test
    void movesLeadershipAfterRepeatedPausesButNotAfterOne() {
        String leaderId = getFeedLeaderId();
        long term = getFeedTerm();
        cluster.setSendDelay(leaderId, 20_000);
        for (int pauseCount : List.of(1, 3)) {
            assertThat(getFeedTerm()).isEqualTo(term);
            for (int count = 0; count < pauseCount; count++) {
                createCalls(1);
                cluster.simulation.getMachine(leaderId).pause();
                cluster.simulation.runFor(300_000);
                cluster.simulation.getMachine(leaderId).resume();
            }
            createCalls(4);
        }

        assertThat(getFeedLeaderId()).isNotEqualTo(leaderId);
    }

    @Test
    void keepsLeadershipWhenTheOnlyFollowerIsTheSlowNode() {
        assertThat(getFeedLeaderId()).isEqualTo("gateway-1");
        long term = getFeedTerm();
        cluster.simulation.getMachine("gateway-2").crash();
        cluster.setSendDelay("gateway-3", 100_000);
        createCalls(6);

        assertThat(getFeedTerm()).isEqualTo(term);
    }

    @Test
    void movesNothingWhenEveryNodeIsSlow() {
        long leaderChangeCount = cluster.countLeaderChanges();
        for (int step = 0; step < 30; step++) {
            for (String nodeId : nodeIds) {
                cluster.setSendDelay(
                        nodeId,
                        step % 3 == 2 ? 100 : cluster.simulation.getRandom().nextLong(40_000, 120_000));
            }
            createCalls(1);
        }
        assertThat(cluster.countLeaderChanges()).isEqualTo(leaderChangeCount);
    }

    private void createCalls(int durationSeconds) {
        for (int count = 0; count < 100 * durationSeconds; count++) {
            cluster.submitCommand("", traffic.createOriginate().build(), _ -> {});
            cluster.simulation.runFor(SECOND / 100);
        }
    }

    private String getFeedLeaderId() {
        return cluster.getOwnerId(Groups.FEED);
    }

    private long getFeedTerm() {
        return Objects.requireNonNull(cluster.getEntryNode().getReplication().getLog(Groups.FEED))
                .getTerm();
    }
}

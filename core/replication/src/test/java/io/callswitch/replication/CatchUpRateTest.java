package io.callswitch.replication;

import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.storage.StorageSettings;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The voter c, in a distant site, returns with a backlog of 12 MB in three groups. Durations are simulated time. */
class CatchUpRateTest {
    private static final List<Integer> GROUP_IDS = List.of(0, 1, 2);
    private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[40_000]);

    private final Scenario scenario =
            new Scenario(1, VOTERS, ReplicationSettings.createDefault(), StorageSettings.createDefault());

    @BeforeEach
    void createBacklog() {
        GROUP_IDS.forEach(groupId -> scenario.cluster.createGroup(groupId, VOTERS, List.of(), null));
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
        List<ClusterNode> nodes = VOTERS.stream()
                .map(id ->
                        ClusterNode.newBuilder().setId(id).setSite("site-" + id).build())
                .toList();
        scenario.getReplication("a").setSites(new Sites("a", nodes, _ -> 30_000), Set.of());
        scenario.network.isolate("c");
        proposeFor(SECOND);
        scenario.network.heal();
    }

    @Test
    void idleLeaderSendsFourMegabytesASecondForAllGroups() {
        scenario.simulation.runFor(2 * SECOND);
        assertThat(countMissingBytes()).isBetween(2_000_000L, 6_000_000L);

        scenario.simulation.runFor(2 * SECOND);
        assertThat(countMissingBytes()).isZero();
    }

    @Test
    void backlogShrinksUnderALoadAboveThatRate() {
        proposeFor(3 * SECOND / 2);

        assertThat(countMissingBytes()).isLessThan(500_000);
    }

    @Test
    void voterIsReadyOnlyOnceItIsCloseToTheLeader() {

        scenario.network.isolate("c");
        proposeFor(2 * SECOND);
        scenario.network.heal();

        do {
            proposeFor(10_000);
        } while (!scenario.getReplication("c").isReady());

        assertThat(countMissingBytes()).isLessThan(4_000_000);
    }

    @Test
    void voterThatTheMajorityNeedsHasNoLimit() {
        scenario.simulation.runFor(SECOND / 5);
        scenario.getMachine("b").crash();
        scenario.simulation.runFor(SECOND / 2);

        assertThat(countMissingBytes()).isZero();
    }

    /** Proposes 12 MB a second. */
    private void proposeFor(long durationMicros) {
        for (long micros = 0; micros < durationMicros; micros += 10_000) {
            GROUP_IDS.forEach(groupId -> scenario.getStateMachine("a", groupId).proposePayload(PAYLOAD));
            scenario.simulation.runFor(10_000);
        }
    }

    private long countMissingBytes() {
        return PAYLOAD.size()
                * GROUP_IDS.stream()
                        .mapToLong(groupId -> getLastIndex("a", groupId) - getLastIndex("c", groupId))
                        .sum();
    }

    private long getLastIndex(String nodeId, int groupId) {
        return scenario.cluster.getNode(nodeId).storage().openGroup(groupId).getLastIndex();
    }
}

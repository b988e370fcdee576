package io.callswitch.replication;

import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.testkit.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageCostTest {
    @Test
    void sendsOneBatchPerFollowerForAllGroupsAndNoCommitNotice() {
        Scenario scenario = startGroups(0, 20);
        List<Envelope> sent = recordMessages(scenario);

        IntStream.range(0, 20)
                .forEach(groupId -> scenario.getStateMachine("a", groupId).proposePayload(scenario.createPayload()));
        scenario.simulation.runFor(50_000);

        // One append and one acknowledgment for each of b, c and d.
        assertThat(sent.stream().map(MessageCostTest::getGroupMessageCount).filter(count -> count > 0))
                .containsExactly(20, 20, 20, 20, 20, 20);
    }

    @Test
    void busyLeaderWithOneFollowerSyncsItsDeferredEntriesInTheNextRound() {
        Scenario scenario = startGroups(0, 1);
        scenario.getMachine("c").pause();

        for (int i = 0; i < 20; i++) {
            long index = scenario.getStateMachine("a", 0).proposePayload(scenario.createPayload());
            scenario.simulation.runFor(8_000);

            assertThat(scenario.getStateMachine("a", 0).lastIndex).isEqualTo(index);
        }
    }

    @Test
    void sendsCommitIndexAtOnceIfStateMachineNeedsIt() {
        Scenario scenario = startGroups(-1, 0);

        long index = scenario.getStateMachine("a", -1).proposePayload(scenario.createPayload());
        scenario.simulation.runFor(5_000);

        assertThat(scenario.cluster.getNodeIds())
                .allMatch(nodeId -> scenario.getStateMachine(nodeId, -1).lastIndex == index);
    }

    @Test
    void learnerAppliesEachEntryAtOnceAndSyncsSeveralTogether() {
        Scenario scenario = startGroups(-1, 0);
        var metrics = scenario.getMachine("d").getProcess().getMetrics();
        double previousSyncCount = metrics.getValue("wal_syncs");

        for (int i = 0; i < 40; i++) {
            long index = scenario.getStateMachine("a", -1).proposePayload(ByteString.copyFromUtf8("entry"));
            scenario.simulation.runFor(5_000);
            assertThat(scenario.getStateMachine("d", -1).lastIndex).isEqualTo(index);
        }

        assertThat(metrics.getValue("wal_syncs") - previousSyncCount).isBetween(5.0, 15.0);
    }

    @Test
    void sendsNoEntriesWhileAFollowerRefusesThem() {
        Scenario scenario = startGroups(0, 1);
        scenario.getStateMachine("c").acceptingEntries = false;
        scenario.commitEntries(3);
        scenario.simulation.runFor(50_000);
        List<Envelope> sent = recordMessages(scenario);

        scenario.commitEntries(3);
        scenario.simulation.runFor(SECOND);

        assertThat(sent.stream()
                        .filter(envelope -> envelope.receiverId().equals("c"))
                        .flatMap(envelope -> SentMessage.readMessages(envelope).stream()))
                .isNotEmpty()
                .allMatch(message -> message.parseEntries().isEmpty());
        scenario.getStateMachine("c").acceptingEntries = true;
        scenario.waitUntilApplied("c");
    }

    @Test
    void sendsOnlyBoundedHeartbeatsWhenHundredNodesAreIdle() {
        List<String> nodeIds =
                IntStream.range(0, 100).mapToObj(i -> "node-" + i).toList();
        var scenario = new Scenario(1, nodeIds);
        scenario.cluster.createGroup(-2, nodeIds.subList(0, 3), nodeIds.subList(3, 100), null);
        for (int groupId = 0; groupId < 66; groupId++) {
            int firstIndex = groupId % 33 * 3;
            scenario.cluster.createGroup(groupId, nodeIds.subList(firstIndex, firstIndex + 3), List.of(), null);
        }
        scenario.cluster.startNodes();
        scenario.simulation.runFor(3 * SECOND);
        List<Envelope> sent = recordMessages(scenario);

        scenario.simulation.runFor(6 * SECOND);

        assertThat(scenario.cluster.areActiveNodesReady()).isTrue();
        assertThat(scenario.getCount("elections")).isEqualTo(67);
        assertThat(sent.stream().mapToInt(MessageCostTest::getGroupMessageCount).sum())
                .isZero();
        assertThat(sent.size() / nodeIds.size() / 6)
                .as("heartbeats per node and second")
                .isBetween(1, 110);
    }

    private static Scenario startGroups(int firstGroupId, int endGroupId) {
        var scenario = new Scenario(1, List.of("a", "b", "c", "d"));
        IntStream.range(firstGroupId, endGroupId)
                .forEach(groupId -> scenario.cluster.createGroup(groupId, VOTERS, List.of("d"), null));
        scenario.cluster.startNodes();
        scenario.simulation.runFor(3 * SECOND);
        return scenario;
    }

    private static List<Envelope> recordMessages(Scenario scenario) {
        List<Envelope> sent = new ArrayList<>();
        scenario.network.addInterceptor(sent::add);
        return sent;
    }

    private static int getGroupMessageCount(Envelope envelope) {
        return SentMessage.readMessages(envelope).size();
    }
}

package io.callswitch.replication;

import static io.callswitch.replication.Scenario.GROUP;
import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.callswitch.replication.message.Append;
import io.callswitch.replication.message.AppendReply;
import io.callswitch.storage.proto.LogEntry;
import io.callswitch.testkit.MessageInterceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogReplicationTest {
    private final Scenario scenario = Scenario.startGroup(2);
    private final List<Boolean> readResults = new ArrayList<>();

    @Test
    void newLeaderAppliesOnlyEntriesThatFollowerKnowsToBeCommitted() {
        // No entry is committed until b has received both, whatever the message delays are.
        VOTERS.forEach(id -> scenario.getMachine(id).getDisk().setStalled(true));
        long committedIndex = scenario.proposeEntry("a");
        scenario.dropMessages((envelope, message) -> envelope.receiverId().equals("b")
                && message.view() instanceof Append append
                && append.getCommitIndex() >= committedIndex);
        scenario.dropMessages(
                (_, message) -> message.view() instanceof AppendReply reply && reply.getIndex() > committedIndex);
        scenario.waitUntil(() -> scenario.getStore("b").getLastIndex() == committedIndex);
        scenario.waitUntil(() -> scenario.cluster.getNode("b").storage().getSyncDelayMicros() > 0);
        long uncommittedIndex = scenario.proposeEntry("a");
        scenario.waitUntil(() -> scenario.getStore("b").getLastIndex() == uncommittedIndex);
        VOTERS.forEach(id -> scenario.getMachine(id).getDisk().setStalled(false));
        scenario.simulation.runFor(SECOND);
        assertThat(scenario.getStore("b").getLastIndex()).isEqualTo(uncommittedIndex);
        assertThat(scenario.getLog("b").getAppliedIndex()).isLessThan(committedIndex);

        scenario.getStateMachine("c").acceptingEntries = false;
        scenario.getMachine("a").crash();
        scenario.simulation.runFor(5 * SECOND);

        assertThat(scenario.getLog("b").getAppliedIndex()).isEqualTo(committedIndex);
        assertThat(scenario.getLog("b").isLeader()).isFalse();
    }

    @Test
    void followersRefuseEntriesThatChangedInTransit() {
        MessageInterceptor corruption = scenario.replaceMessages((_, message) -> {
            byte[] bytes = message.bytes().toByteArray();
            if (!message.parseEntries().isEmpty()) {
                bytes[bytes.length - 1] = 0;
            }
            return ByteString.copyFrom(bytes);
        });
        long index = scenario.getStateMachine("a").proposePayload(ByteString.copyFromUtf8("payload"));
        scenario.simulation.runFor(SECOND);
        assertThat(scenario.getStore("b").getLastIndex()).isLessThan(index);
        assertThat(scenario.getLog("a").getAppliedIndex()).isLessThan(index);
        assertThat(scenario.getCount("corrupt_appends")).isPositive();

        scenario.network.removeInterceptor(corruption);
        scenario.waitUntil(() -> scenario.getLog("b").getAppliedIndex() == index);
    }

    @Test
    void commitsOnlyAfterMajorityHasSynced() {
        scenario.getMachine("a").getDisk().setStalled(true);
        scenario.getMachine("b").getDisk().setStalled(true);
        long index = scenario.proposeEntry("a");
        scenario.simulation.runFor(SECOND);
        assertThat(scenario.getLog("a").getAppliedIndex()).isLessThan(index);

        scenario.getMachine("b").getDisk().setStalled(false);
        scenario.simulation.runFor(10_000);

        assertThat(scenario.getLog("a").getAppliedIndex()).isEqualTo(index);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void keepsEntryWhenPowerFailsAtItsCommit(int voterCount) {
        List<String> nodeIds = VOTERS.subList(0, voterCount);
        var group = new Scenario(3, nodeIds);
        group.cluster.createGroup(GROUP, nodeIds, List.of(), null);
        group.cluster.startNodes();
        for (int i = 0; i < 20; i++) {
            long index = group.commitEntries(1);
            nodeIds.forEach(nodeId -> group.getMachine(nodeId).losePower());
            group.cluster.startNodes();

            assertThat(group.getStateMachine(group.waitForLeader()).lastIndex).isEqualTo(index);
        }
    }

    @Test
    void servesNoReadBeforeCommittingInItsTerm() {
        long index = scenario.commitEntries(1);
        var filter =
                scenario.dropMessages((_, message) -> !message.parseEntries().isEmpty());
        scenario.getMachine("a").crash();
        scenario.simulation.runFor(500_000);
        String leaderId = scenario.getReplication("d").getLeaderId(GROUP);
        scenario.getLog(leaderId).confirmLeadership(readResults::add);
        scenario.simulation.runFor(SECOND);
        assertThat(scenario.getLog(leaderId).isLeader()).isFalse();
        assertThat(readResults).isEmpty();

        scenario.network.removeInterceptor(filter);
        scenario.waitUntil(() -> !readResults.isEmpty());

        assertThat(readResults).containsExactly(true);
        assertThat(scenario.getStateMachine(leaderId).lastIndex).isEqualTo(index);
    }

    @Test
    void commitsEntryOfEarlierTermOnlyWithOneOfItsOwn() {
        long term = scenario.getLog("a").getTerm();
        scenario.network.isolate("a");
        long index = scenario.proposeEntry("a");
        IntStream.range(0, 20).forEach(_ -> scenario.proposeEntry("a"));
        scenario.dropMessages((envelope, message) ->
                message.parseBody().hasVoteRequest() && !envelope.senderId().equals("a"));
        scenario.dropMessages(
                (_, message) -> message.parseEntries().stream().anyMatch(entry -> entry.getTerm() > term));
        scenario.simulation.runFor(SECOND);

        scenario.network.heal();
        scenario.simulation.runFor(2 * SECOND);

        assertThat(VOTERS).allMatch(nodeId -> scenario.getStore(nodeId).getLastIndex() >= index);
        assertThat(scenario.getLog("a").getAppliedIndex()).isLessThan(index);
    }

    @Test
    void failsReadOnIsolatedLeader() {
        scenario.network.isolate("a", "d");
        scenario.getLog("a").confirmLeadership(readResults::add);
        scenario.waitUntil(() -> !readResults.isEmpty());

        assertThat(readResults).containsExactly(false);
    }

    @Test
    void neverExposesDivergentSuffixOfDeposedLeader() {
        long commonIndex = scenario.commitEntries(1);
        scenario.network.isolate("a");
        ByteString divergent = ByteString.copyFromUtf8("divergent");
        IntStream.range(0, 5).forEach(_ -> scenario.getStateMachine("a").proposePayload(divergent));
        scenario.waitForLeaderOtherThan("a");
        long lastIndex = scenario.commitEntries(8);

        scenario.network.heal();
        List<LogEntry> exposed = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            scenario.getLog("a").readAppliedEntries(commonIndex, 1 << 20, exposed::addAll);
            scenario.simulation.runFor(200);
        }

        assertThat(scenario.getStateMachine("a").lastIndex).isEqualTo(lastIndex);
        assertThat(exposed).isNotEmpty().noneMatch(entry -> entry.getPayload().equals(divergent));
        assertThat(scenario.getCount("log_truncations")).isEqualTo(1);
    }

    @Test
    void boundsProposalsAndBytesInFlightWhileFollowersStall() {
        var flow = ReplicationSettings.createSmall().flow();
        scenario.getMachine("b").getDisk().setStalled(true);
        scenario.getMachine("c").getDisk().setStalled(true);
        while (scenario.getLog("a").canPropose()) {
            scenario.proposeEntry("a");
        }
        scenario.getLog("a").requestResumeCallback();
        scenario.simulation.runFor(SECOND);
        assertThat(scenario.getLog("a").getLogBytes()).isLessThan(2L * flow.maxUnappliedBytes());
        assertThat(scenario.getLog("b").getLogBytes())
                .isBetween((long) flow.maxInFlightBytes(), 2L * flow.maxInFlightBytes());

        scenario.getMachine("b").getDisk().setStalled(false);
        scenario.simulation.runFor(SECOND);

        assertThat(scenario.getStateMachine("a").resumeCount).isEqualTo(1);
    }

    @Test
    void appliesCommittedEntriesAfterRestartWithoutLeader() {
        long index = scenario.commitEntries(3);
        scenario.simulation.runFor(SECOND);
        VOTERS.forEach(nodeId -> scenario.getMachine(nodeId).crash());
        scenario.restartNode("d");
        scenario.simulation.runFor(2 * SECOND);

        assertThat(scenario.getLog("d").getAppliedIndex()).isEqualTo(index);
        assertThat(scenario.getReplication("d").isReady()).isFalse();
    }

    @Test
    void refusesSecondGenesisOfGroup() {
        var stopped = new Scenario(1, List.of("a"));
        stopped.cluster.createGroup(Scenario.GROUP, List.of("a"), List.of(), null);

        assertThatThrownBy(() -> stopped.cluster.createGroup(Scenario.GROUP, List.of("a"), List.of(), null))
                .hasMessageContaining("Group 0 already exists");
    }
}

package io.callswitch.replication;

import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.replication.message.AppendReply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that needs immediate commits, led by a. */
class ConditionalCommitTest {
    private static final int GROUP = -1;

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void voterAppliesAnEntryWithNoReplyOnceItAndTheLeaderHaveSynced(String stalledNodeId) {
        Scenario scenario = startGroup(VOTERS);
        scenario.dropMessages((_, message) -> message.view() instanceof AppendReply);
        scenario.getMachine(stalledNodeId).getDisk().setStalled(true);

        long index = proposeEntry(scenario);
        scenario.simulation.runFor(SECOND / 2);
        assertThat(scenario.getStateMachine("b", GROUP).lastIndex).isLessThan(index);

        scenario.getMachine(stalledNodeId).getDisk().setStalled(false);
        scenario.simulation.runFor(SECOND / 20);
        assertThat(scenario.getStateMachine("b", GROUP).lastIndex).isEqualTo(index);
        assertThat(scenario.getStateMachine("a", GROUP).lastIndex).isLessThan(index);
    }

    @Test
    void twoSyncsAmongFourVotersCommitNothing() {
        Scenario scenario = startGroup(List.of("a", "b", "c", "d"));
        List.of("c", "d")
                .forEach(nodeId -> scenario.getMachine(nodeId).getDisk().setStalled(true));

        long index = proposeEntry(scenario);
        scenario.simulation.runFor(SECOND);

        assertThat(scenario.invariants.getHighestAppliedIndex(GROUP)).isLessThan(index);
    }

    @Test
    void entryThatOnlyAVoterHasAppliedSurvivesTheLossOfThatVoter() {
        Scenario scenario = startGroup(VOTERS);
        var filter = scenario.dropMessages((envelope, message) ->
                message.view() instanceof AppendReply || envelope.receiverId().equals("c"));
        long index = proposeEntry(scenario);
        scenario.waitUntil(() -> scenario.getStateMachine("b", GROUP).lastIndex == index);

        VOTERS.forEach(nodeId -> scenario.getMachine(nodeId).losePower());
        scenario.network.removeInterceptor(filter);
        List.of("a", "c").forEach(scenario.cluster::startNode);
        scenario.simulation.runFor(10 * SECOND);

        assertThat(scenario.getStateMachine("c", GROUP).lastIndex).isEqualTo(index);
    }

    private static Scenario startGroup(List<String> voterIds) {
        var scenario = new Scenario(1, voterIds);
        scenario.cluster.createGroup(GROUP, voterIds, List.of(), null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
        return scenario;
    }

    private static long proposeEntry(Scenario scenario) {
        return scenario.getStateMachine("a", GROUP).proposePayload(scenario.createPayload());
    }
}

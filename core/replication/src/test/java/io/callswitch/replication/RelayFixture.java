package io.callswitch.replication;

import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** A group with enough traffic that its leader {@code a} reaches the learners through relays. */
abstract class RelayFixture {
    final Scenario scenario;
    private final int groupId;
    private final List<String> learnerIds;

    RelayFixture(int groupId, List<String> learnerIds) {
        this.groupId = groupId;
        this.learnerIds = learnerIds;
        scenario = new Scenario(
                1, Stream.concat(VOTERS.stream(), learnerIds.stream()).toList());
    }

    @BeforeEach
    final void startRelaying() {
        scenario.cluster.createGroup(groupId, VOTERS, learnerIds, null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
        proposeEntries(100);
        assertThat(scenario.getCount("appends_relayed")).isPositive();
    }

    /** Proposes one entry every 10 ms, and returns the last index 10 ms after its proposal. */
    final long proposeEntries(int count) {
        long index = 0;
        for (int i = 0; i < count; i++) {
            index = scenario.getStateMachine("a", groupId).proposePayload(scenario.createPayload());
            scenario.simulation.runFor(10_000);
        }
        return index;
    }

    final List<Long> getAppliedIndexes(List<String> nodeIds) {
        return nodeIds.stream()
                .map(nodeId -> scenario.getStateMachine(nodeId, groupId).lastIndex)
                .toList();
    }
}

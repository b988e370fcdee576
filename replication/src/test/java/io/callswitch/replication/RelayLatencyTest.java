package io.callswitch.replication;

import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The delay of relayed learners, in simulated time, in a group that needs immediate commits as the feed does. */
class RelayLatencyTest {
    private static final int GROUP = -1;
    private static final long ENTRY_INTERVAL_MICROS = 10_000;
    private static final List<String> LEARNERS = List.of("d", "e", "f", "g", "h", "i");

    private final Scenario scenario =
            new Scenario(1, Stream.concat(VOTERS.stream(), LEARNERS.stream()).toList());

    @BeforeEach
    void startRelaying() {
        scenario.cluster.createGroup(GROUP, VOTERS, LEARNERS, null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
        proposeEntriesFor(1_000_000);
        assertThat(scenario.getCount("appends_relayed")).isPositive();
    }

    @Test
    void learnersApplyTheLastEntryWithoutWaitingForAnother() {
        assertLearnersApplied(proposeEntriesFor(1_000_000));
    }

    @Test
    void replacesARelayThatCannotReachItsLearner() {
        scenario.network.blockLink("b", "d");

        assertLearnersApplied(proposeEntriesFor(500_000));
        assertThat(scenario.getCount("relay_timeouts")).isEqualTo(1);
    }

    @Test
    void replacesAPausedVoterBeforeItsFailureTimeout() {
        scenario.getMachine("b").pause();

        assertLearnersApplied(proposeEntriesFor(450_000));
    }

    /** Returns the last index, one entry interval after its proposal. */
    private long proposeEntriesFor(long durationMicros) {
        long index = 0;
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += ENTRY_INTERVAL_MICROS) {
            index = scenario.getStateMachine("a", GROUP).proposePayload(scenario.createPayload());
            scenario.simulation.runFor(ENTRY_INTERVAL_MICROS);
        }
        return index;
    }

    private void assertLearnersApplied(long index) {
        assertThat(LEARNERS)
                .map(nodeId -> scenario.getStateMachine(nodeId, GROUP).lastIndex)
                .containsOnly(index);
    }
}

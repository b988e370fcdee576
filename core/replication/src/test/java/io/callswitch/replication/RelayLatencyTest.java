package io.callswitch.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.testkit.LinkConditions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delay of relayed learners, in simulated time, in a group that needs immediate commits as the feed does. */
class RelayLatencyTest extends RelayFixture {
    private static final int GROUP = -1;
    private static final List<String> LEARNERS = List.of("d", "e", "f", "g", "h", "i");

    RelayLatencyTest() {
        super(GROUP, LEARNERS);
    }

    @Test
    void learnersApplyTheLastEntryWithoutWaitingForAnother() {
        assertLearnersApplied(proposeEntries(100));
    }

    @Test
    void replacesARelayThatCannotReachItsLearner() {
        scenario.network.blockLink("b", "d");

        assertLearnersApplied(proposeEntries(50));
        assertThat(scenario.getCount("relay_timeouts")).isEqualTo(1);
    }

    @Test
    void replacesAPausedVoterBeforeItsFailureTimeout() {
        scenario.getMachine("b").pause();

        assertLearnersApplied(proposeEntries(45));
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c", "d"})
    void pausedRelayDelaysOtherLearnersByUnder100Millis(String relayId) {
        scenario.getMachine(relayId).pause();

        assertOtherLearnersApplied(relayId, proposeEntries(10));
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "d"})
    void relayThatPausesRepeatedlyDelaysOtherLearnersOnce(String relayId) {
        for (int pauseIndex = 0; pauseIndex < 10; pauseIndex++) {
            scenario.getMachine(relayId).pause();
            long index = proposeEntries(9);
            if (pauseIndex > 0) {
                assertOtherLearnersApplied(relayId, index);
            }
            scenario.getMachine(relayId).resume();
            proposeEntries(200);
        }
        assertThat(scenario.getCount("relay_timeouts")).isEqualTo(1);
    }

    @Test
    void replacesAVoterThatProgressesButIsLate() {
        scenario.network.setConditions("a", "b", LinkConditions.createDefault().withDelay(350_000, 350_000));
        proposeEntries(100);

        for (int step = 0; step < 30; step++) {
            assertLearnersApplied(proposeEntries(10));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "d"})
    void replacesARelayThatReceivesQuicklyAndSendsSlowly(String relayId) {
        LinkConditions slow = LinkConditions.createDefault().withDelay(150_000, 150_000);
        LEARNERS.forEach(learnerId -> scenario.network.setConditions(relayId, learnerId, slow));
        proposeEntries(300);

        for (int step = 0; step < 30; step++) {
            assertLearnersApplied(proposeEntries(10));
        }
    }

    private void assertOtherLearnersApplied(String excludedId, long index) {
        assertThat(getAppliedIndexes(LEARNERS.stream()
                        .filter(nodeId -> !nodeId.equals(excludedId))
                        .toList()))
                .containsOnly(index);
    }

    private void assertLearnersApplied(long index) {
        assertThat(getAppliedIndexes(LEARNERS)).containsOnly(index);
    }
}

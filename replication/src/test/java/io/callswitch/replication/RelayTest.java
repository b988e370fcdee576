package io.callswitch.replication;

import static io.callswitch.replication.Scenario.GROUP;
import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.testkit.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayTest {
    private static final List<String> LEARNERS = List.of("d", "e", "f", "g", "h", "i");

    private final Scenario scenario =
            new Scenario(1, Stream.concat(VOTERS.stream(), LEARNERS.stream()).toList());

    @BeforeEach
    void startRelaying() {
        scenario.cluster.createGroup(GROUP, VOTERS, LEARNERS, null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
        proposeEntries(100);
        assertThat(scenario.getCount("appends_relayed")).isPositive();
    }

    @Test
    void leaderSendsEachEntryOncePerVoterAndOncePerRelay() {
        List<Envelope> sent = new ArrayList<>();
        scenario.network.addInterceptor(sent::add);

        long lastIndex = proposeEntries(100);

        assertLearnersApplied(lastIndex);
        assertThat(sent.stream()
                        .filter(envelope -> envelope.senderId().equals("a"))
                        .mapToInt(RelayTest::countEntries)
                        .sum())
                .isEqualTo(4 * 100);
    }

    @Test
    void servesLearnerDirectlyWhenOnlyItsRelayCannotReachIt() {
        scenario.network.blockLink("b", "d");

        assertLearnersApplied(proposeEntries(50));
        assertThat(scenario.getCount("relay_timeouts")).isEqualTo(1);
    }

    @Test
    void servesLearnersDirectlyBeforePausedRelayTimesOut() {
        scenario.getMachine("b").pause();

        assertLearnersApplied(proposeEntries(45));
    }

    @Test
    void stopsRelayingWhenTrafficDrops() {
        scenario.simulation.runFor(6 * SECOND);
        long relayedCount = scenario.getCount("appends_relayed");

        assertLearnersApplied(proposeEntries(1));
        assertThat(scenario.getCount("appends_relayed")).isEqualTo(relayedCount);
    }

    private static int countEntries(Envelope envelope) {
        var batch = (PeerBatch) envelope.message();
        return batch.getLogMessages().getContentsCount()
                + batch.getMessagesList().stream()
                        .mapToInt(message -> message.getRelayRequest().getContentsCount())
                        .sum();
    }

    /** Proposes one entry every 10 ms, and returns the last index. */
    private long proposeEntries(int count) {
        long index = 0;
        for (int i = 0; i < count; i++) {
            index = scenario.proposeEntry("a");
            scenario.simulation.runFor(10_000);
        }
        return index;
    }

    private void assertLearnersApplied(long index) {
        LEARNERS.forEach(nodeId -> assertThat(scenario.getStateMachine(nodeId).lastIndex)
                .as(nodeId)
                .isEqualTo(index));
    }
}

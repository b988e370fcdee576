package io.callswitch.replication;

import static io.callswitch.replication.Scenario.GROUP;
import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.replication.message.AppendReply;
import io.callswitch.testkit.LinkConditions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTest extends RelayFixture {
    private static final List<String> LEARNERS = List.of("d", "e", "f", "g", "h", "i", "j", "k", "l", "m");

    RelayTest() {
        super(GROUP, LEARNERS);
    }

    @Test
    void noNodeSendsAnEntryMoreThanTwice() {
        Map<String, Integer> sentCounts = countSentEntries();

        assertLearnersApplied(proposeEntries(100));

        assertThat(sentCounts)
                .containsEntry("a", 2 * 100)
                .allSatisfy((_, count) -> assertThat(count).isLessThanOrEqualTo(2 * 100));
    }

    @Test
    void choosesAnotherRelayWhenOnlyItsRelayCannotReachALearner() {
        Map<String, Integer> sentCounts = countSentEntries();
        scenario.network.blockLink("b", "d");

        assertLearnersApplied(proposeEntries(80));

        assertThat(scenario.getCount("relay_timeouts")).isEqualTo(1);
        assertThat(sentCounts).containsEntry("a", 2 * 80);
    }

    @Test
    void servesALearnerThatOnlyTheLeaderReaches() {
        Stream.concat(Stream.of("b", "c"), LEARNERS.stream().skip(1))
                .forEach(nodeId -> scenario.network.blockLink(nodeId, "d"));

        assertLearnersApplied(proposeEntries(200));
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "d"})
    void routesAroundAPausedRelayBeforeItTimesOut(String pausedId) {
        scenario.getMachine(pausedId).pause();

        long lastIndex = proposeEntries(45);

        assertApplied(
                LEARNERS.stream().filter(nodeId -> !nodeId.equals(pausedId)).toList(), lastIndex);
    }

    @Test
    void learnersThatFellBehindCatchUpWithNoEntryFromTheLeader() {
        Map<String, Integer> sentCounts = countSentEntries();
        LEARNERS.forEach(nodeId -> scenario.getMachine(nodeId).pause());
        proposeEntries(100);
        LEARNERS.forEach(nodeId -> scenario.getMachine(nodeId).resume());

        assertLearnersApplied(proposeEntries(100));

        assertThat(sentCounts).containsEntry("a", 2 * 200);
    }

    @Test
    void slowLearnersAddNoCopyToAnyVoter() {
        LinkConditions slow = LinkConditions.createDefault().withDelay(250_000, 250_000);
        for (String learnerId : LEARNERS) {
            Stream.concat(Stream.of("b", "c"), LEARNERS.stream())
                    .forEach(relayId -> scenario.network.setConditions(relayId, learnerId, slow));
        }
        proposeEntries(500);
        Map<String, Integer> sentCounts = countSentEntries();

        proposeEntries(500);

        assertThat(sentCounts).containsEntry("a", 2 * 500);
        // A change of relay repeats the entries that were in flight.
        assertThat(sentCounts.get("b") + sentCounts.get("c")).isLessThan(5 * 500);
    }

    @Test
    void leafThatIsFarBehindReplacesNoRelay() {
        // Each relay of the first level looks slow, and its leaves are 0.3 s behind it with no delay of their own.
        LinkConditions slow = LinkConditions.createDefault().withDelay(300_000, 300_000);
        LEARNERS.forEach(relayId -> LEARNERS.forEach(leafId -> scenario.network.setConditions(relayId, leafId, slow)));
        long index = proposeEntries(500);
        List<String> firstLevelIds = LEARNERS.stream()
                .filter(nodeId -> getAppliedIndexes(List.of(nodeId)).getFirst() >= index - 2)
                .toList();
        assertThat(firstLevelIds).hasSizeGreaterThanOrEqualTo(2);

        for (int step = 0; step < 100; step++) {
            long lastIndex = proposeEntries(10);
            assertThat(getAppliedIndexes(firstLevelIds)).allMatch(appliedIndex -> appliedIndex >= lastIndex - 2);
        }
    }

    @Test
    void noLearnerStaysBehindALateRelayAfterManySwaps() {
        Map<String, Integer> sentCounts = countSentEntries();
        for (int round = 0; round < 20; round++) {
            proposeEntries(20);
            sentCounts.clear();
            proposeEntries(5);
            List<String> relayIds = LEARNERS.stream()
                    .filter(nodeId -> sentCounts.getOrDefault(nodeId, 0) > 0)
                    .limit(1)
                    .toList();
            assertThat(relayIds).isNotEmpty();
            // The delay grows slowly enough for the relays to stay reachable.
            for (int delayMicros = 100_000; delayMicros <= 500_000; delayMicros += 100_000) {
                delayEntriesTo(relayIds, delayMicros);
                proposeEntries(10);
            }

            long lastIndex = proposeEntries(30);

            assertThat(getAppliedIndexes(LEARNERS.stream()
                            .filter(nodeId -> !relayIds.contains(nodeId))
                            .toList()))
                    .as("round %d", round)
                    .allMatch(index -> index >= lastIndex - 2);
            delayEntriesTo(relayIds, 100);
        }
    }

    @Test
    void relayBecomesIdleAfterItsLearnerIsRemoved() {
        // The relays never learn that their last entries arrived, or that the learners have left.
        scenario.dropMessages((_, message) -> message.parseBody().hasRelayCancel());
        scenario.dropMessages((envelope, message) ->
                message.view() instanceof AppendReply && !envelope.receiverId().equals("a"));
        proposeEntries(1);
        scenario.getLog("a").setDesiredMembers(VOTERS, List.of());
        proposeEntries(100);
        scenario.simulation.runFor(10 * SECOND);

        assertThat(VOTERS)
                .allMatch(nodeId ->
                        scenario.getMachine(nodeId).getProcess().getMetrics().getValue("replication_active_groups")
                                == 0);
    }

    @Test
    void stopsRelayingWhenTrafficDrops() {
        scenario.simulation.runFor(6 * SECOND);
        long relayedCount = scenario.getCount("appends_relayed");

        assertLearnersApplied(proposeEntries(1));
        assertThat(scenario.getCount("appends_relayed")).isEqualTo(relayedCount);
    }

    private void delayEntriesTo(List<String> receiverIds, long delayMicros) {
        LinkConditions conditions = LinkConditions.createDefault().withDelay(delayMicros, delayMicros);
        Stream.concat(Stream.of("b", "c"), LEARNERS.stream())
                .forEach(senderId -> receiverIds.forEach(
                        receiverId -> scenario.network.setConditions(senderId, receiverId, conditions)));
    }

    /** Waits until the earlier entries are sent, and returns the number that each node sends from then on. */
    private Map<String, Integer> countSentEntries() {
        scenario.simulation.runFor(300_000);
        Map<String, Integer> counts = new TreeMap<>();
        scenario.network.addInterceptor(envelope -> {
            counts.merge(
                    envelope.senderId(),
                    SentMessage.readMessages(envelope).stream()
                            .mapToInt(message -> message.parseEntries().size())
                            .sum(),
                    Integer::sum);
            return true;
        });
        return counts;
    }

    private void assertLearnersApplied(long index) {
        assertApplied(LEARNERS, index);
    }

    /** A relay learns that the last entry is committed only at a later tick, because no entry follows it. */
    private void assertApplied(List<String> nodeIds, long index) {
        assertThat(getAppliedIndexes(nodeIds)).allMatch(appliedIndex -> appliedIndex >= index - 2);
        scenario.simulation.runFor(300_000);
        assertThat(getAppliedIndexes(nodeIds)).containsOnly(index);
    }
}

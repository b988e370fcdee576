package io.callswitch.checker;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilterRulesTest extends CheckerFixture {
    private static final EventFilter AGENT =
            new EventFilter(List.of(), List.of("ann"), List.of(), List.of(), List.of());

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            leg.hangup call.split |     |       |   |    | 10 13 15
                                  | ann |       |   |    | 4 5 6
                                  |     | sales |   |    | 1 2 3 6
            call.created          | ann |       |   |    | 4
                                  |     |       | E |    | 10 12 13 14
            call.ended            |     |       | B |    | 14 17
            call.created          |     |       |   | iB | 4 11 12
            """)
    void expectsExactlyTheMatchesWhetherAddedEarlyOrLate(
            String types, String agentIds, String queues, String callIds, String interactionIds, String offsets) {
        var filter = new EventFilter(
                splitValues(types),
                splitValues(agentIds),
                splitValues(queues),
                splitValues(callIds),
                splitValues(interactionIds));
        int[] expectedOffsets =
                splitValues(offsets).stream().mapToInt(Integer::parseInt).toArray();
        history.deliver(checker.addConsumer("early", filter, 0), expectedOffsets);
        deliverEvents();
        history.deliver(checker.addConsumer("late", filter, 0), expectedOffsets);
        assertViolatedRules();
    }

    @Test
    void followsCallThatWasJoinedBeforeTheFilterExisted() {
        deliverEvents();
        var filter = new EventFilter(List.of(), List.of(), List.of(), List.of("A"), List.of());
        history.deliver(checker.addConsumer("late", filter, 14), 15, 16, 17);
        assertViolatedRules();
    }

    @Test
    void detectsOmittedMatch() {
        history.deliver(checker.addConsumer("desktop", AGENT, 0), 4, 6);
        assertViolatedRules(Rule.MATCH_OMITTED);
    }

    @Test
    void detectsOmittedLastMatch() {
        history.deliver(checker.addConsumer("desktop", AGENT, 0), 4, 5);
        assertViolatedRules(Rule.TRUNCATED_TAIL);
    }

    @Test
    void detectsOmittedMatchBeforeHeartbeatThatIsBeyondTheLastEvent() {
        ConsumerRecorder consumer = checker.addConsumer("desktop", AGENT, 0);
        history.deliver(consumer, 4, 5);
        consumer.recordProgress(100);
        assertViolatedRules(Rule.TRUNCATED_TAIL);
    }

    @Test
    void detectsDeliveredNonMatch() {
        history.deliver(checker.addConsumer("desktop", AGENT, 0), 3, 4, 5, 6);
        assertViolatedRules(Rule.NON_MATCH_DELIVERED);
    }

    private static List<String> splitValues(String values) {
        return values == null ? List.of() : Arrays.asList(values.split(" "));
    }
}

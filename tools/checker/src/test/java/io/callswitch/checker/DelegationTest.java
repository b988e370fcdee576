package io.callswitch.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Two checkers divide a history: one has call F, and the other has the calls A to E. */
class DelegationTest {
    private static final Predicate<String> DELEGATES_F = "iF"::equals;
    private static final Predicate<String> KEEPS_F = DELEGATES_F.negate();
    private static final EventFilter AGENT =
            new EventFilter(List.of(), List.of("ann"), List.of(), List.of(), List.of());

    private final ValidHistory history = new ValidHistory();

    @Test
    void acceptsAValidHistoryInBothCheckers() {
        assertThat(findViolatedRules(DELEGATES_F, 4, 5, 6)).isEmpty();
        assertThat(findViolatedRules(KEEPS_F, 4, 5, 6)).isEmpty();
    }

    @Test
    void detectsACallsViolationInTheCheckerThatKeepsIt() {
        history.addEvent("F 3 leg.ringing {'leg_id':'f','data':{}}");

        assertThat(findViolatedRules(DELEGATES_F, 4, 5, 6)).isEmpty();
        assertThat(findViolatedRules(KEEPS_F, 4, 5, 6)).containsExactly(Rule.SEQUENCE_MISMATCH);
    }

    @Test
    void checksFiltersAgainstDelegatedEventsAndJoins() {
        assertThat(findViolatedRules(KEEPS_F, 4, 6)).containsExactly(Rule.MATCH_OMITTED);
        assertThat(findViolatedRules(KEEPS_F, 4, 5)).containsExactly(Rule.TRUNCATED_TAIL);
        assertThat(findViolatedRules(KEEPS_F, 3, 4, 5, 6)).containsExactly(Rule.NON_MATCH_DELIVERED);
    }

    @Test
    void detectsACallIdThatBothCheckersInteractionsUse() {
        history.addEvent("F 1 call.created {'leg_id':'g','interaction_id':'iG','data':{'reason':'incoming'}}");

        assertThat(findViolatedRules(DELEGATES_F, 4, 5, 6)).containsExactly(Rule.SEQUENCE_MISMATCH);
        assertThat(findViolatedRules(KEEPS_F, 4, 5, 6)).containsExactly(Rule.SEQUENCE_MISMATCH);
    }

    @Test
    void detectsASecondResultOnADelegatedCall() {
        history.addEvent("F 2 call.attributes_changed {'request_id':'r2','data':{}}");
        Checker checker = createChecker(KEEPS_F);
        checker.recordCommand("r2", "start_recording");
        history.deliverAfter(checker.addConsumer("reference", EventFilter.ALL, 0), 0);

        assertThat(checker.finish().examples()).extracting(Violation::rule).containsExactly(Rule.DUPLICATE_RESULT);
    }

    @Test
    void refusesAFilterThatNeedsLineage() {
        var filter = new EventFilter(List.of(), List.of(), List.of(), List.of("A"), List.of());

        assertThatThrownBy(() -> createChecker(KEEPS_F).addConsumer("follower", filter, 0))
                .hasMessageContaining("follower", "call_ids");
    }

    private List<Rule> findViolatedRules(Predicate<String> isDelegated, int... agentOffsets) {
        Checker checker = createChecker(isDelegated);
        history.deliverAfter(checker.addConsumer("reference", EventFilter.ALL, 0), 0);
        history.deliver(checker.addConsumer("desktop", AGENT, 0), agentOffsets);
        return checker.finish().examples().stream().map(Violation::rule).toList();
    }

    private static Checker createChecker(Predicate<String> isDelegated) {
        return new Checker(
                CheckerSettings.createDefault(),
                null,
                Runnable::run,
                new Divisions(1, id -> isDelegated.test(id) ? 2 : 1));
    }
}

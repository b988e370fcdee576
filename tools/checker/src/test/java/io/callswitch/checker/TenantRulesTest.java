package io.callswitch.checker;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The call {@code F}, at offset 18, belongs to the tenant {@code bank}, and all others to {@code default}. */
class TenantRulesTest extends CheckerFixture {
    private static final EventFilter CREATIONS =
            new EventFilter(List.of("call.created"), List.of(), List.of(), List.of(), List.of());

    TenantRulesTest() {
        history.getObject(18, "").put("tenant", "bank");
    }

    @Test
    void expectsOnlyTheEventsOfTheReadersTenant() {
        history.deliver(checker.addConsumer("early", EventFilter.ALL.withTenant("bank"), 0), 18);
        history.deliver(checker.addConsumer("creations", CREATIONS.withTenant("default"), 0), 1, 4, 11, 12);
        checker.recordCommand("r2", "start_recording", "default");
        deliverEvents();
        history.deliver(checker.addConsumer("late", EventFilter.ALL.withTenant("bank"), 0), 18);

        assertViolatedRules();
    }

    @Test
    void detectsOmittedEventOfTheReadersTenant() {
        checker.addConsumer("reader", EventFilter.ALL.withTenant("bank"), 0);

        assertViolatedRules(Rule.TRUNCATED_TAIL);
    }

    @Test
    void detectsDeliveredEventOfAnotherTenant() {
        history.deliver(checker.addConsumer("reader", CREATIONS.withTenant("bank"), 0), 4, 18);

        assertViolatedRules(Rule.FOREIGN_EVENT_DELIVERED);
    }

    @Test
    void detectsCommandOnCallOfAnotherTenant() {
        checker.recordCommand("r2", "start_recording", "bank");

        assertViolatedRules(Rule.FOREIGN_COMMAND_APPLIED);
    }

    /** Changes one event, the whole of a join's source, and the whole of a split's target. */
    @ParameterizedTest
    @ValueSource(strings = {"2", "4 5", "12 13 14"})
    void detectsChangeOfTenant(String offsets) {
        for (String offset : offsets.split(" ", -1)) {
            history.getObject(Integer.parseInt(offset), "").put("tenant", "bank");
        }

        assertViolatedRules(Rule.TENANT_CHANGED);
    }
}

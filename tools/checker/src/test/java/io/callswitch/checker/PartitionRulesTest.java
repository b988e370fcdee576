package io.callswitch.checker;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Call B, with the offsets 4 and 5, is in partition 1. The others, and the join at offset 6, are in partition 0. */
class PartitionRulesTest extends CheckerFixture {
    private static final EventFilter CREATIONS =
            new EventFilter(List.of("call.created"), List.of(), List.of(), List.of(), List.of());

    PartitionRulesTest() {
        List.of(history.getObject(4, ""), history.getObject(5, ""), history.getObject(6, "/data/sources/1"))
                .forEach(call -> call.put("call_id", "c3-b"));
    }

    @Test
    void acceptsAnyOrderOfUnrelatedEvents() {
        ConsumerRecorder first = addPartition(0, /* causal= */ true, EventFilter.ALL);
        history.deliver(addPartition(1, /* causal= */ true, EventFilter.ALL), 4, 5);
        history.deliver(first, 1, 2, 3);
        history.deliverAfter(first, 5);

        assertViolatedRules();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void detectsDescendantBeforeAncestorThroughOmittedJoinAndSplitOnlyIfCausal(boolean causal) {
        ConsumerRecorder second = addPartition(1, causal, CREATIONS);
        history.deliver(addPartition(0, causal, CREATIONS), 1, 11, 12, 18);
        history.deliver(second, 4);

        assertViolatedRules(causal ? new Rule[] {Rule.PARTITION_BEFORE_ANCESTOR} : new Rule[0]);
    }

    @Test
    void detectsEventInAnotherPartition() {
        history.deliver(addPartition(1, /* causal= */ false, EventFilter.ALL), 3, 5);

        assertViolatedRules(Rule.NON_MATCH_DELIVERED, Rule.MATCH_OMITTED);
    }

    private ConsumerRecorder addPartition(int index, boolean causal, EventFilter filter) {
        return checker.addPartition(new SubscriptionPartition("billing", index, 2, causal), filter, 0);
    }
}

package io.callswitch.checker;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Call A has the offsets 1 to 3, call B has 4 and 5, and their join is at offset 6. */
class ParallelRecorderTest extends CheckerFixture {
    @Test
    void acceptsOverlappingHandlersOfUnrelatedCalls() {
        ParallelRecorder recorder = addRecorder(/* causal= */ true);
        long startOrdinal = recorder.recordHandlerStart();
        handleEvents(recorder, 4, 5);
        recorder.recordConnection(2);
        recorder.recordHandlerEnd(history.renderEvent(1), startOrdinal);
        handleEvents(recorder, 2, 3);
        handleRemainingEvents(recorder, 6);

        assertViolatedRules();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void detectsOverlappingHandlersOfOneCall(boolean causal) {
        ParallelRecorder recorder = addRecorder(causal);
        long firstOrdinal = recorder.recordHandlerStart();
        long secondOrdinal = recorder.recordHandlerStart();
        recorder.recordHandlerEnd(history.renderEvent(1), firstOrdinal);
        recorder.recordHandlerEnd(history.renderEvent(2), secondOrdinal);
        handleRemainingEvents(recorder, 3);

        assertViolatedRules(Rule.PARTITION_BEFORE_ANCESTOR);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void detectsJoinBeforeItsSourceOnlyIfCausal(boolean causal) {
        ParallelRecorder recorder = addRecorder(causal);
        handleEvents(recorder, 1, 2, 3, 4, 6, 5);
        handleRemainingEvents(recorder, 7);

        assertViolatedRules(causal ? new Rule[] {Rule.PARTITION_BEFORE_ANCESTOR} : new Rule[0]);
    }

    @Test
    void detectsAcknowledgmentOfUnhandledEvent() {
        ParallelRecorder recorder = addRecorder(/* causal= */ true);
        handleEvents(recorder, 1, 2, 4);
        recorder.recordConfirmedAck(4);
        handleRemainingEvents(recorder, 5);

        assertViolatedRules(Rule.MATCH_OMITTED);
    }

    @Test
    void detectsRepeatedHandlerCall() {
        ParallelRecorder recorder = addRecorder(/* causal= */ true);
        handleEvents(recorder, 1);
        recorder.recordProgress(1);
        handleRemainingEvents(recorder, 1);

        assertViolatedRules(Rule.OFFSET_NOT_ASCENDING);
    }

    private ParallelRecorder addRecorder(boolean causal) {
        return checker.addPartition(new SubscriptionPartition("crm", 0, 1, causal), EventFilter.ALL, 0)
                .createParallelRecorder();
    }

    private void handleEvents(ParallelRecorder recorder, int... offsets) {
        for (int offset : offsets) {
            recorder.recordHandlerEnd(history.renderEvent(offset), recorder.recordHandlerStart());
        }
    }

    private void handleRemainingEvents(ParallelRecorder recorder, int firstOffset) {
        handleEvents(
                recorder,
                IntStream.rangeClosed(firstOffset, history.events.size()).toArray());
        recorder.recordConfirmedAck(history.events.size());
    }
}

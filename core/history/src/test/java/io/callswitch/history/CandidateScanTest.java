package io.callswitch.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CandidateScanTest {
    private static final int CALL_COUNT = 120_000;
    private static final long BASE_MICROS = 1_800_000_000_000_000L;

    private final HistoryIndex index = new Simulation(1)
            .addMachine("gateway-1")
            .start(environment -> new HistoryIndex(environment.disk(), 1 << 20));

    /** The calls that have both the queue and the agent. Each other call has one of them. */
    private final List<CallPosition> matchingPositions = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sortsBacklogsThatTakeSeveralSteps(boolean overdue) {
        // Four outages, after each of which three shards publish in turn.
        indexCalls(number -> number / 30_000 * 10_000L + number % 10_000);
        CallQuery query = createQuery(Map.of(SearchField.QUEUE, "sales", SearchField.AGENT_ID, "a1"));
        List<CallPosition> positions = new ArrayList<>();
        int pageCount = 0;

        for (CallPosition cursor = CallQuery.FIRST_PAGE; cursor != null; pageCount++) {
            var scan = new CandidateScan(query, cursor, 256);
            CandidateScan.Outcome outcome;
            do {
                outcome = scan.runStep(index, overdue);
            } while (outcome == CandidateScan.Pending.NEEDS_STEP);
            var candidates = (Candidates) outcome;
            candidates.calls().forEach(call -> positions.add(call.matcher().position));
            cursor = candidates.nextCursor();
        }

        matchingPositions.sort(Comparator.reverseOrder());
        assertThat(positions).isEqualTo(matchingPositions);
        assertThat(pageCount > 1).as("ended early").isEqualTo(overdue);
    }

    @Test
    void findsTheNewestCallsOfALargeBacklogInOneStep() {
        indexCalls(number -> number % 30_000);

        var outcome =
                new CandidateScan(createQuery(Map.of()), CallQuery.FIRST_PAGE, 4).runStep(index, /* overdue= */ false);

        assertThat(((Candidates) outcome).calls())
                .map(call -> call.matcher().position.startOffset())
                .containsExactly(120_000L, 90_000L, 60_000L, 30_000L);
    }

    private void indexCalls(IntToLongFunction startMicros) {
        List<ByteString> events = new ArrayList<>();
        for (int number = 0; number < CALL_COUNT; number++) {
            boolean matches = number % 1000 == 0;
            long timeMicros = BASE_MICROS + startMicros.applyAsLong(number);
            events.add(Event.newBuilder()
                    .setCallId(CallIds.formatCallId(0, number + 1))
                    .setType(EventType.CALL_CREATED)
                    .setTimeMicros(timeMicros)
                    .setQueue(number % 2 == 0 ? "sales" : "support")
                    .addAgentIds(matches || number % 2 == 1 ? "a1" : "a2")
                    .build()
                    .toByteString());
            if (matches) {
                matchingPositions.add(new CallPosition(timeMicros, number + 1));
            }
        }
        index.addEvents(new EventBatch(1, events));
    }

    private static CallQuery createQuery(Map<SearchField, String> values) {
        return new CallQuery(values, CallQuery.NO_FROM_TIME, CallQuery.NO_TO_TIME, CallQuery.FIRST_PAGE, 1000);
    }
}

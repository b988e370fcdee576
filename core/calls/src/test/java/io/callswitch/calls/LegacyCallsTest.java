package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class LegacyCallsTest extends CallFixture {
    @Test
    void closesAnsweredStayAndReleasesDialedLeg() {
        String caller = createCaller();
        answerQueuedCall(caller);
        long answerMicros = node.getNowMicros();
        node.advanceTime(9000);

        List<Event> events = hangUpAfterUpgrade(caller);

        assertStayAnswerTime(events, answerMicros);
        assertThat(events.getLast().getType()).isEqualTo(EventType.CALL_ENDED);
    }

    @Test
    @ExpectedFailure(bug = "recovery-19", message = "answer time of the stay")
    void closesAnsweredStayWhoseAgentLeftBeforeUpgrade() {
        String caller = createCaller();
        String agent = answerQueuedCall(caller);
        long answerMicros = node.getNowMicros();
        node.advanceTime(9000);
        sendSignal(agent, "'hangup'");

        assertStayAnswerTime(hangUpAfterUpgrade(caller), answerMicros);
    }

    private String answerQueuedCall(String caller) {
        sendCommand(caller, "'enqueue','queue':'sales'");
        node.advanceTime(700);
        String agent = dialAgent(caller, "a1");
        answerLeg(agent);
        return agent;
    }

    /** Removes the fields that release 0.1.0 did not store, then releases {@code caller}. */
    private List<Event> hangUpAfterUpgrade(String caller) {
        CallState.Builder stored = node.calls.values().iterator().next().toBuilder();
        assertThat(stored.getQueueStay().getAnsweredAtMicros()).isPositive();
        stored.getQueueStayBuilder().clearLegId().clearAnsweredAtMicros();
        stored.getLegsBuilderList().forEach(Leg.Builder::clearDialed);
        Command hangup = Command.newBuilder()
                .setType(Command.Type.HANGUP)
                .setLegId(caller)
                .build();
        return InMemorySwitch.parseEvents(
                CallEngine.executeCommand(WireCall.encodeState(stored.build()), hangup, node));
    }

    private static void assertStayAnswerTime(List<Event> events, long expectedMicros) {
        assertThat(events)
                .filteredOn(Event::hasQueueStay)
                .extracting(event -> event.getQueueStay().getAnsweredAtMicros())
                .as("answer time of the stay")
                .containsExactly(expectedMicros);
    }
}

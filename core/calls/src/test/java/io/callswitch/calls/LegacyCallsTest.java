package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import java.util.List;
import org.junit.jupiter.api.Test;

class LegacyCallsTest extends CallFixture {
    @Test
    void closesAnsweredStayAndReleasesDialedLeg() {
        String caller = createCaller();
        sendCommand(caller, "'enqueue','queue':'sales'");
        node.advanceTime(700);
        answerLeg(dialAgent(caller, "a1"));
        long answerMicros = node.getNowMicros();
        node.advanceTime(9000);
        CallState.Builder stored = node.calls.values().iterator().next().toBuilder();
        stored.getQueueStayBuilder().clearLegId().clearAnsweredAtMicros();
        stored.getLegsBuilderList().forEach(Leg.Builder::clearDialed);
        Command hangup = Command.newBuilder()
                .setType(Command.Type.HANGUP)
                .setLegId(caller)
                .build();

        List<Event> events = InMemorySwitch.parseEvents(
                CallEngine.executeCommand(WireCall.encodeState(stored.build()), hangup, node));

        assertThat(events)
                .filteredOn(Event::hasQueueStay)
                .extracting(event -> event.getQueueStay().getAnsweredAtMicros())
                .containsExactly(answerMicros);
        assertThat(events.getLast().getType()).isEqualTo(EventType.CALL_ENDED);
    }
}

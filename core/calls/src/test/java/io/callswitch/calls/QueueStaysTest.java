package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueStaysTest extends CallFixture {
    private final String caller = createCaller();

    QueueStaysTest() {
        sendCommand(caller, "'enqueue','queue':'sales'");
        node.advanceTime(500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'hangup'", "'dequeue','queue':'sales'", "'enqueue','queue':'sales'"})
    void endsWaitAtBridgeToAnsweredAgent(String closingCommand) {
        joinCalls(caller, "'bridge'", answerLeg(createAgent("a1")));
        node.advanceTime(2000);
        sendCommand(caller, closingCommand);

        assertOnlyStay(500, /* abandoned= */ false);
    }

    @Test
    void endsWaitWhenDialedAgentAnswered() {
        String agent = dialAgent(caller, "a1");
        node.advanceTime(9000);
        sendSignal(agent, "'answer','occurred_at':'2027-01-08T09:00:03Z'");
        sendSignal(caller, "'hangup'");

        assertOnlyStay(3000, /* abandoned= */ false);
    }

    @Test
    void keepsWaitingThroughJoinsWithRingingAgentAndMonitor() {
        joinCalls(createLeg("'originate','to':'1','agent_id':'a1','queue':'support'"), "'bridge'", caller);
        joinCalls(caller, "'conference','role':'monitor'", answerLeg(createAgent("supervisor")));
        assertThat(readCall(caller).get("queue").asString()).isEqualTo("sales");
        node.advanceTime(100);
        sendSignal(caller, "'hangup'");

        assertOnlyStay(600, /* abandoned= */ true);
    }

    @Test
    void followsWaitingLegOutOfConference() {
        String agent = createAgent("a1");
        joinCalls(agent, "'conference'", caller);
        sendLegCommand(caller, "'leave_conference'");
        sendSignal(agent, "'hangup'");
        node.advanceTime(100);
        sendCommand(caller, "'dequeue'");

        assertOnlyStay(600, /* abandoned= */ false);
    }

    private void assertOnlyStay(int waitMillis, boolean abandoned) {
        assertThat(node.findValues("call.dequeued", "/data/wait_ms")).containsExactly(String.valueOf(waitMillis));
        assertThat(node.findValues("call.dequeued", "/data/abandoned")).containsExactly(String.valueOf(abandoned));
    }
}

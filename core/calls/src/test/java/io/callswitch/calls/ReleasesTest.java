package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasesTest extends CallFixture {
    private final String caller = createCaller();

    @ParameterizedTest
    @CsvSource({"1,0,0", "0,1,0", "3,0,0", "1,1,0", "0,2,2"})
    void releasesDialedAgentsAfterCallerUnlessTwoTalk(int ringingCount, int answeredCount, int expectedLegCount) {
        for (int index = 0; index < ringingCount + answeredCount; index++) {
            sendSignal(dialAgent(caller, "a" + index), index < ringingCount ? "'ringing'" : "'answer'");
        }
        sendSignal(caller, "'hangup'");

        assertThat(listLiveLegs()).hasSize(expectedLegCount);
        assertThat(node.findValues("leg.hangup", "/data/reason").stream().skip(1))
                .allMatch("peer_hangup"::equals);
    }

    @Test
    void keepsCallerAfterFailedOrEndedDial() {
        sendSignal(dialAgent(caller, "a1"), "'hangup','cause':17");
        sendSignal(answerLeg(dialAgent(caller, "a2")), "'hangup'");

        assertThat(listLiveLegs()).containsExactly(caller);
    }

    @Test
    void keepsOnlyLegWithKeepAlone() {
        String kept = dialLeg(caller, "'to':'1','keep_alone':true");
        dialAgent(caller, "a2");
        sendSignal(caller, "'hangup'");

        assertThat(listLiveLegs()).containsExactly(kept);
    }

    @ParameterizedTest
    @ValueSource(strings = {"monitor", "whisper"})
    void releasesSupervisorWithAgent(String role) {
        answerLeg(dialAgent(caller, "a1"));
        joinCalls(caller, "'conference','role':'" + role + "'", answerLeg(createAgent("supervisor")));
        sendSignal(caller, "'hangup'");

        assertThat(listLiveLegs()).isEmpty();
    }

    @Test
    void releasesRingingAgentsThatTransferLeavesBehind() {
        dialAgent(caller, "a1");
        dialAgent(caller, "a2");
        sendLegCommand(caller, "'blind_transfer','queue':'overflow'");

        assertThat(listLiveLegs()).containsExactly(caller);
    }

    @Test
    void treatsTransferredDialedCustomerAsCaller() {
        String customer = answerLeg(dialLeg(answerLeg(createAgent("a1")), "'to':'+15550177'"));
        sendLegCommand(customer, "'blind_transfer','queue':'sales'");
        sendSignal(dialAgent(customer, "a2"), "'hangup','cause':17");

        assertThat(listLiveLegs()).containsExactly(caller, customer);
    }

    @Test
    void releasesTargetOfUnansweredCallerDespiteKeepOnFailure() {
        String unanswered = createLeg("'incoming','to':'800'");
        sendLegCommand(unanswered, "'blind_transfer','agent_id':'a1','keep_on_failure':true");
        sendSignal(unanswered, "'hangup'");

        assertThat(listLiveLegs()).containsExactly(caller);
    }
}

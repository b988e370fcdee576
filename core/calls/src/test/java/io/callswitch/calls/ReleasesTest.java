package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void keepsQueuedCallerAfterFailureOfTransferTarget() {
        String target = sendLegCommand(caller, "'blind_transfer','to':'200','queue':'sales'")
                .get("leg_id")
                .asString();
        sendSignal(target, "'hangup','cause':17");

        assertThat(listLiveLegs()).containsExactly(caller);
        assertThat(readCall(caller).at("/queue_stay/queue").asString()).isEqualTo("sales");
    }

    @Test
    void rejectsTransferOfConferenceThatKeepsOnlyMonitor() {
        String agent = answerLeg(createAgent("a1"));
        joinCalls(caller, "'conference'", agent);
        addSupervisor(agent, "monitor");
        sendSignal(caller, "'hangup'");
        String consulting = answerLeg(createAgent("a1"));
        dialAgent(consulting, "a2");

        assertThatThrownBy(() -> transferCall(agent, consulting)).hasMessageContaining("drop_leg_ids");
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

    @ParameterizedTest
    @CsvSource({"monitor,true", "monitor,false", "whisper,false"})
    void releasesBridgedPartyDespiteSupervisor(String role, boolean supervisorLeaves) {
        String agent = answerLeg(createAgent("a1"));
        joinCalls(caller, "'bridge'", agent);
        String supervisor = addSupervisor(caller, role);
        if (supervisorLeaves) {
            sendSignal(supervisor, "'hangup'");
        }
        assertThat(listLiveLegs()).contains(caller, agent);
        sendSignal(agent, "'hangup'");

        assertThat(listLiveLegs()).isEmpty();
    }

    @Test
    void keepsMonitoredCustomerAfterFailedTransferAndDepartureOfMonitor() {
        String agent = answerLeg(createAgent("a1"));
        String customer = answerLeg(dialLeg(agent, "'to':'+15550177'"));
        String supervisor = addSupervisor(agent, "monitor");
        String consulting = answerLeg(createAgent("a1"));
        String target = dialAgent(consulting, "a2");
        transferCall(agent, consulting);
        sendSignal(target, "'hangup','cause':17");
        assertThat(listLiveLegs()).contains(customer);
        sendSignal(supervisor, "'hangup'");

        assertThat(listLiveLegs()).containsExactly(caller, customer);
    }

    @Test
    void rejectsTransferOfCallThatKeepsOnlyMonitor() {
        String agent = answerLeg(createAgent("a1"));
        addSupervisor(agent, "monitor");
        String consulting = answerLeg(createAgent("a1"));
        dialAgent(consulting, "a2");

        assertThatThrownBy(() -> transferCall(agent, consulting)).hasMessageContaining("drop_leg_ids");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'ringing'", "'answer'"})
    void releasesAgentsAfterTransferredCustomer(String targetSignal) {
        sendSignal(
                sendLegCommand(caller, "'blind_transfer','agent_id':'a1'")
                        .get("leg_id")
                        .asString(),
                targetSignal);
        dialAgent(caller, "a2");
        sendSignal(caller, "'hangup'");

        assertThat(listLiveLegs()).isEmpty();
    }

    @Test
    void releasesCustomerWhoWasTransferredToQueueUnlessWaiting() {
        sendLegCommand(caller, "'blind_transfer','queue':'sales'");
        String first = answerLeg(dialAgent(caller, "a1"));
        sendCommand(caller, "'enqueue','queue':'support'");
        sendSignal(first, "'hangup'");
        assertThat(listLiveLegs()).containsExactly(caller);
        sendSignal(answerLeg(dialAgent(caller, "a2")), "'hangup'");

        assertThat(listLiveLegs()).isEmpty();
    }

    @Test
    void releasesLastPartyThatTransferLeavesBehind() {
        String remaining = answerLeg(dialAgent(caller, "a1"));
        sendLegCommand(answerLeg(dialAgent(caller, "a2")), "'blind_transfer','to':'200'");
        sendSignal(remaining, "'hangup'");

        assertThat(listLiveLegs()).hasSize(2).doesNotContain(caller);
    }

    private String addSupervisor(String legId, String role) {
        String supervisor = answerLeg(createAgent("supervisor"));
        joinCalls(legId, "'conference','role':'" + role + "'", supervisor);
        return supervisor;
    }

    private void transferCall(String agent, String consulting) {
        joinCalls(
                agent,
                "'attended_transfer','keep_on_failure':true,'drop_leg_ids':['%s','%s']".formatted(agent, consulting),
                consulting);
    }
}

package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Signals that arrive after later actions, because the owner could not wait for their trunk. */
class LateSignalTest extends CallFixture {
    LateSignalTest() {
        node.expectsLateSignals = true;
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 7_000})
    void releasesAgentsWhoBothAnsweredAfterHangupOfCaller(int delayMillis) {
        String caller = createCaller();
        List<String> agents = List.of(dialAgent(caller, "a"), dialAgent(caller, "b"));
        node.advanceTime(7_000);
        agents.forEach(this::answerLeg);
        node.advanceTime(2_000);
        sendSignalAt(caller, "'hangup'", -delayMillis);

        assertThat(listLiveLegs()).isEqualTo(delayMillis == 2_000 ? agents : List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"answered", "transfer", "bridge", "customer"})
    void ignoresAnswersAfterDelayedHangupForRelease(String firstTarget) {
        String caller = createCaller();
        switch (firstTarget) {
            case "answered" -> answerLeg(dialAgent(caller, "a"));
            case "transfer" -> sendLegCommand(caller, "'blind_transfer','to':'1'");
            case "bridge" -> joinCalls(caller, "'bridge'", createAgent("a"));
            default -> dialLeg(caller, "'to':'1'");
        }
        String second = dialAgent(caller, "b");
        node.advanceTime(7_000);
        listLiveLegs().stream()
                .filter(leg -> !leg.equals(caller) && !(leg.equals(second) && firstTarget.equals("customer")))
                .forEach(this::answerLeg);
        sendSignalAt(caller, "'hangup'", -4_000);

        assertThat(listLiveLegs()).isEmpty();
    }

    @Test
    void keepsAnsweredAgentsAfterClockOfOwnerMovesBack() {
        String caller = createCaller();
        List<String> agents = List.of(answerLeg(dialAgent(caller, "a")), answerLeg(dialAgent(caller, "b")));
        node.advanceClock(-60_000);
        sendLegCommand(caller, "'hangup'");

        assertThat(listLiveLegs()).isEqualTo(agents);
    }

    @Test
    void releasesLateAnswersAfterThirdAgentHasLeft() {
        String caller = createCaller();
        List<String> agents = List.of(dialAgent(caller, "a"), dialAgent(caller, "b"), dialAgent(caller, "c"));
        node.advanceTime(7_000);
        agents.forEach(this::answerLeg);
        node.advanceTime(2_000);
        sendSignal(agents.getLast(), "'hangup'");
        sendSignalAt(caller, "'hangup'", -7_000);

        assertThat(listLiveLegs()).as("live legs").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void estimatesRecordingThatEndsAfterDelayedHangup(boolean joined) {
        String caller = createCaller();
        sendCommand(caller, "'start_recording'");
        String agent = answerLeg(joined ? createAgent("a") : dialAgent(caller, "a"));
        node.advanceTime(20_000);
        if (joined) {
            joinCalls(caller, "'bridge'", agent);
        } else {
            sendSignal(agent, "'hangup'");
        }
        sendSignalAt(caller, "'hangup'", -12_000);

        assertThat(node.findValues("recording.stopped", "/data/estimated")).containsExactly("true");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 3_000})
    void appliesDelayedHoldThatPrecedesAnswerCommand(int answerDelayMillis) {
        String agent = createAgent("a");
        node.advanceTime(5_000);
        sendLegCommand(agent, "'answer'");
        node.advanceTime(answerDelayMillis);
        sendSignalAt(agent, "'answer'", -answerDelayMillis - 500);
        node.advanceTime(2_000);
        sendSignalAt(agent, "'hold'", -answerDelayMillis - 2_200);

        assertThat(isHeld(agent)).isTrue();
        sendSignal(agent, "'hangup'");
        assertThat(getMillis(agent, "hold_ms") - answerDelayMillis).isBetween(2_000L, 2_200L);
    }

    @Test
    void estimatesBillOfCustomerWhoMayHaveWaitedForTarget() {
        String agent = answerLeg(createAgent("a"));
        answerLeg(dialLeg(agent, "'to':'+15550177'"));
        dialLeg(agent, "'to':'1','agent_id':'b','ring_timeout_ms':6000");
        node.advanceTime(9_000);
        sendSignalAt(agent, "'hangup'", -8_000);

        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("false", "false", "true");
    }

    @Test
    void billsPromptHoldOfTrunkWithSlowClock() {
        String caller = createLeg("'incoming','from':'+15550100','to':'800'");
        node.advanceTime(4_000);
        sendLegCommand(caller, "'answer'");
        node.advanceTime(2_000);
        sendSignalAt(caller, "'hold'", -3_000);
        node.advanceTime(12_000);
        sendSignalAt(caller, "'unhold'", -3_000);
        sendSignal(caller, "'hangup'");

        assertThat(getMillis(caller, "hold_ms")).as("hold_ms").isBetween(9_000L, 15_000L);
    }

    @Test
    void appliesPromptUnholdOfTrunkWithSlowClock() {
        String caller = answerLeg(createLeg("'incoming','to':'800','trunk':'manual'"));
        node.advanceTime(4_000);
        sendLegCommand(caller, "'hold'");
        node.advanceTime(1_000);
        sendSignalAt(caller, "'unhold'", -3_000);
        assertThat(isHeld(caller)).isFalse();
        sendSignal(caller, "'hangup'");

        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("true");
    }

    @ParameterizedTest
    @CsvSource({"-2000,2000", "0,1000", "900,1000"})
    void keepsUnholdCommandThatThePhoneHadNotReceived(long offsetMillis, long expectedHoldMillis) {
        String leg = answerLeg(createLeg("'incoming','to':'800','trunk':'manual'"));
        Position beforeCommands = getPosition(leg);
        node.advanceTime(4_000);
        sendLegCommand(leg, "'hold'");
        node.advanceTime(1_000);
        sendLegCommand(leg, "'unhold'");
        sendSignalAfter(beforeCommands, leg, "'hold'" + formatOccurredAt(offsetMillis));

        assertThat(isHeld(leg)).isFalse();
        node.advanceTime(5_000);
        sendSignal(leg, "'hangup'");
        assertThat(getMillis(leg, "hold_ms")).isEqualTo(expectedHoldMillis);
        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("false");
    }

    @Test
    void estimatesOnlyTheLegsThatAnOverdueRingTimeoutReleases() {
        String caller = createCaller();
        String target = createLeg("'originate','to':'1','ring_timeout_ms':2000");
        String other = answerLeg(createAgent("a"));
        node.advanceClock(5_000);
        joinCalls(other, "'bridge'", caller);
        joinCalls(other, "'bridge'", target);
        node.advanceClock(5_000);
        sendSignal(other, "'hangup'");

        assertThat(node.findValues("leg.hangup", "/leg_id")).startsWith(target, other);
        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsOnly("false");
    }

    @Test
    void endsDroppedLegAtItsOverdueRingDeadline() {
        String caller = createCaller();
        String agent = answerLeg(createAgent("a"));
        String target = dialLeg(agent, "'to':'1','ring_timeout_ms':2000");
        node.advanceClock(6_000);
        joinCalls(caller, "'attended_transfer','drop_leg_ids':['" + target + "']", agent);

        assertThat(node.findValues("leg.hangup", "/data/reason")).containsExactly("ring_timeout");
        assertThat(getMillis(target, "duration_ms")).isEqualTo(2_000);
    }

    @Test
    void estimatesNothingForWatermarkOfLegThatHasTimedOut() {
        String caller = createCaller();
        String agent = answerLeg(dialAgent(caller, "a"));
        String target = dialLeg(caller, "'to':'1','ring_timeout_ms':2000");
        node.watermarkMicrosByLegId.put(target, node.getNowMicros() + 2_500_000);
        node.advanceClock(6_000);
        sendSignal(agent, "'hangup'");

        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("false", "false");
    }

    @Test
    void takesSignalAsWatermarkOfItsOwnLeg() {
        String caller = answerLeg(createLeg("'incoming','to':'800','max_duration_ms':2000"));
        node.watermarkMicrosByLegId.put(caller, node.getNowMicros());
        node.advanceClock(6_000);
        sendSignal(caller, "'hangup'");

        assertThat(getMillis(caller, "talk_ms")).isEqualTo(2_000);
        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("false");
    }

    @Test
    void releasesLastPartyAtLaterDeparture() {
        String first = createCaller();
        String second = answerLeg(dialAgent(first, "a"));
        String third = answerLeg(dialAgent(first, "b"));
        sendCommand(first, "'start_recording'");
        node.advanceTime(20_000);
        sendSignal(second, "'hangup'");
        node.advanceTime(3_000);
        sendSignalAt(first, "'hangup'", -15_000);

        assertThat(List.of(getMillis(first, "talk_ms"), getMillis(third, "talk_ms")))
                .containsExactly(8_000L, 20_000L);
        assertThat(node.findValues("recording.stopped", "/data/duration_ms")).containsExactly("20000");
    }

    @Test
    void ignoresLaterDepartureOfMonitorAndOfUnansweredTarget() {
        String caller = createCaller();
        String agent = answerLeg(dialAgent(caller, "a"));
        String target = dialAgent(caller, "b");
        String monitor = answerLeg(createAgent("supervisor"));
        joinCalls(caller, "'conference','role':'monitor'", monitor);
        node.advanceTime(20_000);
        sendSignal(monitor, "'hangup'");
        sendSignal(target, "'hangup'");
        sendSignalAt(caller, "'hangup'", -12_000);

        assertThat(getMillis(agent, "talk_ms")).isEqualTo(8_000);
    }

    @Test
    void releasesTransferredCustomerAtFailureOfLastTarget() {
        String caller = createCaller();
        String first = sendLegCommand(caller, "'blind_transfer','to':'1'")
                .get("leg_id")
                .asString();
        String second = dialLeg(caller, "'to':'2'");
        node.advanceTime(20_000);
        sendSignal(second, "'hangup'");
        sendSignalAt(first, "'hangup'", -12_000);

        assertThat(getMillis(caller, "talk_ms")).isEqualTo(20_000);
    }

    @Test
    void firesEarlierRingTimeoutOfOtherLegBeforeHangup() {
        String caller = createCaller();
        sendLegCommand(caller, "'blind_transfer','to':'1','ring_timeout_ms':7000");
        node.advanceClock(26_000);
        sendSignalAt(caller, "'hangup'", -6_000);

        assertThat(node.findValues("leg.hangup", "/data/reason")).containsExactly("ring_timeout", "peer_hangup");
        assertThat(node.findValues("leg.hangup", "/data/duration_ms")).containsExactly("7000", "7000");
    }

    @Test
    void appliesHangupAfterRingTimeoutThatKeepsItsLeg() {
        String caller = createCaller();
        dialLeg(caller, "'to':'1','ring_timeout_ms':7000");
        dialLeg(caller, "'to':'2','ring_timeout_ms':22000");
        node.advanceClock(26_000);
        sendSignalAt(caller, "'hangup'", -6_000);

        assertThat(node.findValues("leg.hangup", "/data/duration_ms")).containsExactly("7000", "20000", "20000");
    }

    @Test
    void endsLegNoEarlierThanOvertakenAnswer() {
        String limited = createLeg("'originate','to':'1','max_duration_ms':3000");
        node.advanceClock(8_000);
        sendLegCommand(limited, "'answer'");
        sendSignalAt(limited, "'answer'", -3_000);
        node.advanceTime(1);

        assertThat(node.findValues("leg.hangup", "/data/duration_ms")).containsExactly("5000");
    }

    @Test
    void rejectsJoinOfCallPastItsMaxDuration() {
        String caller = createCaller();
        String limited = createLeg("'originate','to':'1','max_duration_ms':3000");
        node.advanceClock(20_000);

        assertThatThrownBy(() -> joinCalls(caller, "'conference'", limited)).hasMessageContaining("max_duration_ms");
        assertThatThrownBy(() -> joinCalls(limited, "'bridge'", caller)).hasMessageContaining("max_duration_ms");
    }

    @Test
    void releasesJoinedLegNoEarlierThanJoin() {
        String caller = createCaller();
        String agent = answerLeg(createAgent("a"));
        node.advanceTime(20_000);
        joinCalls(caller, "'bridge'", agent);
        node.advanceTime(1_000);
        sendSignalAt(caller, "'hangup'", -18_000);

        assertThat(List.of(getMillis(caller, "talk_ms"), getMillis(agent, "talk_ms")))
                .containsExactly(3_000L, 20_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"dial", "keep_alone", "bridge"})
    void abandonsStayThatIsAnsweredAfterHangup(String connection) {
        String caller = createCaller();
        sendCommand(caller, "'enqueue','queue':'sales'");
        node.advanceTime(10_000);
        if (connection.equals("bridge")) {
            joinCalls(caller, "'bridge'", answerLeg(createAgent("a")));
        } else {
            answerLeg(dialLeg(caller, "'to':'1','keep_alone':" + connection.equals("keep_alone")));
        }
        sendSignalAt(caller, "'hangup'", -8_000);

        assertThat(node.findValues("call.dequeued", "/data/abandoned")).containsExactly("true");
        assertThat(node.findValues("call.dequeued", "/data/wait_ms")).containsExactly("2000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsAnswerThatPrecedesAnotherAnswer(boolean answeredByCommand) {
        String caller = createCaller();
        sendCommand(caller, "'enqueue','queue':'sales'");
        String agent = dialAgent(caller, "a");
        node.advanceTime(14_000);
        if (answeredByCommand) {
            sendLegCommand(agent, "'answer'");
        } else {
            answerLeg(dialAgent(caller, "b"));
        }
        node.advanceTime(2_000);
        sendSignalAt(agent, "'answer'", -15_000);
        node.advanceTime(14_000);
        sendCommand(caller, "'hangup'");

        assertThat(getMillis(agent, "talk_ms")).isEqualTo(29_000);
        assertThat(node.findValues("call.dequeued", "/data/wait_ms")).containsExactly("1000");
    }

    /** Each step has one hold or unhold of the phone or the application, and the last of those decides the state. */
    @Test
    void billsHoldsByTheirTimesForRandomDelays() {
        var random = new Random(1);
        for (int run = 0; run < 500; run++) {
            String leg = createCaller();
            List<Runnable> delayedSignals = new ArrayList<>();
            boolean held = false;
            long expectedHoldMillis = 0;
            for (int step = 0; step < 10; step++) {
                node.advanceTime(2_000);
                if (random.nextInt(4) == 0) {
                    delayedSignals.forEach(Runnable::run);
                    delayedSignals.clear();
                }
                expectedHoldMillis += held ? 2_000 : 0;
                if (random.nextBoolean()) {
                    held = random.nextBoolean();
                    String type = held ? "'hold'" : "'unhold'";
                    Position position = getPosition(leg);
                    String fields = type + formatOccurredAt(0);
                    delayedSignals.add(() -> sendSignalAfter(position, leg, fields));
                } else {
                    held = !isHeld(leg);
                    sendLegCommand(leg, held ? "'hold'" : "'unhold'");
                }
            }
            node.advanceTime(2_000);
            delayedSignals.forEach(Runnable::run);

            assertThat(isHeld(leg)).as("state in run %d", run).isEqualTo(held);
            sendSignal(leg, "'hangup'");
            assertThat(getMillis(leg, "hold_ms"))
                    .as("hold_ms in run %d", run)
                    .isEqualTo(expectedHoldMillis + (held ? 2_000 : 0));
            node.events.clear();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'hangup'", "'hold'"})
    void estimatesBillIfSignalPrecedesRetainedHolds(String type) {
        String leg = createCaller();
        node.advanceTime(60_000);
        for (int index = 0; index < 20; index++) {
            sendLegCommand(leg, "'hold'");
            node.advanceTime(1_000);
            sendLegCommand(leg, "'unhold'");
        }
        sendSignalAt(leg, type, -30_000);
        listLiveLegs().forEach(legId -> sendSignal(legId, "'hangup'"));

        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("true");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsBillExactAfterEarlyUnholdWithoutEffect(boolean statesSequence) {
        String caller = createLeg("'incoming','from':'+15550100','to':'800'");
        node.advanceTime(5_000);
        sendLegCommand(caller, "'answer'");
        sendSignalAt(caller, statesSequence ? "'unhold','sequence':1" : "'unhold'", -3_000);
        sendSignal(caller, "'hangup'");

        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("false");
    }

    private boolean isHeld(String legId) {
        return readCall(legId).at("/legs/0/state").asString().equals("held");
    }

    private long getMillis(String legId, String field) {
        JsonNode hangup = node.findEvents("leg.hangup").stream()
                .filter(event -> event.get("leg_id").asString().equals(legId))
                .findFirst()
                .orElseThrow();
        return hangup.get("data").get(field).asLong();
    }
}

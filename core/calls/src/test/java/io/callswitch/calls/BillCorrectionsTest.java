package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.correction.BillCorrections;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.LegRecord;
import io.callswitch.protocol.proto.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Every call starts at second 0, and a trunk is cut off at second 2. */
class BillCorrectionsTest extends CallFixture {
    private final Map<String, LegRecord> recordsByLegId = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"52,hangup phone 52000", "65,hangup phone 65000", "0,trunk_lost switch 72000"})
    void billsLostLegUntilItsPhoneEnded(int hangupSecond, String expectedBill) {
        String caller = createCaller();
        cutOff(caller);
        if (hangupSecond != 0) {
            addSignal(caller, Signal.Type.HANGUP, hangupSecond);
        }
        endLostLegs(caller);

        assertThat(correctBills()).containsExactly(Map.entry(caller, expectedBill));
    }

    @ParameterizedTest
    @CsvSource({"2,peer_hangup switch 2000", "40,hangup phone 32000"})
    void endsPeerAtUndeliveredHangupThatPrecedesItsOwn(int hangupSecond, String expectedBill) {
        String caller = createCaller();
        String agent = answerLeg(dialAgent(caller, "a"));
        cutOff(caller);
        addSignal(caller, Signal.Type.HANGUP, hangupSecond);
        advanceTo(32);
        sendSignal(agent, "'hangup'");

        assertThat(correctBills()).containsExactly(Map.entry(agent, expectedBill));
    }

    @ParameterizedTest
    @CsvSource({"20,20000", "65,62000"})
    void endsPeerOfLostLegAtTheHangupOrItsRelease(int hangupSecond, long expectedTalkMillis) {
        String caller = createCaller();
        String agent = answerLeg(dialAgent(caller, "a"));
        cutOff(caller);
        addSignal(caller, Signal.Type.HANGUP, hangupSecond);
        endLostLegs(caller);

        assertThat(correctBills()).hasSize(2).containsEntry(agent, "peer_hangup switch " + expectedTalkMillis);
    }

    @Test
    void billsUndeliveredAnswerAndHoldsUntilTheCommand() {
        String agent = createAgent("a");
        cutOff(agent);
        addSignal(agent, Signal.Type.ANSWER, 5);
        addSignal(agent, Signal.Type.HOLD, 7);
        addSignal(agent, Signal.Type.UNHOLD, 10);
        addSignal(agent, Signal.Type.HOLD, 18);
        addSignal(agent, Signal.Type.HANGUP, 30);
        advanceTo(20);
        sendCommand(agent, "'hangup'");

        assertThat(correctBills()).containsExactly(Map.entry(agent, "hangup application 15000"));
        assertThat(node.findValues("bill.corrected", "/data/hold_ms")).containsExactly("5000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endsLegAtDeadlineThatWaitedForItsTrunk(boolean lost) {
        String caller = answerLeg(createLeg("'incoming','to':'800','max_duration_ms':30000"));
        cutOff(caller);
        if (lost) {
            endLostLegs(caller);
        } else {
            advanceTo(40);
            sendCommand(caller, "'hangup'");
        }

        assertThat(correctBills()).containsExactly(Map.entry(caller, "max_duration switch 30000"));
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void correctsAgentWhoTransferredCallerAfterTheUndeliveredHangup(boolean attended) {
        String caller = createCaller();
        String agent = answerLeg(dialAgent(caller, "a"));
        cutOff(caller);
        addSignal(caller, Signal.Type.HANGUP, 4);
        advanceTo(9);
        if (attended) {
            joinCalls(createAgent("b"), "'attended_transfer','drop_leg_ids':['" + agent + "']", caller);
        } else {
            sendLegCommand(caller, "'blind_transfer','queue':'overflow'");
        }

        assertThat(correctBills()).containsExactly(Map.entry(agent, "peer_hangup switch 4000"));
    }

    @ParameterizedTest
    @CsvSource({"7,hangup phone 7000,2000", "12,peer_hangup switch 9000,4000"})
    void endsPeerNoEarlierThanTheJoinThatFollowedTheUndeliveredHangup(
            int hangupSecond, String expectedBill, String expectedHoldMillis) {
        String caller = createCaller();
        String agent = answerLeg(createAgent("a"));
        cutOff(caller);
        cutOff(agent);
        addSignal(caller, Signal.Type.HANGUP, 4);
        addSignal(agent, Signal.Type.HOLD, 5);
        addSignal(agent, Signal.Type.HANGUP, hangupSecond);
        advanceTo(9);
        joinCalls(agent, "'bridge'", caller);
        advanceTo(20);
        sendCommand(agent, "'hangup'");

        assertThat(correctBills()).isEqualTo(Map.of(caller, "hangup phone 4000", agent, expectedBill));
        assertThat(node.findValues("bill.corrected", "/data/hold_ms")).containsExactly("0", expectedHoldMillis);
    }

    @Test
    void keepsAppliedHangupThatPrecedesTheJoinAndFollowsTheUndeliveredHangup() {
        String caller = createCaller();
        String agent = answerLeg(createAgent("a"));
        cutOff(caller);
        addSignal(caller, Signal.Type.HANGUP, 4);
        advanceTo(9);
        joinCalls(agent, "'bridge'", caller);
        advanceTo(10);
        sendSignalAt(agent, "'hangup'", -3_000);

        assertThat(correctBills()).isEqualTo(Map.of(caller, "hangup phone 4000", agent, "hangup phone 7000"));
    }

    @Test
    void correctsLegThatOverdueRingTimeoutReleasesAfterLaterDeparture() {
        String caller = createLeg("'incoming','to':'800','ring_timeout_ms':3000");
        String firstAgent = answerLeg(dialAgent(caller, "a"));
        cutOff(caller);
        advanceTo(6);
        sendSignal(firstAgent, "'hangup'");
        advanceTo(8);
        String secondAgent = dialAgent(caller, "b");
        advanceTo(9);
        node.commitTransition(
                CallEngine.expireTimers(node.getCall(getPosition(caller).callId()), node, _ -> true));

        assertThat(correctBills()).containsKey(secondAgent);
    }

    @Test
    void endsLegAtItsHangupBetweenOverdueRingTimeoutAndLaterJoin() {
        String caller = createLeg("'incoming','to':'800','ring_timeout_ms':3000");
        String agent = answerLeg(createAgent("a"));
        cutOff(caller);
        cutOff(agent);
        addSignal(agent, Signal.Type.HANGUP, 5);
        advanceTo(9);
        joinCalls(agent, "'bridge'", caller);
        advanceTo(20);
        sendCommand(agent, "'hangup'");

        assertThat(correctBills()).containsEntry(agent, "hangup phone 5000");
    }

    @Test
    void endsPeerOfLostLegWithoutPhoneAtTheLoss() {
        String caller = createLeg("'incoming','to':'800','ring_timeout_ms':65000,'max_duration_ms':70000");
        String agent = answerLeg(dialAgent(caller, "a"));
        cutOff(caller);
        recordsByLegId.remove(caller);
        endLostLegs(caller);

        assertThat(correctBills()).containsExactly(Map.entry(agent, "peer_hangup switch 62000"));
    }

    @Test
    void billsLegDialedAfterOverdueDeadlineWithoutEstimate() {
        String caller = answerLeg(createLeg("'incoming','to':'800','max_duration_ms':2500"));
        cutOff(caller);
        advanceTo(9);
        dialAgent(caller, "a");
        advanceTo(12);
        node.commitTransition(
                CallEngine.expireTimers(node.getCall(getPosition(caller).callId()), node, _ -> true));

        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("false", "false");
    }

    @Test
    void givesEachCorrectionAClosedCallAndTheValuesOfItsHangup() {
        String caller = answerLeg(createLeg("'incoming','to':'800','queue':'sales'"));
        answerLeg(dialAgent(caller, "a"));
        cutOff(caller);
        endLostLegs(caller);
        correctBills();

        List<JsonNode> corrections = node.findEvents("bill.corrected");
        assertThat(corrections).hasSize(2);
        for (JsonNode correction : corrections) {
            JsonNode hangup = node.findEvents("leg.hangup")
                    .get(node.findValues("leg.hangup", "/leg_id")
                            .indexOf(correction.get("leg_id").asString()));
            for (String field : List.of("interaction_id", "agent_ids", "queue")) {
                assertThat(correction.get(field)).isEqualTo(hangup.get(field));
            }
            String callId = correction.get("call_id").asString();
            assertThat(correction.at("/data/source_call_id")).isEqualTo(hangup.get("call_id"));
            assertThat(node.getEventTypes(callId)).containsExactly("bill.corrected");
            assertThat(node.readCall(callId).get("status").asString()).isEqualTo("ended");
        }
        assertThat(node.liveCalls.getCallCount()).isZero();
    }

    @Test
    void storesNoDigitsOrAttributes() {
        String caller = answerLeg(createLeg("'incoming','to':'800','attributes':{'name':'Ada'}"));
        sendLegCommand(caller, "'gather','max_digits':9,'timeout_ms':900000");
        "8642".chars().forEach(digit -> sendSignal(caller, "'dtmf','digit':'" + (char) digit + "'"));
        cutOff(caller);
        endLostLegs(caller);

        assertThat(node.estimates.getFirst().toString()).doesNotContain("Ada", "8642");
    }

    @Test
    void storesNoEstimateBeforeFormat4() {
        node.writesFormat4 = false;
        String caller = createCaller();
        cutOff(caller);
        endLostLegs(caller);

        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("true");
        assertThat(node.estimates).isEmpty();
    }

    /** The trunk returns, and releases the phone, at second 72. */
    @Test
    void correctsUnconfirmedLegThatDelayedHangupEndsAtLaterJoin() {
        String caller = createCaller();
        String agent = answerLeg(createAgent("a"));
        advanceTo(20);
        joinCalls(caller, "'bridge'", agent);
        cutOff(caller);
        advanceTo(22);
        sendSignalAt(agent, "'hangup'", -12_000);

        assertThat(correctBills()).containsEntry(caller, "peer_hangup switch 20000");
    }

    @Test
    void endsCallerAtFailureOfTargetThatFollowedTheUndeliveredHangup() {
        String caller = createCaller();
        String agent = answerLeg(createAgent("a"));
        joinCalls(caller, "'bridge'", agent);
        String target = dialAgent(caller, "b");
        cutOff(caller);
        cutOff(agent);
        addSignal(agent, Signal.Type.HANGUP, 4);
        advanceTo(9);
        sendSignal(target, "'hangup'");
        endLostLegs(caller, agent);

        assertThat(correctBills()).containsEntry(caller, "peer_hangup switch 9000");
    }

    private void cutOff(String legId) {
        node.watermarkMicrosByLegId.put(legId, toMicros(2));
        recordsByLegId.put(
                legId, LegRecord.newBuilder().setReleasedAtMicros(toMicros(72)).build());
    }

    private void addSignal(String legId, Signal.Type type, int second) {
        recordsByLegId.compute(
                legId,
                (_, legRecord) -> legRecord.toBuilder()
                        .addSignals(Signal.newBuilder()
                                .setSignalSequence(10L + second)
                                .setType(type)
                                .setOccurredAtMicros(toMicros(second)))
                        .build());
    }

    private void endLostLegs(String... legIds) {
        advanceTo(62);
        node.commitTransition(CallEngine.endLostLegs(
                node.getCall(getPosition(legIds[0]).callId()),
                leg -> List.of(legIds).contains(leg.getLegId()),
                node::getWatermarkMicros,
                node));
    }

    /** Returns the reason, initiator and talk time of each corrected leg. */
    private Map<String, String> correctBills() {
        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsOnly("true");
        advanceTo(73);
        for (Estimate estimate : node.estimates) {
            node.commitTransition(BillCorrections.correctBills(estimate, recordsByLegId, node));
        }
        Map<String, String> billsByLegId = new HashMap<>();
        for (JsonNode correction : node.findEvents("bill.corrected")) {
            JsonNode bill = correction.get("data");
            assertThat(bill.get("estimated").asBoolean()).isFalse();
            billsByLegId.put(
                    correction.get("leg_id").asString(),
                    bill.get("reason").asString() + " " + bill.get("hung_up_by").asString() + " "
                            + bill.get("talk_ms"));
        }
        return billsByLegId;
    }

    private void advanceTo(int second) {
        node.advanceClock((toMicros(second) - node.getNowMicros()) / 1000);
    }

    private static long toMicros(int second) {
        return InMemorySwitch.START_MICROS + second * 1_000_000L;
    }
}

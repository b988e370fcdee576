package io.callswitch.calls;

import static io.callswitch.calls.InMemorySwitch.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.callswitch.calls.signal.SignalResult;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.ConferenceRole;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Signal;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class CallEngineTest {
    private final InMemorySwitch node = new InMemorySwitch();
    private final String call = node.createCall(
            "{'type':'incoming','from':'+15550100','to':'800','queue':'sales','attributes':{'tier':'gold'}}");
    private final String callerLeg = call + "-1";

    @Test
    void billsFromSignalTimesAcrossJoin() {
        node.advanceTime(10_000);
        sendSignal(callerLeg, 1, "'ringing','occurred_at':'2027-01-08T09:00:01Z'");
        sendSignal(callerLeg, 2, "'answer','occurred_at':'2027-01-08T10:00:02.5+01:00'");
        sendSignal(callerLeg, 3, "'hold','occurred_at':'2027-01-08T09:00:04Z'");
        sendSignal(callerLeg, 4, "'unhold','occurred_at':'2027-01-08T09:00:05Z'");
        sendSignal(callerLeg, 5, "'hold','occurred_at':'2027-01-08T09:00:08Z'");
        joinCall(call, "'bridge'", node.createCall("{'type':'originate','to':'2041','agent_id':'a17'}"));
        node.advanceTime(50_000);
        sendSignal(callerLeg, 6, "'hangup','user_data':'line\\n2','occurred_at':'2027-01-08T09:00:10Z'");

        String expected = """
                {'offset':9,'call_id':'c0-3','sequence':2,'epoch':3,'owner':'switch-2','type':'leg.hangup',
                'time':'2027-01-08T09:01:00.000000Z','interaction_id':'i0-1','leg_id':'c0-1-1','agent_ids':['a17'],
                'queue':'sales','signal_sequence':6,'data':{'reason':'hangup','cause':16,'cause_name':'normal_clearing',
                'hung_up_by':'phone','direction':'inbound','trunk':'simulator','from':'+15550100','to':'800',
                'created_at':'2027-01-08T09:00:00.000000Z','ringing_at':'2027-01-08T09:00:01.000000Z',
                'answered_at':'2027-01-08T09:00:02.500000Z','ended_at':'2027-01-08T09:00:10.000000Z','duration_ms':10000,
                'talk_ms':7500,'hold_ms':3000,'estimated':false,'occurred_at':'2027-01-08T09:00:10.000000Z','user_data':'line\\n2'}}
                """;
        assertThat(node.findEvents("leg.hangup").getFirst())
                .hasToString(parseJson(expected).toString());
        assertThat(node.findValues("leg.hangup", "/data/reason")).containsExactly("hangup", "peer_hangup");
        assertThat(node.findValues("call.ended", "/agent_ids/0")).containsExactly("a17");
    }

    @Test
    void givesAgentContextOnDialJoinAndBlindTransfer() {
        node.sendCommand(call, "{'type':'dial','to':'1','agent_id':'a1'}");
        String joined = joinCall(
                node.createCall("{'type':'originate','from':'switch','to':'2','agent_id':'a2'}"), "'bridge'", call);
        node.sendCommand(joined, "{'type':'blind_transfer','leg_id':'" + callerLeg + "','agent_id':'a3'}");

        assertContext(node.findEvents("leg.created").getFirst(), "a1");
        assertContext(node.findEvents("call.joined").getFirst(), "a2");
        assertContext(node.findEvents("call.created").get(2), "a3");
        assertThat(node.findValues("call.created", "/data/source_call_id")).containsExactly("", "", joined, joined);
    }

    @Test
    void masksSpeechDuringSensitiveGather() {
        node.sendCommand(call, "{'type':'gather','leg_id':'" + callerLeg + "','max_digits':1,'sensitive':true}");
        sendSignal(callerLeg, 1, "'speech','text':'four nine 29'");
        sendSignal(callerLeg, 2, "'dtmf','digit':'4'");
        sendSignal(
                callerLeg,
                3,
                "'speech','text':'done','sequence':" + node.getCall(call).getSequence());

        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X", "done");
    }

    @Test
    void masksDigitsOfSensitiveGatherEvenIfTrunkDoesNot() {
        node.sendCommand(
                call,
                "{'type':'gather','leg_id':'" + callerLeg + "','max_digits':16,'terminator':'#','sensitive':true}");
        assertThat(node.directives.get(callerLeg).getMaskDigits()).isTrue();
        sendSignal(callerLeg, 1, "'dtmf','digit':'4'");
        sendSignal(callerLeg, 2, "'dtmf','digit':'X'");
        sendSignal(callerLeg, 3, "'dtmf','digit':'#'");
        sendSignal(
                callerLeg,
                4,
                "'dtmf','digit':'7','sequence':" + node.getCall(call).getSequence());

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "X", "#", "7");
        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly("XX");
        assertThat(node.findValues("gather.finished", "/data/reason")).containsExactly("terminator");
        assertThat(node.directives.get(callerLeg).getMaskDigits()).isFalse();
    }

    @Test
    void reportsWaitTimeAndAbandonmentOfEachQueueStay() {
        node.sendCommand(call, "{'type':'enqueue','queue':'sales'}");
        node.advanceTime(1500);
        node.sendCommand(call, "{'type':'enqueue','queue':'support'}");
        node.advanceTime(700);
        sendSignal(callerLeg, 1, "'hangup'");

        assertThat(node.findValues("call.dequeued", "/queue")).containsExactly("sales", "support");
        assertThat(node.findValues("call.dequeued", "/data/wait_ms")).containsExactly("1500", "700");
        assertThat(node.findValues("call.dequeued", "/data/reason")).containsExactly("moved", "hangup");
        assertThat(node.findValues("call.dequeued", "/data/abandoned")).containsExactly("false", "true");
    }

    @Test
    void keepsCallerAfterBusyTargetOnlyWithKeepOnFailure() {
        JsonNode first = node.sendCommand(
                call, "{'type':'blind_transfer','leg_id':'" + callerLeg + "','to':'busy','keep_on_failure':true}");
        sendSignal(first.get("leg_id").asString(), 1, "'hangup','cause':'user_busy'");
        JsonNode second = node.sendCommand(
                first.at("/successors/0").asString(),
                "{'type':'blind_transfer','leg_id':'" + callerLeg + "','to':'busy'}");
        sendSignal(second.get("leg_id").asString(), 1, "'hangup','cause':17");

        assertThat(node.findValues("leg.hangup", "/data/cause")).containsExactly("17", "17", "16");
        assertThat(node.directives.get(callerLeg).getState()).isEqualTo(Directive.State.RELEASE);
        assertThat(node.liveCalls.getCallCount()).isZero();
    }

    @Test
    void firesEachTimerOnceAtItsDeadlineAfterJoin() {
        node.sendCommand(call, "{'type':'gather','leg_id':'" + callerLeg + "','max_digits':4,'timeout_ms':100}");
        String other = node.createCall("{'type':'originate','to':'1','ring_timeout_ms':200,'max_duration_ms':300}");
        String conference = joinCall(call, "'conference'", other);
        for (int millis = 0; millis < 400; millis++) {
            node.advanceTime(1);
        }

        assertThat(node.getEventTypes(conference))
                .containsExactly("call.joined", "gather.finished", "leg.hangup", "leg.hangup", "call.ended");
        assertThat(node.findValues("gather.finished", "/time")).containsExactly("2027-01-08T09:00:00.100000Z");
        assertThat(node.findValues("leg.hangup", "/data/duration_ms")).containsExactly("200", "300");
        assertThat(node.findValues("leg.hangup", "/data/reason")).containsExactly("ring_timeout", "max_duration");
    }

    @Test
    void endsOnlyLegsOfLostTrunk() {
        node.sendCommand(call, "{'type':'dial','to':'1','trunk':'carrier'}");
        for (int attempt = 0; attempt < 2; attempt++) {
            node.commitTransition(CallEngine.endLostLegs(
                    node.getCall(call), leg -> leg.getTrunk().equals("carrier"), _ -> 0, node));
        }

        assertThat(node.findValues("leg.hangup", "/data/reason")).containsExactly("trunk_lost");
        assertThat(node.findValues("leg.hangup", "/data/estimated")).containsExactly("true");
        assertThat(Calls.getLegIds(node.calls.get(call))).containsExactly(callerLeg);
    }

    @Test
    void keepsConferenceIdUpToLegLimit() {
        String conference = call;
        for (int legCount = 1; legCount < CallLimits.MAX_LEG_COUNT; legCount++) {
            conference = joinCall(
                    conference, "'conference','role':'monitor'", node.createCall("{'type':'originate','to':'1'}"));
        }
        String extra = node.createCall("{'type':'originate','to':'1'}");

        assertThat(node.findValues("call.joined", "/data/conference_id")).containsOnly("f0-3");
        assertThat(node.directives.get("c0-2-1").getRole()).isEqualTo(ConferenceRole.MONITOR);
        assertThat(getProblem(conference, "{'type':'conference','other_call_id':'" + extra + "'}")
                        .detail())
                .contains("251 legs");
        assertThat(getProblem(conference, "{'type':'dial','to':'1'}").detail()).contains("251 legs");
    }

    @Test
    void stateSizeDoesNotGrowWithAncestry() {
        String conference = joinCall(call, "'conference'", node.createCall("{'type':'originate','to':'1'}"));
        int initialByteCount = node.calls.get(conference).getSerializedSize();
        for (int iteration = 0; iteration < 500; iteration++) {
            JsonNode split = node.sendCommand(conference, "{'type':'leave_conference','leg_id':'" + callerLeg + "'}");
            conference = joinCall(
                    split.at("/successors/1").asString(),
                    "'conference'",
                    split.at("/successors/0").asString());
        }

        assertThat(node.calls.get(conference).getSerializedSize()).isLessThan(initialByteCount + 8);
    }

    @Test
    void acceptsAttributesOfExactlyTheLimit() {
        int valueLength = CallLimits.MAX_ATTRIBUTE_BYTES - "{'tier':'gold','big':''}".length();
        node.sendCommand(call, "{'type':'set_attributes','attributes':{'big':'" + "é".repeat(valueLength / 2) + "'}}");
        String other = node.createCall("{'type':'originate','to':'1','attributes':{'a':1}}");

        assertThat(getProblem(call, "{'type':'set_attributes','attributes':{'tier':'gold2'}}")
                        .code())
                .isEqualTo(ErrorCode.REQUEST_TOO_LARGE);
        assertThat(getProblem(call, "{'type':'bridge','other_call_id':'" + other + "'}")
                        .code())
                .isEqualTo(ErrorCode.INVALID_STATE);
    }

    @Test
    void rejectsCommandForSupersededCallWithItsSuccessors() {
        String joined = joinCall(call, "'bridge'", node.createCall("{'type':'originate','to':'1'}"));

        assertThat(getProblem(call, "{'type':'hangup'}").successors()).containsExactly(joined);
        assertThat(node.readCall(call).at("/successors/0").asString()).isEqualTo(joined);
    }

    @Test
    void classifiesSignalsThatHaveNoEvent() {
        assertThat(sendSignal(callerLeg, 2, "'answer'")).isEqualTo(new SignalResult.Early(1));
        assertThat(sendSignal(callerLeg, 1, "'unhold'")).isInstanceOf(SignalResult.Skipped.class);
        assertThat(sendSignal(callerLeg, 1, "'answer'")).isInstanceOf(SignalResult.Duplicate.class);
        assertThat(sendSignal(call + "-2", 1, "'answer'")).isInstanceOf(SignalResult.UnknownLeg.class);
        assertThat(sendSignal(call + "-01", 1, "'answer'")).isInstanceOf(SignalResult.UnknownLeg.class);
        node.sendCommand(
                joinCall(call, "'bridge'", node.createCall("{'type':'originate','to':'1'}")), "{'type':'hangup'}");
        assertThat(sendSignal(callerLeg, 1, "'unhold'")).isInstanceOf(SignalResult.Duplicate.class);
        assertThat(sendSignal(callerLeg, 2, "'hangup'")).isEqualTo(new SignalResult.Discarded(false));
    }

    @Test
    void skipsMalformedTrunkSignalInsteadOfFailing() {
        Signal.Builder signal = Signal.newBuilder().setLegId(callerLeg).setSignalSequence(1);

        assertThat(CallEngine.applySignal(
                        node.getCall(call), signal.setTypeValue(99).build(), node))
                .isInstanceOf(SignalResult.Skipped.class);
        assertThat(CallEngine.applySignal(
                        node.getCall(call), signal.setType(Signal.Type.DTMF).build(), node))
                .isInstanceOf(SignalResult.Skipped.class);
    }

    private static void assertContext(JsonNode event, String agentId) {
        assertThat(event.get("agent_ids").valueStream().map(JsonNode::asString)).contains(agentId);
        assertThat(event.at("/data/caller").asString()).isEqualTo("+15550100");
        assertThat(event.at("/data/queue").asString()).isEqualTo("sales");
        assertThat(event.at("/data/attributes/tier").asString()).isEqualTo("gold");
    }

    /** Sends a signal to the call that created the leg. */
    private SignalResult sendSignal(String legId, int signalSequence, String typeAndFields) {
        String callId = legId.substring(0, legId.lastIndexOf('-'));
        return node.sendSignal(
                callId,
                "{'leg_id':'" + legId + "','signal_sequence':" + signalSequence + ",'type':" + typeAndFields + "}");
    }

    private String joinCall(String callId, String typeAndFields, String otherCallId) {
        return node.sendCommand(callId, "{'other_call_id':'" + otherCallId + "','type':" + typeAndFields + "}")
                .get("call_id")
                .asString();
    }

    private Problem getProblem(String callId, String body) {
        return catchThrowableOfType(ProblemException.class, () -> node.sendCommand(callId, body))
                .getProblem();
    }
}

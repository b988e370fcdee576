package io.callswitch.simulation;

import static io.callswitch.protocol.proto.EventType.CALL_CREATED;
import static io.callswitch.protocol.proto.EventType.CALL_ENDED;
import static io.callswitch.protocol.proto.EventType.CALL_JOINED;
import static io.callswitch.protocol.proto.EventType.GATHER_FINISHED;
import static io.callswitch.protocol.proto.EventType.LEG_ANSWERED;
import static io.callswitch.protocol.proto.EventType.LEG_HANGUP;
import static io.callswitch.protocol.proto.EventType.LEG_RINGING;
import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.callswitch.calls.Calls;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class CallScenariosTest {
    @AutoClose
    private final Scenario scenario;

    CallScenariosTest(long seed) {
        scenario = new Scenario(seed);
    }

    @Test
    void hangsUpEachLegOnceWhenRepeatedSignalRacesCommand() {
        CommandResult caller = scenario.createCall("");
        CommandResult agent = scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'1','keep_alone':true}");

        scenario.postSignal(caller, 1, Signal.Type.HANGUP);
        scenario.postSignal(caller, 1, Signal.Type.HANGUP);
        scenario.sendCommand(caller.getCallId(), "{'type':'hangup'}");

        assertThat(scenario.getEvents(LEG_HANGUP))
                .extracting(Event::getLegId)
                .containsExactly(caller.getLegId(), agent.getLegId());
        assertThat(scenario.getEvents(CALL_ENDED)).hasSize(1);
    }

    @Test
    void givesEachOf200ConcurrentOriginatesOneHangupWithItsCause() {
        for (int index = 0; index < 200; index++) {
            Command originate = scenario.client.parseCommand(
                    "{'type':'originate','max_duration_ms':2000,'to':'" + (index % 4 == 0 ? "busy" : "1") + "'}");
            scenario.client.submitCommand("", originate, _ -> {});
        }
        scenario.simulation.runFor(3 * SECOND_MICROS);

        assertThat(scenario.getEvents(LEG_HANGUP))
                .allSatisfy(event -> assertThat(event.getBill().getCause())
                        .isEqualTo(event.getBill().getLeg().getTo().equals("busy") ? 17 : 102))
                .extracting(Event::getLegId)
                .hasSize(200)
                .doesNotHaveDuplicates();
    }

    @Test
    void ordersAndBillsSignalsThatHaveNoDelay() {
        CommandResult caller = scenario.createCall("");

        scenario.postSignal(caller, 1, Signal.Type.RINGING);
        scenario.postSignal(caller, 2, Signal.Type.ANSWER);
        scenario.postSignal(caller, 3, Signal.Type.HANGUP);

        List<Event> events = scenario.getEvents();
        assertThat(events)
                .extracting(Event::getType)
                .containsExactly(CALL_CREATED, LEG_RINGING, LEG_ANSWERED, LEG_HANGUP, CALL_ENDED);
        assertThat(events.get(3).getBill().getLeg().getAnsweredAtMicros())
                .isEqualTo(events.get(2).getTimeMicros());
    }

    @Test
    void createsOneCallForOriginateSentToTwoNodesAndAgainAfterHangup() {
        Command originate = scenario.client.parseCommand("{'type':'originate','to':'1'}");
        List<Result<CommandResult>> responses = new ArrayList<>();

        scenario.client.sendCommandOnce(scenario.cluster.getNodes().get(0), "", originate, responses::add);
        scenario.client.sendCommandOnce(scenario.cluster.getNodes().get(1), "", originate, responses::add);
        scenario.simulation.runUntil(() -> responses.size() == 2, SECOND_MICROS);
        scenario.sendCommand(Scenario.getValue(responses.getFirst()).getCallId(), "{'type':'hangup'}");
        scenario.client.submitCommand("", originate, responses::add);

        assertThat(scenario.getEvents(CALL_CREATED)).hasSize(1);
        assertThat(responses).hasSize(3).containsOnly(responses.getFirst());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsRingingAndHeldLegsWhenOwnerIsDrainedOrKilled(boolean drained) {
        CommandResult caller = scenario.createCall("");
        String callId = caller.getCallId();
        scenario.sendLegCommand(callId, "answer", caller.getLegId());
        scenario.sendLegCommand(callId, "hold", caller.getLegId());
        scenario.postSignal(scenario.sendCommand(callId, "{'type':'dial','to':'1'}"), 1, Signal.Type.RINGING);
        List<Event> eventsBefore = List.copyOf(scenario.getEvents());
        CallState stateBefore = scenario.readCall(callId);

        SimulatedNode owner = scenario.getOwner(callId);
        if (drained) {
            scenario.drainNode(owner);
        }
        owner.getMachine().crash();

        assertThat(scenario.readCall(callId)).isEqualTo(stateBefore);
        scenario.simulation.runFor(SECOND_MICROS);
        assertThat(scenario.getEvents()).isEqualTo(eventsBefore);
        scenario.sendCommand(callId, "{'type':'hangup'}");
        assertThat(scenario.getEvents(LEG_HANGUP).getFirst().getBill().getLeg().getAnsweredAtMicros())
                .isEqualTo(scenario.getEvents(LEG_ANSWERED).getFirst().getTimeMicros());
    }

    @Test
    void keepsAttributesOfBothCallsThroughBridgeDrainAndBlindTransfer() {
        CommandResult caller = scenario.createCall(",'attributes':{'account':1,'shared':1}");
        CommandResult agent = scenario.createCallOnOtherNode(caller.getCallId(), "");
        scenario.sendCommand(agent.getCallId(), "{'type':'set_attributes','attributes':{'shared':2,'skill':3}}");

        String bridgeId = scenario.joinCalls(caller.getCallId(), "bridge", agent.getCallId())
                .getCallId();
        scenario.drainNode(scenario.getOwner(bridgeId));
        CommandResult split = scenario.sendCommand(
                bridgeId, "{'type':'blind_transfer','to':'2','leg_id':'" + caller.getLegId() + "'}");

        assertThat(scenario.readCall(split.getSuccessors(0)).getAttributesList())
                .extracting(Attribute::getKey, Attribute::getValueJson)
                .containsExactly(tuple("account", "1"), tuple("shared", "1"), tuple("skill", "3"));
    }

    @Test
    void endsFirstAgentsTalkTimeAtTransferAndBillsCallerOnce() {
        CommandResult caller = scenario.createCall("");
        scenario.sendLegCommand(caller.getCallId(), "answer", caller.getLegId());
        CommandResult target = transferToRingingTarget(caller);
        scenario.postSignal(target, 1, Signal.Type.ANSWER);
        scenario.simulation.runFor(2 * SECOND_MICROS);
        scenario.postSignal(caller, 1, Signal.Type.HANGUP);

        long transferMicros = scenario.getEvents(CALL_JOINED).getFirst().getTimeMicros();
        assertThat(scenario.getEvents(LEG_HANGUP))
                .filteredOn(event -> event.getBill().getLeg().getAgentId().equals("first"))
                .extracting(event -> event.getBill().getEndedAtMicros())
                .containsExactly(transferMicros, transferMicros);
        assertThat(scenario.getEvents(LEG_HANGUP))
                .filteredOn(event -> event.getLegId().equals(caller.getLegId()))
                .singleElement()
                .satisfies(event -> {
                    Bill bill = event.getBill();
                    assertThat(bill.getLeg().getAnsweredAtMicros())
                            .isEqualTo(
                                    scenario.getEvents(LEG_ANSWERED).getFirst().getTimeMicros());
                    assertThat(bill.getEndedAtMicros()).isGreaterThan(transferMicros + 2 * SECOND_MICROS);
                });
    }

    @Test
    void appliesAnswerThatNamesOldCallInSuccessor() {
        CommandResult target = transferToRingingTarget(scenario.createCall(""));

        scenario.postSignal(target, 1, Signal.Type.ANSWER);
        scenario.postSignal(target, 1, Signal.Type.ANSWER);

        assertThat(scenario.getEvents(LEG_ANSWERED))
                .filteredOn(event -> event.getLegId().equals(target.getLegId()))
                .extracting(Event::getCallId)
                .containsExactly(scenario.getEvents(CALL_JOINED).getFirst().getCallId());
    }

    @Test
    void movesCallerBetweenConferencesWithNoHangup() {
        CommandResult caller = scenario.createCall("");
        String firstId = scenario.joinCalls(scenario.createCall("").getCallId(), "conference", caller.getCallId())
                .getConferenceId();
        String hostId = scenario.createCallOnOtherNode(firstId, "").getCallId();
        String secondId = scenario.joinCalls(
                        hostId, "conference", scenario.createCall("").getCallId())
                .getConferenceId();

        CommandResult split = scenario.sendLegCommand(firstId, "leave_conference", caller.getLegId());
        scenario.joinCalls(secondId, "conference", split.getSuccessors(0));

        assertThat(Calls.getLegIds(scenario.readCall(firstId))).hasSize(1).doesNotContain(caller.getLegId());
        assertThat(Calls.getLegIds(scenario.readCall(secondId))).hasSize(3).contains(caller.getLegId());
        assertThat(scenario.getEvents(LEG_HANGUP)).isEmpty();
    }

    @Test
    void playsConferencePromptOnceToCallerWhoLeavesAndReturns() {
        CommandResult caller = scenario.sendCommand("", "{'type':'originate','to':'1'}");
        String conferenceId = scenario.joinCalls(scenario.createCall("").getCallId(), "conference", caller.getCallId())
                .getConferenceId();
        String playbackId = scenario.sendCommand(conferenceId, "{'type':'play','text':'Welcome'}")
                .getPlaybackId();

        CommandResult split = scenario.sendLegCommand(conferenceId, "leave_conference", caller.getLegId());
        scenario.joinCalls(conferenceId, "conference", split.getSuccessors(0));
        scenario.simulation.runFor(SECOND_MICROS);

        assertThat(scenario.phones
                        .getTrunk()
                        .getLeg(caller.getLegId())
                        .createRecord()
                        .playbackIds())
                .containsExactly(playbackId);
    }

    @Test
    void finishesGatherOnceAndOnTimeWhileOwnerIsDrained() {
        CommandResult caller = scenario.createCall("");
        scenario.sendCommand(
                caller.getCallId(),
                "{'type':'gather','max_digits':4,'timeout_ms':2000,'leg_id':'" + caller.getLegId() + "'}");
        SimulatedNode owner = scenario.getOwner(caller.getCallId());

        scenario.client.submitSignal(
                Scenario.createSignal(caller, 1, Signal.Type.DTMF).setDigit("4").build());
        scenario.drainNode(owner);
        scenario.client.submitSignal(
                Scenario.createSignal(caller, 2, Signal.Type.DTMF).setDigit("2").build());
        scenario.simulation.runFor(4 * SECOND_MICROS);

        assertThat(scenario.getEvents(GATHER_FINISHED)).singleElement().satisfies(event -> {
            assertThat(event.getGather().getDigits()).isEqualTo("42");
            assertThat(event.getReason()).isEqualTo(Event.Reason.TIMEOUT);
            assertThat(event.getOwner()).isNotEqualTo(owner.getId());
            assertThat(event.getTimeMicros() - event.getGather().getDeadlineMicros())
                    .isBetween(0L, 10_000L);
        });
    }

    /** Consults on another node, completes the transfer, and returns the target's leg in the consultation. */
    private CommandResult transferToRingingTarget(CommandResult caller) {
        CommandResult agent = scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'1','agent_id':'first'}");
        scenario.sendLegCommand(caller.getCallId(), "answer", agent.getLegId());
        CommandResult consultation = scenario.createCallOnOtherNode(caller.getCallId(), ",'agent_id':'first'");
        CommandResult target =
                scenario.sendCommand(consultation.getCallId(), "{'type':'dial','to':'2','agent_id':'second'}");
        scenario.sendCommand(
                caller.getCallId(),
                "{'type':'attended_transfer','other_call_id':'%s','drop_leg_ids':['%s','%s']}"
                        .formatted(consultation.getCallId(), agent.getLegId(), consultation.getLegId()));
        return target;
    }
}

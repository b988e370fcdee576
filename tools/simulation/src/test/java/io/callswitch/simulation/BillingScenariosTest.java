package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.callswitch.calls.json.EventJson;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.simulation.workload.RandomTraffic;
import io.callswitch.testkit.MessageInterceptor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(longs = {1, 2})
class BillingScenariosTest {
    private static final String TRUNK_ID = Trunks.toPeerId(Trunks.SIMULATOR);

    @AutoClose
    private final Scenario scenario;

    BillingScenariosTest(long seed) {
        scenario = new Scenario(seed);
        runSeconds(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 2200, 4000})
    void appliesBothHangupsThatPrecedeJoin(int secondTalkMillis) {
        CommandResult first = originateCall("talk-2000", "");
        CommandResult second = originateCall("talk-" + secondTalkMillis, "");
        runSeconds(1);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(6);
        scenario.joinCalls(first.getCallId(), "bridge", second.getCallId());
        runSeconds(2);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertBill(first, Reason.HANGUP, 2, false);
        assertBill(second, Reason.HANGUP, secondTalkMillis / 1e3, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void billsTrueDurationAfterTrunkClockMovesBack(boolean duringCall) {
        var machine = scenario.simulation.getMachine(TRUNK_ID);
        machine.jumpWallClock(duringCall ? 0 : -10 * SECOND_MICROS);
        CommandResult caller = createQueuedCaller();
        runSeconds(15);
        machine.jumpWallClock(duringCall ? -10 * SECOND_MICROS : 0);
        runSeconds(5);
        sendSignal(caller, Signal.newBuilder().setType(Signal.Type.HANGUP));
        runSeconds(1);

        assertBill(caller, Reason.HANGUP, 20, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void billsDelayedHangupAfterFastTrunkClockIsCorrected(boolean answeredBySignal) {
        var machine = scenario.simulation.getMachine(TRUNK_ID);
        machine.jumpWallClock(8 * SECOND_MICROS);
        CommandResult caller = answeredBySignal ? originateCall("100", "") : createQueuedCaller();
        runSeconds(1);
        machine.jumpWallClock(-8 * SECOND_MICROS);
        runSeconds(9);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        sendSignal(caller, Signal.newBuilder().setType(Signal.Type.HANGUP));
        runSeconds(6);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertBill(caller, Reason.HANGUP, 10, false);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void billsHangupOfFastTrunkClockThatIsCorrectedDuringCut(boolean correctedBeforeHangup, boolean datedByAdapter) {
        var machine = scenario.simulation.getMachine(TRUNK_ID);
        machine.jumpWallClock(8 * SECOND_MICROS);
        CommandResult caller = createQueuedCaller();
        runSeconds(9);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        typeDigit(caller, "1");
        machine.jumpWallClock(correctedBeforeHangup ? -8 * SECOND_MICROS : 0);
        runSeconds(1);
        sendSignal(
                caller,
                Signal.newBuilder()
                        .setType(Signal.Type.HANGUP)
                        .setOccurredAtMicros(datedByAdapter ? machine.getWallMicros() : 0));
        machine.jumpWallClock(correctedBeforeHangup ? 0 : -8 * SECOND_MICROS);
        runSeconds(10);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertBill(caller, Reason.HANGUP, 10, false);
    }

    @Test
    void estimatesBillOfAgentAtTransferAfterUndeliveredHangup() {
        transferAfterUndeliveredHangup();

        assertFirstEventEstimated(EventType.LEG_HANGUP);
    }

    @Test
    void estimatesRecordingAtTransferAfterUndeliveredHangup() {
        transferAfterUndeliveredHangup();

        assertFirstEventEstimated(EventType.RECORDING_STOPPED);
    }

    @Test
    void estimatesStayAtTransferAfterUndeliveredAnswer() {
        CommandResult caller = scenario.createCall("");
        dialAgentWithUndeliveredAnswer(caller);
        transferToQueue(caller);
        runSeconds(1);

        assertFirstEventEstimated(EventType.CALL_DEQUEUED);
    }

    @Test
    void estimatesStayAfterCanceledOfferWithUndeliveredAnswer() {
        CommandResult caller = scenario.createCall("");
        CommandResult agent = dialAgentWithUndeliveredAnswer(caller);
        scenario.sendLegCommand(caller.getCallId(), "hangup", agent.getLegId());
        scenario.sendCommand(caller.getCallId(), "{'type':'hangup'}");
        runSeconds(1);

        assertFirstEventEstimated(EventType.CALL_DEQUEUED);
    }

    @Test
    void estimatesStayThatOutlastsTransferAfterUndeliveredAnswer() {
        CommandResult caller = scenario.createCall("");
        dialAgentWithUndeliveredAnswer(caller);
        CommandResult transfer = scenario.sendCommand(
                caller.getCallId(), "{'type':'blind_transfer','to':'1','leg_id':'" + caller.getLegId() + "'}");
        scenario.sendCommand(transfer.getSuccessors(0), "{'type':'hangup'}");
        runSeconds(1);

        assertFirstEventEstimated(EventType.CALL_DEQUEUED);
    }

    @ParameterizedTest
    @CsvSource({"0.1, HANGUP, false", "10, HANGUP, true", "70, TRUNK_LOST, true"})
    void confirmsNoSignalThatReleaseDiscards(double cutSeconds, Reason reason, boolean estimated) {
        CommandResult call = originateCall("100", "");
        runSeconds(2);
        var acks = new ArrayList<SignalAck>();
        scenario.simulation.getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof TrunkMessage message) {
                acks.addAll(message.getSignalAcksList());
            }
            return true;
        });
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        typeDigit(call, "1");
        sendSignal(call, Signal.newBuilder().setType(Signal.Type.HANGUP));
        runSeconds(cutSeconds);
        submitLegCommand(call, "hangup");
        runSeconds(0.2);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertBill(call, reason, 2, estimated);
        assertThat(scenario.getEvents(EventType.DTMF_RECEIVED)).isEmpty();
        assertThat(acks).isNotEmpty().allMatch(ack -> ack.getLegUnknown() && ack.getSignalSequence() == 0);
        assertThat(acks).extracting(SignalAck::getRejectedSequence).contains(3L);
        assertThat(scenario.phones.getTrunk().getLegs()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void estimatesBillOfLegThatUndeliveredHangupMayRelease(boolean keepAlone) {
        CommandResult caller = originateCall("talk-8000", "");
        CommandResult agent = scenario.sendCommand(
                caller.getCallId(), "{'type':'dial','to':'1','trunk':'manual','keep_alone':" + keepAlone + "}");
        scenario.sendLegCommand(agent.getCallId(), "answer", agent.getLegId());
        runSeconds(2);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(18);
        scenario.client.submitSignal(
                Scenario.createSignal(agent, 1, Signal.Type.HANGUP).build());
        runSeconds(1);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertBill(caller, Reason.HANGUP, 8, false);
        assertBill(agent, Reason.HANGUP, 20, !keepAlone);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"'dequeue'|1", "'enqueue','queue':'support'|1", "'stop_recording'|1", "'hangup'|2", "'bridge'|2"})
    void estimatesStayAndRecordingThatCloseWithoutTrunk(String command, int expectedCount) {
        CommandResult caller = originateCall("talk-8000", "");
        CommandResult other = scenario.createCall("");
        for (CommandResult call : List.of(caller, other)) {
            scenario.sendCommand(call.getCallId(), "{'type':'enqueue','queue':'sales'}");
            scenario.sendCommand(call.getCallId(), "{'type':'start_recording'}");
        }
        runSeconds(2);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(18);
        if (command.equals("'bridge'")) {
            scenario.joinCalls(other.getCallId(), "bridge", caller.getCallId());
        } else {
            scenario.sendCommand(caller.getCallId(), "{'type':" + command + "}");
        }
        runSeconds(1);

        assertThat(scenario.getEvents())
                .filteredOn(event ->
                        event.getType() == EventType.CALL_DEQUEUED || event.getType() == EventType.RECORDING_STOPPED)
                .hasSize(expectedCount)
                .allMatch(BillingScenariosTest::isEstimated);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cancelsRingingLegsWithoutWaitingForTicks(boolean pipelined) {
        CommandResult call = originateCall("100", "");
        var targets = new ArrayList<CommandResult>();
        for (int index = 0; index < 20; index++) {
            targets.add(scenario.sendCommand(call.getCallId(), "{'type':'dial','to':'no-answer'}"));
        }
        runSeconds(1);
        for (CommandResult target : targets) {
            if (pipelined) {
                submitLegCommand(target, "hangup");
            } else {
                scenario.sendLegCommand(call.getCallId(), "hangup", target.getLegId());
            }
        }
        runSeconds(3);

        List<Event> hangups = scenario.getEvents(EventType.LEG_HANGUP);
        assertThat(hangups).hasSize(20);
        assertThat(hangups.getLast().getTimeMicros() - hangups.getFirst().getTimeMicros())
                .isLessThan(SECOND_MICROS / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ordersRingTimeoutAfterEarlierHangupOfCaller(boolean reachable) {
        CommandResult caller = originateCall("talk-2000", "");
        CommandResult agent = scenario.sendCommand(
                caller.getCallId(), "{'type':'dial','to':'no-answer','ring_timeout_ms':7000,'trunk':'manual'}");
        runSeconds(1);
        if (!reachable) {
            scenario.simulation.getNetwork().isolate(TRUNK_ID);
        }
        delaySignals(caller, 9);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .filteredOn(event -> event.getLegId().equals(agent.getLegId()))
                .extracting(Event::getReason, BillingScenariosTest::isEstimated)
                .containsExactly(reachable ? tuple(Reason.PEER_HANGUP, false) : tuple(Reason.RING_TIMEOUT, true));
    }

    @Test
    void timesOutGatherWhileReachablePeerLacksSignal() {
        CommandResult caller = originateCall("100", "");
        CommandResult agent = scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'1','trunk':'manual'}");
        runSeconds(1);
        scenario.sendCommand(
                caller.getCallId(),
                "{'type':'gather','max_digits':1,'timeout_ms':2000,'leg_id':'" + agent.getLegId() + "'}");
        MessageInterceptor interceptor = dropSignals(caller);
        sendSignal(caller, Signal.newBuilder().setType(Signal.Type.HOLD));
        runSeconds(6.5);

        assertThat(scenario.getEvents(EventType.GATHER_FINISHED))
                .extracting(Event::getReason)
                .containsExactly(Reason.TIMEOUT);
        scenario.simulation.getNetwork().removeInterceptor(interceptor);
    }

    @ParameterizedTest
    @CsvSource({"false, true, HANGUP", "true, true, MAX_DIGITS", "true, false, MAX_DIGITS", "false, false, TIMEOUT"})
    void ordersGatherAfterDelayedSignalOfPeer(boolean typesKey, boolean hangsUp, Reason expectedReason) {
        CommandResult caller = originateCall("100", "");
        CommandResult agent = scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'200'}");
        runSeconds(1);
        scenario.sendCommand(
                caller.getCallId(),
                "{'type':'gather','max_digits':1,'timeout_ms':2500,'leg_id':'" + agent.getLegId() + "'}");
        MessageInterceptor interceptor = dropSignals(caller);
        sendSignal(caller, Signal.newBuilder().setType(hangsUp ? Signal.Type.HANGUP : Signal.Type.HOLD));
        runSeconds(2.03);
        if (typesKey) {
            typeDigit(agent, "1");
        }
        runSeconds(1.5);
        scenario.simulation.getNetwork().removeInterceptor(interceptor);
        runSeconds(2);

        assertThat(scenario.getEvents(EventType.GATHER_FINISHED))
                .extracting(Event::getReason)
                .containsExactly(expectedReason);
    }

    @Test
    void keepsUndeliveredAnswerDespiteKeyAfterMaxDuration() {
        CommandResult caller = scenario.createCall(",'max_duration_ms':8000");
        scenario.sendCommand(
                caller.getCallId(), "{'type':'gather','max_digits':4,'leg_id':'" + caller.getLegId() + "'}");
        CommandResult agent = dialAgentWithUndeliveredAnswer(caller);
        runSeconds(1);
        scenario.client.submitSignal(
                Scenario.createSignal(caller, 1, Signal.Type.DTMF).setDigit("1").build());
        runSeconds(1);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertBill(agent, Reason.MAX_DURATION, 5, false);
    }

    @Test
    void timesOutGatherWhileTrunkOfPeerIsUnreachable() {
        CommandResult caller = originateCall("100", "");
        CommandResult agent = scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'1','trunk':'manual'}");
        runSeconds(1);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        scenario.sendCommand(
                caller.getCallId(),
                "{'type':'gather','max_digits':1,'timeout_ms':2000,'leg_id':'" + agent.getLegId() + "'}");
        runSeconds(4.5);

        assertThat(scenario.getEvents(EventType.GATHER_FINISHED))
                .extracting(Event::getReason)
                .containsExactly(Reason.TIMEOUT);
    }

    @Test
    void billsSameTimesAfterOutageOfMajority() {
        CommandResult first = originateCall("talk-5000", "");
        CommandResult second = originateCall("talk-6000", "");
        scenario.joinCalls(first.getCallId(), "bridge", second.getCallId());
        CommandResult early = originateCall("talk-5000", ",'max_duration_ms':15000");
        CommandResult late = originateCall("talk-30000", ",'max_duration_ms':15000");
        CommandResult endless = originateCall("100", ",'max_duration_ms':15000");
        runSeconds(1);
        List<SimulatedNode> majority = scenario.cluster.getNodes(Role.SWITCH).subList(0, 2);

        majority.forEach(node -> node.getMachine().pause());
        runSeconds(40);
        majority.forEach(node -> node.getMachine().resume());
        runSeconds(5);

        assertBill(first, Reason.HANGUP, 5, false);
        assertBill(second, Reason.PEER_HANGUP, 5, false);
        assertBill(early, Reason.HANGUP, 5, false);
        assertBill(late, Reason.MAX_DURATION, 15, false);
        assertBill(endless, Reason.MAX_DURATION, 15, false);
    }

    /** The checker accepts an estimate for any released leg. */
    @Test
    void estimatesNoBillWithoutFault() {
        var traffic = new RandomTraffic(scenario.cluster, scenario.client, scenario.phones);
        runSeconds(20);
        traffic.stop();

        assertThat(scenario.cluster.getHistory().getEvents())
                .filteredOn(Event::hasBill)
                .hasSizeGreaterThan(20)
                .noneMatch(hangup -> hangup.getBill().getEstimated());
        assertThat(scenario.getEvents()).noneMatch(BillingScenariosTest::isEstimated);
    }

    @Test
    void appliesDelayedSignalsBeforeCommandsThatChangeBill() {
        CommandResult talking = originateCall("talk-2000", "");
        CommandResult ringing = scenario.sendCommand("", "{'type':'incoming','to':'800'}");
        runSeconds(1);
        var trunk = scenario.phones.getTrunk();
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        trunk.sendSignal(
                Objects.requireNonNull(trunk.getLeg(ringing.getLegId())),
                Signal.newBuilder().setType(Signal.Type.ANSWER));
        runSeconds(1.5);

        submitLegCommand(ringing, "answer");
        submitLegCommand(talking, "hold");
        runSeconds(0.5);
        submitLegCommand(talking, "unhold");
        runSeconds(0.2);
        scenario.simulation.getNetwork().heal();
        runSeconds(1.8);
        scenario.sendCommand(ringing.getCallId(), "{'type':'hangup'}");

        assertBill(ringing, Reason.HANGUP, 4, false);
        assertBill(talking, Reason.HANGUP, 2, false);
        assertThat(scenario.cluster.getHistory().getEvents())
                .allMatch(event -> event.getBill().getLeg().getHoldMicros() == 0);
    }

    @Test
    void appliesEarlierHangupOfPeerFirst() {
        CommandResult first = originateCall("talk-2000", "");
        CommandResult second = originateCall("talk-9000", "");
        scenario.joinCalls(first.getCallId(), "bridge", second.getCallId());
        runSeconds(1);

        delaySignals(first, 10);
        runSeconds(2);

        assertBill(first, Reason.HANGUP, 2, false);
        assertBill(second, Reason.PEER_HANGUP, 2, false);
    }

    @Test
    void keepsDelayedAnswerIfClockOfPeerIsAhead() {
        CommandResult caller = originateCall("100", "");
        CommandResult agent = originateCall("no-answer", "");
        scenario.joinCalls(caller.getCallId(), "bridge", agent.getCallId());
        runSeconds(1);

        sendSignal(agent, Signal.newBuilder().setType(Signal.Type.ANSWER));
        MessageInterceptor interceptor = dropSignals(agent);
        runSeconds(0.45);
        long hangupMicros = scenario.cluster.getNodes().getFirst().getMachine().getWallMicros() + 21_000;
        sendSignal(caller, Signal.newBuilder().setType(Signal.Type.HANGUP).setOccurredAtMicros(hangupMicros));
        runSeconds(0.5);
        scenario.simulation.getNetwork().removeInterceptor(interceptor);
        runSeconds(2);

        assertBill(agent, Reason.PEER_HANGUP, 0.471, false);
    }

    @ParameterizedTest
    @CsvSource({
        "2, 2000, 9000, 12, MAX_DIGITS",
        "3, 2000, 9000, 12, TIMEOUT",
        "3, 30000, 1000, 12, INTER_DIGIT_TIMEOUT",
        "3, 30000, 4000, 123, MAX_DIGITS",
        "4, 5000, 9000, 123, TIMEOUT"
    })
    void gathersDelayedDigitsByTimeOfTyping(
            int maxDigits,
            int timeoutMillis,
            int interDigitTimeoutMillis,
            String expectedDigits,
            Reason expectedReason) {
        CommandResult caller = originateCall("100", "");
        runSeconds(1);
        scenario.sendCommand(
                caller.getCallId(),
                "{'type':'gather','leg_id':'%s','max_digits':%d,'timeout_ms':%d,'inter_digit_timeout_ms':%d}"
                        .formatted(caller.getLegId(), maxDigits, timeoutMillis, interDigitTimeoutMillis));
        // A key counts only once the gather has reached its phone.
        runSeconds(0.05);
        typeDigit(caller, "1");
        runSeconds(0.8);

        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        typeDigit(caller, "2");
        runSeconds(2);
        typeDigit(caller, "3");
        runSeconds(5);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertThat(scenario.getEvents(EventType.GATHER_FINISHED))
                .extracting(event -> event.getGather().getDigits(), Event::getReason)
                .containsExactly(tuple(expectedDigits, expectedReason));
    }

    @Test
    void billsNoHoldAfterDelayedHangup() {
        CommandResult call = originateCall("talk-3000", "");
        runSeconds(1);
        submitLegCommand(call, "hold");
        runSeconds(1);

        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        for (String type : List.of("unhold", "hold", "unhold")) {
            runSeconds(5);
            scenario.sendLegCommand(call.getCallId(), type, call.getLegId());
        }
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertBill(call, Reason.HANGUP, 3, false);
        assertThat(scenario.getEvents(EventType.LEG_HANGUP)
                                .getFirst()
                                .getBill()
                                .getLeg()
                                .getHoldMicros()
                        / 1e6)
                .isCloseTo(2, within(0.2));
    }

    @Test
    void keepsDelayedAnswerThatPrecedesHangupOfPeerByLessThanOneSecond() {
        CommandResult caller = originateCall("talk-1600", "");
        CommandResult agent = originateCall("no-answer", "");
        scenario.joinCalls(caller.getCallId(), "bridge", agent.getCallId());
        runSeconds(1);
        var trunk = scenario.phones.getTrunk();

        trunk.sendSignal(
                Objects.requireNonNull(trunk.getLeg(agent.getLegId())),
                Signal.newBuilder().setType(Signal.Type.ANSWER));
        delaySignals(agent, 1);
        runSeconds(1);

        assertBill(agent, Reason.PEER_HANGUP, 0.6, false);
    }

    @Test
    void delaysHangupCommandForEarlierSignalAndEstimatesOnceTrunkIsUnreachable() {
        CommandResult delayed = originateCall("talk-1200", "");
        CommandResult estimated = originateCall("talk-7000", "");
        runSeconds(1);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(2);
        scenario.client.submitCommand(delayed.getCallId(), scenario.client.parseCommand("{'type':'hangup'}"), _ -> {});
        runSeconds(0.5);
        scenario.simulation.getNetwork().heal();
        runSeconds(2.5);

        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(20);
        scenario.sendCommand(estimated.getCallId(), "{'type':'hangup'}");

        assertBill(delayed, Reason.HANGUP, 1.2, false);
        assertBill(estimated, Reason.HANGUP, 6, true);
    }

    @Test
    void billsExactlyWhileSignalOfAnotherLegStaysUnconfirmed() {
        CommandResult call = originateCall("100", "");
        CommandResult other = originateCall("100", "");
        runSeconds(1);
        var trunk = scenario.phones.getTrunk();
        scenario.simulation
                .getNetwork()
                .addInterceptor(envelope -> !(envelope.message() instanceof TrunkMessage message
                        && message.getSignalAcksList().stream()
                                .anyMatch(ack -> ack.getLegId().equals(other.getLegId()))));
        trunk.sendSignal(
                Objects.requireNonNull(trunk.getLeg(other.getLegId())),
                Signal.newBuilder().setType(Signal.Type.HOLD));
        runSeconds(9);

        scenario.sendCommand(call.getCallId(), "{'type':'hangup'}");

        assertThat(trunk.hasUnconfirmedSignals()).isTrue();
        assertBill(call, Reason.HANGUP, 10, false);
    }

    @Test
    void keepsAnswerAndEstimatesLostLegsThroughLongCutWithoutResends() {
        CommandResult talking = originateCall("talk-10000", ",'max_duration_ms':30000");
        CommandResult ringing = originateCall("no-answer", ",'ring_timeout_ms':20000");
        runSeconds(2);
        var trunk = scenario.phones.getTrunk();
        var phone = Objects.requireNonNull(trunk.getLeg(ringing.getLegId()));

        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(5);
        trunk.sendSignal(phone, Signal.newBuilder().setType(Signal.Type.ANSWER));
        runSeconds(30);
        trunk.sendSignal(phone, Signal.newBuilder().setType(Signal.Type.HANGUP));
        runSeconds(35);
        assertThat(scenario.cluster.getNodes(Role.SWITCH))
                .allMatch(node -> node.getMetric("shard_directive_resends") == 0);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertBill(talking, Reason.TRUNK_LOST, 2, true);
        assertBill(ringing, Reason.HANGUP, 30, false);
        assertThat(trunk.getLegs()).isEmpty();
    }

    @Test
    void endsQueuedInboundLegOfRestartedTrunkWithoutReplayingDigits() {
        CommandResult caller = createQueuedCaller();
        runSeconds(4);

        scenario.phones.restartProcess();
        runSeconds(2);

        assertBill(caller, Reason.TRUNK_LOST, 4, true);
        assertThat(scenario.phones.getTrunk().getLegs()).isEmpty();
    }

    @Test
    void estimatesEndFromLogAfterRestartOfTrunkAndEveryNode() {
        CommandResult caller = createQueuedCaller();
        runSeconds(30);

        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(10);
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        scenario.cluster.getNodes().forEach(SimulatedNode::startIfStopped);
        scenario.phones.restartProcess();
        scenario.simulation.getNetwork().heal();
        runSeconds(10);

        assertBill(caller, Reason.TRUNK_LOST, 30, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"peer", "command", "timer"})
    void appliesDelayedDigitAndSpeechBeforeRelease(String cause) {
        CommandResult caller = originateCall("100", cause.equals("timer") ? ",'max_duration_ms':3000" : "");
        CommandResult agent = originateCall(cause.equals("peer") ? "talk-3000" : "100", "");
        String callId = scenario.joinCalls(caller.getCallId(), "bridge", agent.getCallId())
                .getCallId();
        runSeconds(1);

        MessageInterceptor interceptor = dropSignals(caller);
        typeDigit(caller, "1");
        sendSignal(caller, Signal.newBuilder().setType(Signal.Type.SPEECH).setText("yes"));
        runSeconds(2);
        if (cause.equals("command")) {
            scenario.client.submitCommand(callId, scenario.client.parseCommand("{'type':'hangup'}"), _ -> {});
        }
        runSeconds(0.5);
        scenario.simulation.getNetwork().removeInterceptor(interceptor);
        runSeconds(2);

        assertThat(scenario.getEvents()).extracting(Event::getText).containsSubsequence("1", "yes");
        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .hasSize(2)
                .noneMatch(event -> event.getBill().getEstimated());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsDelayedAnswerThatPrecedesCommandOrTimerByLessThanOneSecond(boolean timer) {
        CommandResult call = originateCall("no-answer", timer ? ",'ring_timeout_ms':1300" : "");
        runSeconds(1);

        MessageInterceptor interceptor = dropSignals(call);
        sendSignal(call, Signal.newBuilder().setType(Signal.Type.ANSWER));
        runSeconds(0.3);
        if (!timer) {
            submitLegCommand(call, "hangup");
        }
        runSeconds(0.1);
        scenario.simulation.getNetwork().removeInterceptor(interceptor);
        runSeconds(2);

        assertThat(scenario.getEvents(EventType.LEG_ANSWERED)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'dequeue'", "'enqueue','queue':'support'", "'stop_recording'"})
    void appliesDelayedHangupBeforeCommandThatClosesStayOrRecording(String command) {
        CommandResult caller = originateCall("talk-1000", "");
        scenario.sendCommand(caller.getCallId(), "{'type':'enqueue','queue':'sales'}");
        scenario.sendCommand(caller.getCallId(), "{'type':'start_recording'}");
        runSeconds(0.5);

        MessageInterceptor interceptor = dropSignals(caller);
        runSeconds(3);
        scenario.client.submitCommand(
                caller.getCallId(), scenario.client.parseCommand("{'type':" + command + "}"), _ -> {});
        runSeconds(0.2);
        scenario.simulation.getNetwork().removeInterceptor(interceptor);
        runSeconds(2);

        assertThat(scenario.getEvents())
                .filteredOn(event ->
                        event.getType() == EventType.CALL_DEQUEUED || event.getType() == EventType.RECORDING_STOPPED)
                .extracting(Event::getReason)
                .containsExactly(Reason.HANGUP, Reason.HANGUP);
    }

    @Test
    void firesOverdueRingTimeoutBeforeHangupCommand() {
        CommandResult call = originateCall("no-answer", ",'ring_timeout_ms':1000");
        runSeconds(0.1);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(2.5);
        submitLegCommand(call, "hangup");
        scenario.simulation.getNetwork().heal();
        runSeconds(2);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getReason)
                .containsExactly(Reason.RING_TIMEOUT);
    }

    @Test
    void firesRingTimeoutWhileThatOfAnotherTrunkWaits() {
        CommandResult caller = scenario.createCall("");
        scenario.sendCommand(
                caller.getCallId(), "{'type':'dial','to':'no-answer','trunk':'simulator','ring_timeout_ms':2000}");
        runSeconds(0.5);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(5);

        CommandResult second =
                scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'1','ring_timeout_ms':2000}");
        runSeconds(2.6);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getLegId)
                .containsExactly(second.getLegId());
    }

    @Test
    void dialsNoPhoneAfterItsRingDeadline() {
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        originateCall("100", ",'ring_timeout_ms':2000");
        runSeconds(10);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertThat(scenario.getEvents(EventType.LEG_ANSWERED)).isEmpty();
        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getReason)
                .containsExactly(Reason.RING_TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForRetriedSignalOfManualTrunkAfterOutage(boolean gather) {
        CommandResult call = scenario.createCall(gather ? "" : ",'max_duration_ms':5000");
        if (gather) {
            scenario.sendCommand(
                    call.getCallId(),
                    "{'type':'gather','max_digits':1,'timeout_ms':5000,'leg_id':'" + call.getLegId() + "'}");
        }
        List<SimulatedNode> majority = scenario.cluster.getNodes(Role.SWITCH).subList(0, 2);
        majority.forEach(node -> node.getMachine().pause());
        runSeconds(2);
        long occurredAtMicros = scenario.simulation.getMachine(TRUNK_ID).getWallMicros();
        runSeconds(5);
        majority.forEach(node -> node.getMachine().resume());
        runSeconds(1.5);

        scenario.client.submitSignal(Scenario.createSignal(call, 1, gather ? Signal.Type.DTMF : Signal.Type.HANGUP)
                .setDigit(gather ? "5" : "")
                .setOccurredAtMicros(occurredAtMicros)
                .build());
        runSeconds(5);

        assertThat(scenario.getEvents(gather ? EventType.GATHER_FINISHED : EventType.LEG_HANGUP))
                .extracting(Event::getReason)
                .containsExactly(gather ? Reason.MAX_DIGITS : Reason.HANGUP);
    }

    @Test
    void endsEveryLegOfRestartedTrunkAsLost() {
        CommandResult first = originateCall("100", "");
        scenario.joinCalls(first.getCallId(), "bridge", originateCall("100", "").getCallId());
        runSeconds(2);

        scenario.phones.restartProcess();
        runSeconds(2);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getReason)
                .containsExactly(Reason.TRUNK_LOST, Reason.TRUNK_LOST);
    }

    @Test
    void estimatesLegThatPrecedesProcessOfItsTrunk() {
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(5);
        CommandResult caller = createQueuedCaller();
        runSeconds(2);
        scenario.phones.restartProcess();
        scenario.simulation.getNetwork().heal();
        runSeconds(20);

        scenario.phones.restartProcess();
        runSeconds(2);

        assertBill(caller, Reason.TRUNK_LOST, 22, true);
    }

    @Test
    void keepsCommandBehindLocalJoinThatWaitsForOtherSource() {
        CommandResult agent = scenario.createCall("");
        CommandResult conference = scenario.joinCalls(
                agent.getCallId(), "conference", scenario.createCall("").getCallId());
        CommandResult other;
        do {
            other = originateCall("100", "");
        } while (CallIds.parseShard(other.getCallId()) != CallIds.parseShard(conference.getCallId()));
        runSeconds(1);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(1);

        for (String json : List.of(
                "{'type':'attended_transfer','other_call_id':'%s','drop_leg_ids':['%s']}"
                        .formatted(other.getCallId(), agent.getLegId()),
                "{'type':'start_recording'}")) {
            scenario.client.sendCommandOnce(
                    scenario.getOwner(agent.getCallId()),
                    conference.getConferenceId(),
                    scenario.client.parseCommand(json),
                    _ -> {});
            runSeconds(0.1);
        }
        scenario.simulation.getNetwork().heal();
        runSeconds(2);

        assertThat(scenario.getEvents())
                .extracting(Event::getType)
                .containsSubsequence(EventType.CALL_JOINED, EventType.CALL_JOINED, EventType.RECORDING_STARTED);
    }

    @Test
    void deliversMoreSentDigitsThanLegRetains() {
        CommandResult call = originateCall("100", "");
        String digits = "1234567890".repeat(10);
        for (int index = 0; index < 50; index++) {
            scenario.sendCommand(
                    call.getCallId(),
                    "{'type':'send_dtmf','digits':'" + digits + "','leg_id':'" + call.getLegId() + "'}");
        }
        runSeconds(1);

        assertThat(Objects.requireNonNull(scenario.phones.getTrunk().getLeg(call.getLegId()))
                        .createRecord()
                        .heardDigits())
                .isEqualTo(digits.repeat(50));
    }

    @Test
    void estimatesLostLegWhileSignalOfAnotherCallStaysUnconfirmed() {
        CommandResult call = originateCall("100", "");
        CommandResult other = originateCall("100", "");
        runSeconds(1);
        MessageInterceptor interceptor = dropSignals(other);
        sendSignal(other, Signal.newBuilder().setType(Signal.Type.HOLD));
        runSeconds(19);

        scenario.phones.restartProcess();
        scenario.simulation.getNetwork().removeInterceptor(interceptor);
        runSeconds(2);

        assertBill(call, Reason.TRUNK_LOST, 20, true);
        assertBill(other, Reason.TRUNK_LOST, 1, true);
    }

    private static boolean isEstimated(Event event) {
        return new String(EventJson.renderEvent(1, event), StandardCharsets.UTF_8).contains("\"estimated\":true");
    }

    private void assertFirstEventEstimated(EventType type) {
        assertThat(isEstimated(scenario.getEvents(type).getFirst()))
                .as("estimated of the first %s", type)
                .isTrue();
    }

    private void transferAfterUndeliveredHangup() {
        CommandResult caller = originateCall("talk-4000", "");
        scenario.sendCommand(caller.getCallId(), "{'type':'start_recording'}");
        CommandResult agent = scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'1','trunk':'manual'}");
        scenario.sendLegCommand(agent.getCallId(), "answer", agent.getLegId());
        runSeconds(2);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(7);
        transferToQueue(caller);
        runSeconds(4);
        scenario.simulation.getNetwork().heal();
        runSeconds(3);
    }

    private CommandResult dialAgentWithUndeliveredAnswer(CommandResult caller) {
        scenario.sendCommand(caller.getCallId(), "{'type':'enqueue','queue':'sales'}");
        CommandResult agent = scenario.sendCommand(
                caller.getCallId(), "{'type':'dial','to':'no-answer','agent_id':'a','trunk':'simulator'}");
        runSeconds(1);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(2);
        sendSignal(agent, Signal.newBuilder().setType(Signal.Type.ANSWER));
        runSeconds(5);
        return agent;
    }

    private void transferToQueue(CommandResult leg) {
        scenario.sendCommand(
                leg.getCallId(), "{'type':'blind_transfer','queue':'overflow','leg_id':'" + leg.getLegId() + "'}");
    }

    private CommandResult createQueuedCaller() {
        CommandResult caller = scenario.sendCommand("", "{'type':'incoming','to':'800'}");
        scenario.sendLegCommand(caller.getCallId(), "answer", caller.getLegId());
        scenario.sendCommand(
                caller.getCallId(), "{'type':'send_dtmf','digits':'42','leg_id':'" + caller.getLegId() + "'}");
        scenario.sendCommand(caller.getCallId(), "{'type':'enqueue','queue':'sales'}");
        return caller;
    }

    private void submitLegCommand(CommandResult leg, String type) {
        String json = "{'type':'" + type + "','leg_id':'" + leg.getLegId() + "'}";
        scenario.client.submitCommand(leg.getCallId(), scenario.client.parseCommand(json), _ -> {});
    }

    private CommandResult originateCall(String number, String fields) {
        return scenario.sendCommand("", "{'type':'originate','to':'" + number + "'" + fields + "}");
    }

    private void typeDigit(CommandResult leg, String digit) {
        sendSignal(leg, Signal.newBuilder().setType(Signal.Type.DTMF).setDigit(digit));
    }

    private void sendSignal(CommandResult leg, Signal.Builder signal) {
        var trunk = scenario.phones.getTrunk();
        trunk.sendSignal(Objects.requireNonNull(trunk.getLeg(leg.getLegId())), signal);
    }

    private MessageInterceptor dropSignals(CommandResult leg) {
        MessageInterceptor interceptor = envelope -> !(envelope.message() instanceof TrunkMessage message
                && message.getSignalsList().stream()
                        .anyMatch(signal -> signal.getLegId().equals(leg.getLegId())));
        scenario.simulation.getNetwork().addInterceptor(interceptor);
        return interceptor;
    }

    private void delaySignals(CommandResult leg, double seconds) {
        MessageInterceptor interceptor = dropSignals(leg);
        runSeconds(seconds);
        scenario.simulation.getNetwork().removeInterceptor(interceptor);
    }

    private void runSeconds(double seconds) {
        scenario.simulation.runFor((long) (seconds * SECOND_MICROS));
    }

    private void assertBill(CommandResult leg, Reason reason, double talkSeconds, boolean estimated) {
        Event hangup = scenario.getEvents(EventType.LEG_HANGUP).stream()
                .filter(event -> event.getLegId().equals(leg.getLegId()))
                .findFirst()
                .orElseThrow();
        Bill bill = hangup.getBill();
        assertThat(hangup.getReason()).isEqualTo(reason);
        assertThat((bill.getEndedAtMicros() - bill.getLeg().getAnsweredAtMicros()) / 1e6)
                .isCloseTo(talkSeconds, within(0.5));
        assertThat(bill.getEstimated()).isEqualTo(estimated);
    }
}

package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bills of a trunk that is cut off, and then returns. */
class CorrectionScenariosTest {
    private static final String TRUNK_ID = Trunks.toPeerId(Trunks.SIMULATOR);

    @AutoClose
    private final Scenario scenario = new Scenario(1);

    CorrectionScenariosTest() {
        runSeconds(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void correctsEachBillOnceAfterCutThatOutlastsTrunkTimeout(boolean restartsNodes) {
        CommandResult talking = originateCall("talk-52000");
        CommandResult live = originateCall("100");
        CommandResult caller = originateCall("talk-3000");
        CommandResult agent = dialManualAgent(caller);
        runSeconds(2);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(30);
        scenario.postSignal(agent, 1, Signal.Type.HANGUP);
        runSeconds(35);
        restartNodesIf(restartsNodes);
        scenario.simulation.getNetwork().heal();
        runSeconds(5);
        restartNodesIf(restartsNodes);

        assertThat(listBills(EventType.LEG_HANGUP))
                .containsExactlyInAnyOrder(
                        tuple(talking.getLegId(), Reason.TRUNK_LOST, 2L),
                        tuple(live.getLegId(), Reason.TRUNK_LOST, 2L),
                        tuple(caller.getLegId(), Reason.TRUNK_LOST, 2L),
                        tuple(agent.getLegId(), Reason.HANGUP, 32L));
        assertThat(listBills(EventType.BILL_CORRECTED))
                .hasSize(4)
                .contains(
                        tuple(talking.getLegId(), Reason.HANGUP, 52L),
                        tuple(caller.getLegId(), Reason.HANGUP, 3L),
                        tuple(agent.getLegId(), Reason.PEER_HANGUP, 3L))
                .containsAnyOf(
                        tuple(live.getLegId(), Reason.TRUNK_LOST, 72L), tuple(live.getLegId(), Reason.TRUNK_LOST, 73L));
        String correctionId =
                scenario.getEvents(EventType.BILL_CORRECTED).getFirst().getCallId();
        assertThat(scenario.readCall(correctionId).getStatus()).isEqualTo(CallState.Status.ENDED);
    }

    @Test
    void correctsPeerOfLegThatMovedToAnotherShardAndIsStillLive() {
        CommandResult caller = originateCall("100");
        CommandResult agent = dialManualAgent(caller);
        runSeconds(2);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(8);
        scenario.postSignal(agent, 1, Signal.Type.HANGUP);
        runSeconds(1);
        scenario.joinCalls(
                scenario.createCallOnOtherNode(caller.getCallId(), "").getCallId(), "bridge", caller.getCallId());
        scenario.simulation.getNetwork().heal();
        runSeconds(3);

        assertThat(listBills(EventType.BILL_CORRECTED)).containsExactly(tuple(agent.getLegId(), Reason.HANGUP, 10L));
    }

    @Test
    void givesHangupItsOwnWaitAfterThatOfCommandHasTimedOut() {
        CommandResult caller = originateCall("talk-6000");
        scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'100'}");
        runSeconds(1);
        MessageInterceptor reportLoss = dropReports();
        runSeconds(1);
        scenario.sendCommand(caller.getCallId(), "{'type':'enqueue','queue':'sales'}");
        runSeconds(2);

        scenario.simulation.getNetwork().removeInterceptor(reportLoss);
        runSeconds(2);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(event -> event.getBill().getEstimated())
                .containsExactly(false, false);
    }

    @Test
    void sendsTrunkNoTimeOfRestartedNodesWrongClock() {
        List<Long> errorsMicros = new ArrayList<>();
        scenario.simulation.getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof TrunkMessage message) {
                long wallMicros = SimulatedMachine.WALL_ORIGIN_MICROS + scenario.simulation.getNowMicros();
                message.getProgressRequestsList()
                        .forEach(request -> errorsMicros.add(Math.abs(request.getTimeMicros() - wallMicros)));
            }
            return true;
        });

        for (SimulatedNode node : scenario.cluster.getNodes().subList(0, 2)) {
            node.getMachine().crash();
            node.getMachine().jumpWallClock(-30 * SECOND_MICROS);
            node.startIfStopped();
        }
        runSeconds(3);

        assertThat(errorsMicros).isNotEmpty().allMatch(micros -> micros < SECOND_MICROS);
    }

    @Test
    void runsTransferOnceTheWaitForItsOtherSourceHasTimedOut() {
        CommandResult caller = originateCall("100");
        CommandResult agent = scenario.createCallOnOtherNode(caller.getCallId(), "");
        dialManualAgent(agent);
        runSeconds(4);
        dropReports();
        runSeconds(1);

        scenario.sendCommand(
                agent.getCallId(),
                "{'type':'attended_transfer','other_call_id':'%s','drop_leg_ids':['%s']}"
                        .formatted(caller.getCallId(), agent.getLegId()));
        runSeconds(1);

        assertThat(scenario.getEvents(EventType.CALL_JOINED)).hasSize(1);
    }

    @Test
    void takesNoWatermarkFromWrongClockOfOfflineNode() {
        CommandResult caller = originateCall("talk-3000");
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        SimulatedNode wrongNode = scenario.getOwner(caller.getCallId());
        runSeconds(1);
        nodes.forEach(node -> node.getMachine().crash());

        wrongNode.getMachine().jumpWallClock(100 * SECOND_MICROS);
        wrongNode.startIfStopped();
        runSeconds(3);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        wrongNode.getMachine().jumpWallClock(-100 * SECOND_MICROS);
        nodes.forEach(SimulatedNode::startIfStopped);
        runSeconds(20);

        scenario.sendCommand(caller.getCallId(), "{'type':'hangup'}");
        runSeconds(1);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .singleElement()
                .matches(event -> event.getBill().getEstimated());
        scenario.simulation.getNetwork().heal();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void keepsLegsOfSilentInstanceWhoseConnectionStalledNodeCloses(int nodeIndex) {
        originateCall("100");
        runSeconds(2);
        SimulatedNode node = scenario.cluster.getNodes().get(nodeIndex);
        node.getMachine().pause();
        runSeconds(1);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(5);

        scenario.simulation.getNetwork().resetConnection(node.getId(), TRUNK_ID, 60 * SECOND_MICROS);
        node.getMachine().resume();
        runSeconds(20);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP)).isEmpty();
        scenario.simulation.getNetwork().heal();
    }

    @Test
    void correctsBillAfterItsCallHasExpired() {
        CommandResult call = originateCall("talk-10000");
        runSeconds(2);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(1000);
        scenario.simulation.getNetwork().heal();
        runSeconds(5);

        assertThat(listBills(EventType.BILL_CORRECTED)).containsExactly(tuple(call.getLegId(), Reason.HANGUP, 10L));
    }

    @Test
    void keepsEstimateOfRestartedTrunkAndAsksNoOtherInstance() {
        originateCall("talk-10000");
        runSeconds(2);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        runSeconds(70);
        scenario.phones.restartProcess();
        List<TrunkMessage> recordRequests = new ArrayList<>();
        scenario.simulation.getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof TrunkMessage message
                    && message.getProgressRequestsList().stream().anyMatch(request -> request.getRecordsRequested())) {
                recordRequests.add(message);
            }
            return true;
        });
        scenario.simulation.getNetwork().heal();
        runSeconds(10);

        assertThat(recordRequests).isEmpty();
        assertThat(listBills(EventType.BILL_CORRECTED)).isEmpty();
    }

    private MessageInterceptor dropReports() {
        MessageInterceptor reportLoss = envelope -> !(envelope.message() instanceof TrunkMessage message)
                || message.getProgressReportsCount() == 0
                || !message.getSignalsList().isEmpty();
        scenario.simulation.getNetwork().addInterceptor(reportLoss);
        return reportLoss;
    }

    private void restartNodesIf(boolean restarts) {
        if (restarts) {
            scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
            scenario.cluster.getNodes().forEach(SimulatedNode::startIfStopped);
        }
        runSeconds(5);
    }

    private CommandResult originateCall(String number) {
        return scenario.sendCommand("", "{'type':'originate','to':'" + number + "'}");
    }

    private CommandResult dialManualAgent(CommandResult caller) {
        CommandResult agent = scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'1','trunk':'manual'}");
        scenario.sendLegCommand(agent.getCallId(), "answer", agent.getLegId());
        return agent;
    }

    /** Returns the leg, the reason and the rounded talk time in seconds. */
    private List<Tuple> listBills(EventType type) {
        return scenario.getEvents(type).stream()
                .map(event -> tuple(event.getLegId(), event.getReason(), Math.round(getTalkMicros(event) / 1e6)))
                .toList();
    }

    private static long getTalkMicros(Event event) {
        return event.getBill().getEndedAtMicros() - event.getBill().getLeg().getAnsweredAtMicros();
    }

    private void runSeconds(long seconds) {
        scenario.simulation.runFor(seconds * SECOND_MICROS);
    }
}

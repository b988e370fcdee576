package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.shard.CallView;
import io.callswitch.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class AvailabilityScenariosTest {
    @AutoClose
    private final Scenario scenario;

    AvailabilityScenariosTest(long seed) {
        scenario = new Scenario(seed);
    }

    @Test
    void isolatedOwnerReportsItsCallOfflineWhileMajorityServesIt() {
        String callId = scenario.createCall("").getCallId();
        SimulatedNode owner = scenario.getOwner(callId);
        Command hangup = scenario.client.parseCommand("{'type':'hangup'}");

        scenario.simulation.getNetwork().isolate(owner.getId());
        scenario.simulation.runFor(2 * SECOND_MICROS);

        Result<CommandResult> refusal =
                scenario.waitForResult(callback -> scenario.client.sendCommandOnce(owner, callId, hangup, callback));
        Result<CallView> read = scenario.waitForResult(
                callback -> owner.execute(node -> node.getCallRequests().readCall("reader", callId, callback)));
        assertThat(refusal)
                .isInstanceOfSatisfying(
                        Result.Failure.class,
                        failure -> assertThat(failure.problem().code()).isEqualTo(ErrorCode.CALL_OFFLINE));
        assertThat(Scenario.getValue(read).offline()).isTrue();
        scenario.client.submitCommand(callId, hangup, _ -> {});
        assertThat(scenario.getEvents(EventType.CALL_ENDED))
                .extracting(Event::getOwner)
                .hasSize(1)
                .doesNotContain(owner.getId());
    }

    @Test
    void joinsCallsWithEveryGatewayDownAndDeliversAfterwards() {
        scenario.cluster
                .getNodes(Role.GATEWAY)
                .forEach(node -> node.getMachine().losePower());
        scenario.simulation.runFor(3 * SECOND_MICROS);

        String callId = scenario.createCall("").getCallId();
        String bridgeId = scenario.joinCalls(
                        callId,
                        "bridge",
                        scenario.createCallOnOtherNode(callId, "").getCallId())
                .getCallId();
        scenario.sendCommand(bridgeId, "{'type':'hangup'}");
        scenario.cluster.getNodes().forEach(SimulatedNode::startIfStopped);

        assertThat(scenario.getEvents(EventType.CALL_ENDED))
                .extracting(Event::getCallId)
                .containsExactly(bridgeId);
    }

    @Test
    void releasesPhoneWhoseReleaseDirectiveNeverArrives() {
        CommandResult call = scenario.sendCommand("", "{'type':'originate','to':'1'}");
        scenario.simulation.runFor(15 * SECOND_MICROS);
        assertThat(scenario.phones.getTrunk().getLeg(call.getLegId()).isReleased())
                .isFalse();
        scenario.simulation
                .getNetwork()
                .addInterceptor(envelope ->
                        !(envelope.message() instanceof TrunkMessage message && message.getDirectivesCount() > 0));

        scenario.sendCommand(call.getCallId(), "{'type':'hangup'}");
        scenario.simulation.runFor(30 * SECOND_MICROS);

        assertThat(scenario.phones.getTrunk().getLegs()).isEmpty();
    }

    @Test
    void restartedNodeIgnoresReplyToItsPreviousProcess() {
        CommandResult call = scenario.createCall("");
        SimulatedNode entryNode = scenario.cluster.getNodes(Role.GATEWAY).getLast();
        Command mute = scenario.client.parseCommand("{'type':'mute','leg_id':'" + call.getLegId() + "'}");
        Command hangup = scenario.client.parseCommand("{'type':'hangup'}");
        setSwitchDisksStalled(true);
        restartNode(entryNode);
        // Each of the next two processes sends its first request.
        scenario.client.sendCommandOnce(entryNode, call.getCallId(), mute, _ -> {});
        scenario.simulation.runFor(10_000);
        restartNode(entryNode);

        scenario.simulation.schedule(10_000, () -> setSwitchDisksStalled(false));
        Result<CommandResult> result = scenario.waitForResult(
                callback -> scenario.client.sendCommandOnce(entryNode, call.getCallId(), hangup, callback));

        assertThat(Scenario.getValue(result).getSequence()).isEqualTo(4);
    }

    @Test
    void gatewayWithStalledDiskStopsServingConsumers() {
        SimulatedNode gateway = scenario.cluster.getNodes(Role.GATEWAY).getLast();

        gateway.getMachine().getDisk().setStalled(true);
        scenario.createCall("");
        scenario.simulation.runFor(5 * SECOND_MICROS);

        assertThat(gateway.findNode().getFeed().isAvailable()).isFalse();
    }

    private void setSwitchDisksStalled(boolean stalled) {
        scenario.cluster
                .getNodes(Role.SWITCH)
                .forEach(node -> node.getMachine().getDisk().setStalled(stalled));
    }

    private void restartNode(SimulatedNode node) {
        node.getMachine().crash();
        node.startIfStopped();
        scenario.simulation.runFor(150_000);
    }
}

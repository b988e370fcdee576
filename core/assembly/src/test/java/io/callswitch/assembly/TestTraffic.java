package io.callswitch.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.ClusterStatus;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.CallView;
import io.callswitch.trunkclient.TrunkLeg;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random creations, changes, joins, splits and hangups. */
final class TestTraffic {
    final List<CommandResult> confirmedResults = new ArrayList<>();
    private final TestCluster cluster;
    private final RandomGenerator random;
    private final List<String> createdCallIds = new ArrayList<>();
    private int requestCount;

    TestTraffic(TestCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.simulation.getRandom();
    }

    Command.Builder createCommand(Command.Type type) {
        return Command.newBuilder().setRequestId("request-" + ++requestCount).setType(type);
    }

    Command.Builder createOriginate() {
        return createCommand(Command.Type.ORIGINATE).setTo("100").setTrunk(Trunks.SIMULATOR);
    }

    CommandResult createCall() {
        return TestCluster.getValue(cluster.sendCommand("", createOriginate().build()));
    }

    /** Starts an action every 2 ms. The last ones are still in flight on return. */
    void runActions(int count) {
        for (int index = 0; index < count; index++) {
            cluster.simulation.runFor(2_000);
            startAction();
        }
    }

    /** Checks that the feed's live calls are exactly the owners' calls, and ends them and every phone's leg. */
    void verifyAndEndCalls() {
        verifyAndEndCalls(cluster.gatewayIds);
    }

    void verifyAndEndCalls(List<String> gatewayIds) {
        cluster.simulation.runFor(10 * TestCluster.SECOND);
        List<CallState> liveCalls = cluster.readLiveCalls("gateway-1");
        assertThat(cluster.readStatus().nodes().stream()
                        .mapToLong(ClusterStatus.NodeStatus::callCount)
                        .sum())
                .isEqualTo(liveCalls.size());
        for (CallState call : liveCalls) {
            CallView view = cluster.waitForValue(callback ->
                    cluster.getEntryNode().getCallRequests().readCall("reader", call.getCallId(), callback));
            assertThat(view.offline()).as(call.getCallId()).isFalse();
            assertThat(view.call().getSequence()).as(call.getCallId()).isEqualTo(call.getSequence());
        }
        listLiveLegs()
                .forEach(
                        leg -> cluster.trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.HANGUP)));
        cluster.simulation.runFor(5 * TestCluster.SECOND);
        assertThat(cluster.trunk.getLegs()).extracting(TrunkLeg::getDirective).isEmpty();
        List<Event> events = cluster.readFeed("gateway-1");
        for (String gatewayId : gatewayIds) {
            assertThat(cluster.readLiveCalls(gatewayId)).isEmpty();
            assertThat(cluster.readFeed(gatewayId).equals(events))
                    .as("%s has the same events", gatewayId)
                    .isTrue();
        }
        assertThat(createdCallIds).doesNotHaveDuplicates();
        cluster.delivered.verifyIdentities();
    }

    private List<TrunkLeg> listLiveLegs() {
        return cluster.trunk.getLegs().stream().filter(leg -> !leg.isReleased()).toList();
    }

    private void startAction() {
        List<TrunkLeg> legs = listLiveLegs();
        if (legs.isEmpty() || random.nextInt(4) == 0) {
            submitCommand("", createOriginate());
            return;
        }
        TrunkLeg leg = legs.get(random.nextInt(legs.size()));
        String callId = leg.getCallId();
        switch (random.nextInt(8)) {
            case 0, 1, 2 ->
                submitCommand(
                        callId,
                        createCommand(Command.Type.BRIDGE)
                                .setOtherCallId(
                                        legs.get(random.nextInt(legs.size())).getCallId()));
            case 3 ->
                submitCommand(
                        callId,
                        createCommand(Command.Type.BLIND_TRANSFER)
                                .setLegId(leg.getLegId())
                                .setTo("200"));
            case 4 -> submitCommand(callId, createCommand(Command.Type.HANGUP));
            case 5 ->
                submitCommand(
                        callId,
                        createCommand(Command.Type.SEND_DTMF)
                                .setLegId(leg.getLegId())
                                .setDigits("1"));
            default ->
                cluster.trunk.sendSignal(
                        leg, Signal.newBuilder().setType(Signal.Type.SPEECH).setText("text " + random.nextInt()));
        }
    }

    private void submitCommand(String callId, Command.Builder command) {
        cluster.submitCommand(callId, command.build(), result -> {
            if (result instanceof Result.Success<CommandResult>(CommandResult value)) {
                confirmedResults.add(value);
                if (value.getSequence() == 1) {
                    createdCallIds.add(value.getCallId());
                }
            }
        });
    }
}

package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.testkit.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrunkTest {
    private final TestCluster cluster = new TestCluster();
    private final SimulatedMachine machine = cluster.simulation.addMachine(TestTrunk.PEER_ID);
    private final TestTrunk trunk = machine.start(TestTrunk::new);
    private final CommandResult call;
    private final int shard;

    TrunkTest() {
        cluster.runFor(2 * SECOND);
        call = cluster.createCall(GATEWAY, cluster.createOriginate().setTrunk(Trunks.SIMULATOR))
                .awaitValue();
        shard = CallIds.parseShard(call.getCallId());
        cluster.runFor(SECOND);
    }

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @Test
    void discardsContentOfOversizedSignalsAndAppliesLaterOnes() {
        String oversized = "x".repeat(70_000);
        trunk.sendSignal(
                "switch-0",
                TestCluster.createSignal(call, 1, Signal.Type.SPEECH).toBuilder()
                        .setText(oversized)
                        .build());
        trunk.sendSignal(
                "switch-0",
                TestCluster.createSignal(call, 2, Signal.Type.SPEECH).toBuilder()
                        .setText("x".repeat(65_000))
                        .build());
        trunk.sendSignal(
                "switch-0",
                TestCluster.createSignal(call, 3, Signal.Type.HANGUP).toBuilder()
                        .setUserData(oversized)
                        .build());
        cluster.runFor(SECOND);

        assertThat(cluster.feed.getEvents(EventType.SPEECH_TRANSCRIBED))
                .extracting(event -> event.getText().length())
                .containsExactly(65_000);
        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getUserData)
                .containsExactly("");
    }

    /** The limits apply before {@link CallRequests}, so it saves what a trunk could save under release 0.2.0. */
    @Test
    void publishesSavedOversizedSignalTruncated() {
        cluster.feed.available = false;
        cluster.sendSignal(TestCluster.createSignal(call, 1, Signal.Type.SPEECH).toBuilder()
                        .setText("x".repeat(3 << 20))
                        .build())
                .awaitValue();
        cluster.runFor(SECOND);
        cluster.feed.available = true;
        cluster.runFor(SECOND);

        assertThat(cluster.feed.getEvents(EventType.SPEECH_TRANSCRIBED))
                .extracting(event -> event.getText().length())
                .containsExactly(65_536);
    }

    @Test
    void confirmsSignalsThroughAnyNodeAndSendsEachAcknowledgedDirectiveOnce() {
        Signal answer = TestCluster.createSignal(call, 1, Signal.Type.ANSWER);
        TestCluster.SWITCH_IDS.forEach(nodeId -> trunk.sendSignal(nodeId, answer));
        cluster.runFor(SECOND);
        trunk.sendSignal("switch-0", answer.toBuilder().setCallId("c1-zz").build());
        cluster.runFor(SECOND);

        assertThat(trunk.signalAcks)
                .extracting(SignalAck::getLegUnknown)
                .containsExactly(false, false, false, false, false, true);
        assertThat(trunk.directives)
                .extracting(Directive::getState)
                .containsExactly(Directive.State.RING, Directive.State.CONNECT);
        assertThat(trunk.ownersByShard)
                .hasSize(TestCluster.SHARD_COUNT)
                .containsEntry(shard, cluster.getOwnerId(shard));
        assertThat(trunk.switchNodeIds).containsExactlyElementsOf(TestCluster.SWITCH_IDS);
    }

    @Test
    void ignoresSignalForLegOfAnotherTrunk() {
        CommandResult other = cluster.createCall(
                        GATEWAY, cluster.createOriginate().setTrunk("carrier"))
                .awaitValue();
        TestCluster.SWITCH_IDS.forEach(
                nodeId -> trunk.sendSignal(nodeId, TestCluster.createSignal(other, 1, Signal.Type.HANGUP)));
        cluster.runFor(SECOND);

        assertThat(trunk.signalAcks).hasSameSizeAs(TestCluster.SWITCH_IDS).allMatch(SignalAck::getLegUnknown);
        assertThat(cluster.getCall(other.getCallId()).getSequence()).isEqualTo(1);
    }

    @Test
    void repeatsOldUnacknowledgedDirectiveFromNewOwner() {
        trunk.acknowledging = false;
        cluster.sendCommand(
                        call.getCallId(),
                        cluster.createCommand(Command.Type.ANSWER).setLegId(call.getLegId()))
                .awaitValue();
        cluster.runFor(2 * SECOND);
        cluster.sendCommand(call.getCallId(), cluster.createUpdate()).awaitValue();
        cluster.getMachine(cluster.getOwnerId(shard)).crash();
        trunk.directives.clear();
        trunk.acknowledging = true;
        cluster.runFor(5 * SECOND);

        assertThat(trunk.directives).extracting(Directive::getState).containsExactly(Directive.State.CONNECT);
    }

    @Test
    void resendsOnlyTheCurrentDirectiveAfterAnUnacknowledgedBatch() {
        trunk.reporting = true;
        trunk.acknowledging = false;
        for (Command.Type type : List.of(Command.Type.ANSWER, Command.Type.HOLD)) {
            cluster.sendCommand(call.getCallId(), cluster.createCommand(type).setLegId(call.getLegId()))
                    .awaitValue();
            cluster.runFor(SECOND / 20);
            trunk.acknowledging = true;
        }
        trunk.directives.clear();
        cluster.runFor(3 * SECOND);

        assertThat(trunk.directives).extracting(Directive::getState).containsExactly(Directive.State.HOLD);
    }

    @Test
    void sendsNoDirectiveBeforeCommit() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).getDisk().setStalled(true));
        var hangup = cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP));
        cluster.runFor(SECOND / 10);
        assertThat(trunk.directives).hasSize(1);
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).getDisk().setStalled(false));
        hangup.awaitValue();
        cluster.runFor(SECOND / 10);
        assertThat(trunk.directives).hasSize(2);
    }

    @Test
    void resendsReleaseFromNewOwnerUntilAcknowledged() {
        trunk.acknowledging = false;
        cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();
        cluster.getMachine(cluster.getOwnerId(shard)).crash();
        cluster.awaitOwners();
        trunk.directives.clear();
        trunk.acknowledging = true;
        cluster.runFor(7 * SECOND);

        assertThat(trunk.directives).extracting(Directive::getState).containsExactly(Directive.State.RELEASE);
        assertThat(cluster.getOwnerState(shard).getReleases().streamDirectives())
                .isEmpty();
    }

    @Test
    void endsLegThatRestartedTrunkDoesNotKnow() {
        machine.crash();
        machine.start(TestTrunk::new).knowsLegs = false;
        cluster.runFor(3 * SECOND);

        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getReason)
                .containsExactly(Event.Reason.TRUNK_LOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void relaysDirectivesWhenOnlyTheLinkToTheTrunkIsCut(boolean hasReported) {
        trunk.reporting = true;
        cluster.runFor(hasReported ? SECOND : 0);
        cluster.network.blockLink(cluster.getOwnerId(shard), TestTrunk.PEER_ID);
        cluster.runFor(4 * SECOND);

        cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();
        cluster.runFor(SECOND);

        assertThat(cluster.getCounter("trunk_relayed_directives")).isPositive();
    }

    @Test
    void takesNoHeartbeatFromRelayWhoseOwnLinkIsSilent() {
        String ownerId = cluster.getOwnerId(shard);
        cluster.network.addInterceptor(envelope -> !(envelope.senderId().equals(TestTrunk.PEER_ID)
                && envelope.receiverId().equals(ownerId)));
        cluster.runFor(2 * SECOND);
        machine.losePower();
        cluster.runFor(4_200_000);

        long startMicros = cluster.simulation.getNowMicros();
        cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();

        assertThat(cluster.simulation.getNowMicros() - startMicros).isLessThan(SECOND / 10);
    }

    @Test
    void endsRingingLegAfterThreeTimeouts() {
        machine.losePower();
        cluster.runFor(175 * SECOND);
        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP)).isEmpty();
        cluster.runFor(10 * SECOND);

        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getReason)
                .containsExactly(Event.Reason.TRUNK_LOST);
    }

    @Test
    void endsOnlyLegsOfTrunkThatTimesOut() {
        trunk.sendSignal(cluster.getOwnerId(shard), TestCluster.createSignal(call, 1, Signal.Type.ANSWER));
        cluster.runFor(SECOND);
        cluster.createCallIn(shard);
        machine.losePower();
        cluster.runFor(55 * SECOND);
        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP)).isEmpty();
        cluster.moveOwner(shard);
        cluster.runFor(10 * SECOND);

        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getLegId)
                .containsExactly(call.getLegId());
    }

    @Test
    void keepsLegsWhenSwitchNodesThemselvesPause() {
        cluster.network.isolate(TestTrunk.PEER_ID);
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).pause());
        cluster.runFor(70 * SECOND);
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).resume());
        cluster.awaitOwners();

        assertThat(cluster.getCall(call.getCallId()).getLegsCount()).isEqualTo(1);
    }
}

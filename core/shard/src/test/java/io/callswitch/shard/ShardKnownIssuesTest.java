package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.owner.join.JoinCodec;
import io.callswitch.shard.owner.join.JoinMessage.Commit;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.state.ShardState;
import io.callswitch.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardKnownIssuesTest {
    private final TestCluster cluster = new TestCluster(1, TestCluster.SHORT_RETENTION);
    private final CommandResult call = cluster.createCallIn(0);

    @Test
    void estimatesProgressOnlyForStateOfFirstRelease() throws IOException {
        cluster.runFor(10 * SECOND);
        long dialMicros = cluster.getMachine(GATEWAY).getWallMicros();
        runCommand(cluster.createCommand(Command.Type.DIAL).setTo("200").setTrunk(Trunks.SIMULATOR));
        ShardState current = cluster.getOwnerState(0);
        var snapshot = ShardSnapshot.parseFrom(current.captureSnapshot().get()).toBuilder()
                .clearLifetimes();
        ShardState legacy = ShardState.restoreSnapshot(
                0, ShardSettings.createDefault().retention(), snapshot.build().toByteString());

        assertThat(current.estimateLegacyProgress()).isEmpty();
        assertThat(legacy.estimateLegacyProgress()).singleElement().satisfies(progress -> {
            assertThat(progress.getTrunk()).isEqualTo(Trunks.SIMULATOR);
            assertThat(progress.getConfirmedThroughMicros()).isBetween(dialMicros - SECOND, dialMicros + SECOND);
        });
    }

    @Test
    void rejectsPostedSignalThatReleaseOvertook() {
        Signal.Builder digit = TestCluster.createSignal(call, 1, Signal.Type.DTMF).toBuilder()
                .setDigit("1")
                .setOccurredAtMicros(cluster.getMachine(GATEWAY).getWallMicros());
        cluster.sendSignal(digit.build()).awaitValue();
        cluster.runFor(5 * SECOND);
        long releaseMicros = cluster.getMachine(GATEWAY).getWallMicros();
        runCommand(cluster.createCommand(Command.Type.HANGUP));
        cluster.moveOwner(0);

        assertThat(cluster.sendSignal(digit.build()).awaitError()).as("repeat").isNull();
        assertThat(cluster.sendSignal(digit.setSignalSequence(2).build()).awaitError())
                .isEqualTo(ErrorCode.INVALID_STATE);
        for (Signal.Type type : List.of(Signal.Type.HANGUP, Signal.Type.PLAYBACK_FINISHED)) {
            Signal.Builder signal = digit.clone().setType(type).setOccurredAtMicros(releaseMicros - 11 * SECOND / 10);
            assertThat(cluster.sendSignal(signal.build()).awaitError())
                    .as("%s 1.1 s before the release", type)
                    .isEqualTo(ErrorCode.INVALID_STATE);
            signal.setOccurredAtMicros(releaseMicros - 9 * SECOND / 10);
            assertThat(cluster.sendSignal(signal.build()).awaitError())
                    .as("%s 0.9 s before the release", type)
                    .isNull();
        }
        assertThat(cluster.sendSignal(digit.setOccurredAtMicros(releaseMicros).build())
                        .awaitError())
                .as("digit that races with the release")
                .isEqualTo(ErrorCode.INVALID_STATE);
        assertThat(cluster.sendSignal(digit.clone().setType(Signal.Type.HANGUP).build())
                        .awaitError())
                .as("hangup that races with the release")
                .isNull();
        assertThat(cluster.sendSignal(digit.setOccurredAtMicros(releaseMicros + SECOND / 10)
                                .build())
                        .awaitError())
                .as("digit after the release")
                .isNull();
    }

    @Test
    void savesOrRejectsPostedSignalFromLastSecondBeforeRelease() {
        cluster.runFor(5 * SECOND);
        Signal digit = TestCluster.createSignal(call, 1, Signal.Type.DTMF).toBuilder()
                .setDigit("1")
                .setOccurredAtMicros(cluster.getMachine(GATEWAY).getWallMicros())
                .build();
        cluster.runFor(SECOND / 2);
        runCommand(cluster.createCommand(Command.Type.HANGUP));

        boolean confirmed = cluster.sendSignal(digit).awaitError() == null;
        cluster.runFor(SECOND);

        assertThat(cluster.feed.getEvents(EventType.DTMF_RECEIVED))
                .as("events of the confirmed signal")
                .hasSize(confirmed ? 1 : 0);
    }

    @Test
    void appliesPostedHangupAtOnceAfterHandoff() {
        runCommand(cluster.createCommand(Command.Type.DIAL).setTo("200"));
        cluster.runFor(5 * SECOND);
        long startMicros = cluster.simulation.getNowMicros();
        cluster.moveOwner(0);
        cluster.runFor(SECOND / 10);
        cluster.sendSignal(TestCluster.createSignal(call, 1, Signal.Type.HANGUP).toBuilder()
                        .setOccurredAtMicros(cluster.getMachine(GATEWAY).getWallMicros())
                        .build())
                .awaitValue();
        assertThat(cluster.simulation.getNowMicros() - startMicros).isLessThan(SECOND);
    }

    @Test
    void appliesPostedHoldWithSlowClockAfterCommand() {
        cluster.runFor(5 * SECOND);
        runCommand(cluster.createCommand(Command.Type.ANSWER).setLegId(call.getLegId()));
        cluster.runFor(2 * SECOND);
        cluster.sendSignal(TestCluster.createSignal(call, 1, Signal.Type.HOLD).toBuilder()
                        .setOccurredAtMicros(cluster.getMachine(GATEWAY).getWallMicros() - 3 * SECOND)
                        .build())
                .awaitValue();
        cluster.runFor(SECOND);
        assertThat(cluster.feed.getEvents(EventType.LEG_HELD)).hasSize(1);
    }

    @Test
    void keepsHoldCommandAfterDelayedPostedUnhold() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getNode(id).formats.raiseActiveFormat(4));
        cluster.runFor(5 * SECOND);
        CommandResult answer =
                runCommand(cluster.createCommand(Command.Type.ANSWER).setLegId(call.getLegId()));
        long answerMicros = cluster.getMachine(GATEWAY).getWallMicros();
        cluster.runFor(4 * SECOND);
        runCommand(cluster.createCommand(Command.Type.HOLD).setLegId(call.getLegId()));
        cluster.sendSignal(TestCluster.createSignal(call, 1, Signal.Type.HOLD).toBuilder()
                        .setOccurredAtMicros(answerMicros + SECOND)
                        .setCallSequence(answer.getSequence())
                        .build())
                .awaitValue();
        cluster.sendSignal(TestCluster.createSignal(call, 2, Signal.Type.UNHOLD).toBuilder()
                        .setOccurredAtMicros(answerMicros + 2 * SECOND)
                        .setCallSequence(answer.getSequence())
                        .build())
                .awaitValue();
        cluster.runFor(SECOND);

        assertThat(cluster.feed.getEvents(EventType.LEG_HELD)).hasSize(1);
        assertThat(cluster.feed.getEvents(EventType.LEG_UNHELD))
                .as("unholds after the hold command")
                .isEmpty();
    }

    @Test
    void appliesPostedUnholdWithSlowClockAfterRedundantHold() {
        cluster.runFor(5 * SECOND);
        runCommand(cluster.createCommand(Command.Type.ANSWER).setLegId(call.getLegId()));
        cluster.runFor(4 * SECOND);
        runCommand(cluster.createCommand(Command.Type.HOLD).setLegId(call.getLegId()));
        for (int sequence = 1; sequence <= 2; sequence++) {
            cluster.sendSignal(
                            TestCluster.createSignal(
                                            call, sequence, sequence == 1 ? Signal.Type.HOLD : Signal.Type.UNHOLD)
                                    .toBuilder()
                                    .setOccurredAtMicros(
                                            cluster.getMachine(GATEWAY).getWallMicros() - 3 * SECOND)
                                    .build())
                    .awaitValue();
            cluster.runFor(SECOND);
        }

        assertThat(cluster.feed.getEvents(EventType.LEG_UNHELD)).hasSize(1);
    }

    @Test
    void firesRingTimerFromOutageBeforeCommand() {
        runCommand(cluster.createCommand(Command.Type.DIAL).setTo("200").setRingTimeoutMs(2000));
        pauseSwitchNodes();
        runCommand(cluster.createCommand(Command.Type.HANGUP));
        cluster.runFor(SECOND);

        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP).getFirst().getReason())
                .isEqualTo(Reason.RING_TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource({"HANGUP, false", "HANGUP, true", "BLIND_TRANSFER, false", "BLIND_TRANSFER, true"})
    void savesPostedHangupFromOutageBeforeCommand(Command.Type type, boolean handsOff) {
        Signal hangup = TestCluster.createSignal(call, 1, Signal.Type.HANGUP).toBuilder()
                .setOccurredAtMicros(cluster.getMachine(GATEWAY).getWallMicros() + SECOND)
                .build();
        runCommand(cluster.createCommand(Command.Type.DIAL).setTo("200"));
        pauseSwitchNodes();
        if (handsOff) {
            cluster.moveOwner(0);
        }
        Command.Builder command = cluster.createCommand(type).setLegId(call.getLegId());
        cluster.sendCommand(call.getCallId(), type == Command.Type.HANGUP ? command : command.setTo("300"));
        cluster.runFor(SECOND / 2);

        assertThat(cluster.sendSignal(hangup).awaitError()).as("retried hangup").isNull();
        cluster.runFor(SECOND);
        var bill = cluster.feed.getEvents(EventType.LEG_HANGUP).getFirst().getBill();
        assertThat(bill.getEndedAtMicros()).isEqualTo(hangup.getOccurredAtMicros());
    }

    @Test
    void runsHangupCommandAtOnceAfterHandoff() {
        cluster.runFor(5 * SECOND);
        cluster.moveOwner(0);
        assertImmediateHangup();
    }

    @Test
    void runsHangupCommandAtOnceOnLegCreatedAfterElection() {
        assertImmediateHangup();
    }

    @Test
    void runsCommandOnManualLegAtOnceAfterHandoff() {
        cluster.runFor(5 * SECOND);
        long startMicros = cluster.simulation.getNowMicros();
        cluster.moveOwner(0);
        cluster.runFor(SECOND / 10);
        runCommand(cluster.createCommand(Command.Type.ENQUEUE).setQueue("sales"));
        assertThat(cluster.simulation.getNowMicros() - startMicros).isLessThan(SECOND);
    }

    @Test
    @ExpectedFailure(bug = "J7", message = "REQUEST_EXPIRED")
    void returnsOutcomeOfDroppedUuidV7() {
        var update = cluster.createUpdate().setRequestId(cluster.createUuidV7(0));
        CommandResult result = runCommand(update);
        for (int index = 0; index < 200; index++) {
            runCommand(cluster.createUpdate());
        }
        assertThat(cluster.sendCommand(bridgeCall().awaitValue().getCallId(), update)
                        .awaitValue())
                .isEqualTo(result);
    }

    @Test
    void claimsNoEndOfExpiredSupersededSource() {
        bridgeCall().awaitValue();
        cluster.runFor(40 * SECOND);
        assertThat(bridgeCall().awaitError()).isNotEqualTo(ErrorCode.CALL_ENDED);
    }

    @Test
    void deliversAllConfirmedDigits() {
        String legId = runCommand(
                        cluster.createCommand(Command.Type.DIAL).setTo("200").setTrunk(Trunks.SIMULATOR))
                .getLegId();
        runCommand(cluster.createCommand(Command.Type.ANSWER).setLegId(legId));
        int confirmedCount = 0;
        for (int index = 0; index < 3; index++) {
            confirmedCount += cluster.sendCommand(
                                            call.getCallId(),
                                            cluster.createCommand(Command.Type.SEND_DTMF)
                                                    .setLegId(legId)
                                                    .setDigits("1".repeat(100)))
                                    .awaitError()
                            == null
                    ? 100
                    : 0;
        }
        TestTrunk trunk = cluster.simulation.addMachine(TestTrunk.PEER_ID).start(TestTrunk::new);
        cluster.runFor(3 * SECOND);
        assertThat(trunk.directives.getLast().getSentDigits())
                .as("delivered digits")
                .hasSize(confirmedCount);
    }

    @Test
    void servesReadDuringFloodOfSignals() {
        Signal early = TestCluster.createSignal(call, 2, Signal.Type.SPEECH).toBuilder()
                .setText("x".repeat(60_000))
                .build();
        for (int index = 0; index < 600; index++) {
            cluster.sendSignal(early);
        }
        cluster.readCall(GATEWAY, call.getCallId()).awaitValue();
    }

    @Test
    void countsEscapesInAttributeKeys() {
        var update = cluster.createCommand(Command.Type.SET_ATTRIBUTES);
        for (int index = 10; index < 40; index++) {
            update.addAttributesBuilder()
                    .setKey(Character.toString(1).repeat(250) + index)
                    .setValueJson("1");
        }
        assertThat(cluster.sendCommand(call.getCallId(), update).awaitError())
                .as("oversized attributes")
                .isNotNull();
    }

    @Test
    void refusesRequestAtLockTimeout() {
        cluster.network.addInterceptor(envelope -> !(envelope.message() instanceof JoinBatch batch
                && JoinCodec.decodeBatch(batch).getFirst() instanceof Commit));
        bridgeCall().awaitValue();
        long startMicros = cluster.simulation.getNowMicros();
        assertThat(cluster.sendCommand(call.getCallId(), cluster.createUpdate()).awaitError())
                .isEqualTo(ErrorCode.CALL_OFFLINE);
        assertThat(cluster.simulation.getNowMicros() - startMicros)
                .as("refusal delay")
                .isLessThan(1_300_000);
    }

    @Test
    void billsPostedHangupFromItsOwnTime() {
        cluster.runFor(30 * SECOND);
        long occurredAtMicros = cluster.getMachine(GATEWAY).getWallMicros() - 10 * SECOND;
        cluster.sendSignal(TestCluster.createSignal(call, 1, Signal.Type.HANGUP).toBuilder()
                        .setOccurredAtMicros(occurredAtMicros)
                        .build())
                .awaitValue();
        cluster.runFor(SECOND);

        assertThat(cluster.feed
                        .getEvents(EventType.LEG_HANGUP)
                        .getFirst()
                        .getBill()
                        .getEndedAtMicros())
                .isEqualTo(occurredAtMicros);
    }

    /** Like release 0.1.0, the scripted trunk leaves no progress in the log. */
    @Test
    @ExpectedFailure(bug = "operator-4", message = "billed duration")
    void estimatesLostLegWithoutStoredProgress() {
        var machine = cluster.simulation.addMachine(TestTrunk.PEER_ID);
        machine.start(TestTrunk::new);
        runCommand(cluster.createCommand(Command.Type.DIAL).setTo("200").setTrunk(Trunks.SIMULATOR));
        cluster.runFor(30 * SECOND);
        machine.crash();
        machine.start(TestTrunk::new).knowsLegs = false;
        cluster.runFor(3 * SECOND);
        assertBilledDuration(23 * SECOND);
    }

    private void assertImmediateHangup() {
        cluster.runFor(SECOND / 2);
        long startMicros = cluster.simulation.getNowMicros();
        runCommand(cluster.createCommand(Command.Type.HANGUP));
        assertThat(cluster.simulation.getNowMicros() - startMicros).isLessThan(SECOND / 4);
    }

    private void pauseSwitchNodes() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).pause());
        cluster.runFor(6 * SECOND);
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).resume());
        cluster.runFor(3 * SECOND / 2);
    }

    private void assertBilledDuration(long minMicros) {
        cluster.runFor(SECOND);
        var bill = cluster.feed.getEvents(EventType.LEG_HANGUP).getFirst().getBill();
        assertThat(bill.getEndedAtMicros() - bill.getLeg().getCreatedAtMicros())
                .as("billed duration")
                .isGreaterThan(minMicros);
    }

    private Response<CommandResult> bridgeCall() {
        return cluster.sendCommand(cluster.createCallIn(3).getCallId(), cluster.createJoin(Command.Type.BRIDGE, call));
    }

    private CommandResult runCommand(Command.Builder command) {
        return cluster.sendCommand(call.getCallId(), command).awaitValue();
    }
}

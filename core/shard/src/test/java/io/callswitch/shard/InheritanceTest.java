package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.proto.JoinBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outcomes that a successor receives from its lineage. */
class InheritanceTest {
    private static final int GUARANTEED_OUTCOME_COUNT = 128;

    /** Less than the calls' ring timeout. */
    private static final long SKEW_MICROS = 3000 * SECOND;

    private final TestCluster cluster = new TestCluster();
    private int maxJoinMessageBytes;

    InheritanceTest() {
        cluster.network.addInterceptor(envelope -> {
            if (envelope.message() instanceof JoinBatch batch) {
                maxJoinMessageBytes = Math.max(maxJoinMessageBytes, batch.getSerializedSize());
            }
            return true;
        });
    }

    @AfterEach
    void verifyConvergence() {
        assertThat(maxJoinMessageBytes).isLessThan(12_000);
        cluster.verifyConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void repeatsLatestOutcomesAndExpiresEarlierIdsOfThatApplicationOnly(int otherShard) {
        CommandResult other = cluster.createCallIn(otherShard);
        var futureDated = cluster.createUpdate().setRequestId(cluster.createUuidV7(3600 * SECOND));
        runCommand(other.getCallId(), futureDated);
        var updates = Stream.generate(this::createUpdate).limit(1000).toList();
        var results = updates.stream()
                .map(update -> runCommand(other.getCallId(), update))
                .toList();
        cluster.runFor(SECOND);
        String joinedId = runCommand(
                        cluster.createCallIn(0).getCallId(), cluster.createJoin(Command.Type.BRIDGE, other))
                .getCallId();

        runCommand(joinedId, createUpdate());
        cluster.sendCommandAs("billing", joinedId, updates.getFirst()).awaitValue();
        for (boolean ended : List.of(false, true)) {
            if (ended) {
                runCommand(joinedId, cluster.createCommand(Command.Type.HANGUP));
            }
            assertThat(cluster.sendCommand(joinedId, futureDated).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
            assertResends(joinedId, updates, results);
        }
        assertThat(runCommand(other.getCallId(), updates.getFirst())).isEqualTo(results.getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void inheritsEveryRejectionButCallSuperseded(int otherShard) {
        CommandResult other = cluster.createCallIn(otherShard);
        var hold = cluster.createCommand(Command.Type.HOLD).setLegId(other.getLegId());
        var rejection = cluster.sendCommand(other.getCallId(), hold).awaitResult();
        cluster.sendSignal(TestCluster.createSignal(other, 1, Signal.Type.ANSWER))
                .awaitValue();
        String joinedId = runCommand(
                        cluster.createCallIn(0).getCallId(), cluster.createJoin(Command.Type.BRIDGE, other))
                .getCallId();
        var update = createUpdate();

        assertThat(cluster.sendCommand(joinedId, hold).awaitResult()).isEqualTo(rejection);
        assertThat(cluster.sendCommand(other.getCallId(), update).awaitError()).isEqualTo(ErrorCode.CALL_SUPERSEDED);
        assertThat(runCommand(joinedId, update).getCallId()).isEqualTo(joinedId);
    }

    @Test
    void answersOnEachCallOfLongChainOfTransfers() {
        CommandResult first = cluster.createCallIn(0);
        String callId = first.getCallId();
        String agentLegId = runCommand(
                        callId, cluster.createCommand(Command.Type.DIAL).setTo("200"))
                .getLegId();
        var transfers = new ArrayList<Command.Builder>();
        var results = new ArrayList<CommandResult>();
        for (int index = 0; index < 600; index++) {
            CommandResult consultation =
                    cluster.createCall(GATEWAY, cluster.createOriginate()).awaitValue();
            transfers.add(cluster.createCommand(Command.Type.ATTENDED_TRANSFER)
                    .setRequestId(cluster.createUuidV7(0))
                    .setOtherCallId(callId)
                    .addDropLegIds(agentLegId));
            results.add(runCommand(consultation.getCallId(), transfers.getLast()));
            callId = results.getLast().getCallId();
            agentLegId = consultation.getLegId();
        }

        for (int count : List.of(300, 600)) {
            assertResends(results.get(count - 1).getCallId(), transfers.subList(0, count), results);
        }
    }

    @Test
    void runsDelayedFirstAttemptOnBusyConference() {
        var delayed = createUpdate();
        String conferenceId = runCommand(
                        cluster.createCallIn(0).getCallId(),
                        cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(0)))
                .getConferenceId();
        Stream.generate(this::createUpdate).limit(400).forEach(update -> runCommand(conferenceId, update));
        runCommand(conferenceId, cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(3)));

        assertThat(cluster.sendCommand(conferenceId, delayed).awaitError()).isNull();
    }

    @Test
    void runsNewIdsAfterDroppingIdsFromWhenAllClocksWereAhead() {
        CommandResult source = cluster.createCallIn(0);
        jumpClocks(SKEW_MICROS);
        var dropped = createUpdate();
        runCommand(source.getCallId(), dropped);
        jumpClocks(-SKEW_MICROS);

        assertExpiresOnly(source, List.of(dropped));
    }

    @Test
    void runsNewIdsBetweenTwoDroppedFutureIds() {
        CommandResult source = cluster.createCallIn(0);
        var dropped = Stream.of(2 * SECOND, SKEW_MICROS)
                .map(offsetMicros -> cluster.createUpdate().setRequestId(cluster.createUuidV7(offsetMicros)))
                .toList();
        dropped.forEach(update -> runCommand(source.getCallId(), update));
        cluster.runFor(3 * SECOND);

        assertExpiresOnly(source, dropped);
    }

    /** Makes a successor of {@code source} drop the outcomes of {@code dropped}. */
    private void assertExpiresOnly(CommandResult source, List<Command.Builder> dropped) {
        Stream.generate(this::createUpdate).limit(200).forEach(update -> runCommand(source.getCallId(), update));
        String joinedId = runCommand(
                        cluster.createCallIn(3).getCallId(), cluster.createJoin(Command.Type.BRIDGE, source))
                .getCallId();
        assertThat(dropped)
                .extracting(update -> cluster.sendCommand(joinedId, update).awaitError())
                .containsOnly(ErrorCode.REQUEST_EXPIRED);
        assertThat(cluster.sendCommand(joinedId, createUpdate()).awaitError()).isNull();
    }

    private void jumpClocks(long micros) {
        TestCluster.NODE_IDS.forEach(id -> cluster.getMachine(id).jumpWallClock(micros));
        cluster.runFor(5 * SECOND);
    }

    /** No resend runs again, and the latest ones return their results. */
    private void assertResends(String successorId, List<Command.Builder> commands, List<CommandResult> results) {
        for (int index = 0; index < commands.size(); index++) {
            var response = cluster.sendCommand(successorId, commands.get(index));
            if (index >= commands.size() - GUARANTEED_OUTCOME_COUNT
                    || response.awaitError() != ErrorCode.REQUEST_EXPIRED) {
                assertThat(response.awaitValue()).isEqualTo(results.get(index));
            }
        }
    }

    private Command.Builder createUpdate() {
        return cluster.createUpdate().setRequestId(cluster.createUuidV7(0));
    }

    private CommandResult runCommand(String targetId, Command.Builder command) {
        return cluster.sendCommand(targetId, command).awaitValue();
    }
}

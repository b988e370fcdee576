package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.callswitch.calls.Calls;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.runtime.Channel;
import io.callswitch.shard.owner.join.JoinCodec;
import io.callswitch.shard.owner.join.JoinMessage.Abort;
import io.callswitch.shard.owner.join.JoinMessage.Commit;
import io.callswitch.shard.owner.join.JoinMessage.Committed;
import io.callswitch.shard.owner.join.JoinMessage.Inquiry;
import io.callswitch.shard.owner.join.JoinMessage.Prepare;
import io.callswitch.shard.owner.join.JoinMessage.Prepared;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.shard.state.Decision;
import io.callswitch.shard.state.TransactionId;
import io.callswitch.testkit.Envelope;
import io.callswitch.testkit.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins between shard 0, which coordinates, and shard 3. */
class JoinTest {
    private final TestCluster cluster = new TestCluster();
    private final CommandResult addressed = cluster.createCallIn(0);
    private final CommandResult other = cluster.createCallIn(3);
    private final Command.Builder bridge = cluster.createJoin(Command.Type.BRIDGE, other);
    private final List<Envelope> joinMessages = new ArrayList<>();
    private Predicate<Envelope> dropCondition = _ -> false;

    JoinTest() {
        cluster.network.addInterceptor(envelope -> {
            if (envelope.channelId() != Channel.Id.JOINS) {
                return true;
            }
            joinMessages.add(envelope);
            return !dropCondition.test(envelope);
        });
    }

    @AfterEach
    void verifyConvergence() {
        dropCondition = _ -> false;
        cluster.verifyConvergence();
    }

    @ParameterizedTest
    @ValueSource(classes = {Prepare.class, Prepared.class, Commit.class, Committed.class})
    void completesWhenOneMessageIsLost(Class<?> type) {
        dropCondition =
                envelope -> hasBody(envelope, type) && findMessages(type).size() == 1;

        assertJoined(cluster.sendCommand(addressed.getCallId(), bridge).awaitValue());
        cluster.runFor(SECOND);
        assertThat(findMessages(type)).hasSizeGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(classes = {Prepare.class, Prepared.class})
    void hasNoEffectWhenRefusedEvenIfMessagesArriveLater(Class<?> type) {
        dropCondition = envelope -> hasBody(envelope, type) || hasBody(envelope, Abort.class);
        assertThat(cluster.sendCommand(addressed.getCallId(), bridge).awaitError())
                .isEqualTo(ErrorCode.CALL_OFFLINE);
        dropCondition = _ -> false;
        replayMessages(type);
        cluster.runFor(SECOND);

        assertSourcesUsable();
    }

    @Test
    void unlocksWhenPrepareArrivesAfterAbort() {
        runRejectedJoin();
        replayMessages(Prepare.class);
        cluster.simulation.runUntil(this::isOtherLocked, SECOND);

        assertSourcesUsable();
        assertThat(cluster.getCounter("shard_presumed_aborts")).isPositive();
    }

    @Test
    void staysCommittedWhenPrepareIsReplayedAfterDecisionIsForgotten() {
        CommandResult joined =
                cluster.sendCommand(addressed.getCallId(), bridge).awaitValue();
        cluster.simulation.runUntil(
                () -> cluster.getOwnerState(0).getDecisions().isEmpty(), 10 * SECOND);
        replayMessages(Prepare.class);
        replayMessages(Prepared.class);
        cluster.runFor(SECOND);

        assertThat(findMessages(Abort.class)).isNotEmpty();
        assertJoined(joined);
    }

    @Test
    void leavesSentVoteUnchangedWhenItsCallChanges() {
        runRejectedJoin();
        MessageLite vote = findMessages(Prepared.class).getFirst().message();
        byte[] expected = vote.toByteArray();
        assertSourcesUsable();

        assertThat(vote.toByteArray()).isEqualTo(expected);
    }

    @Test
    void ignoresOldAbortDuringNextJoin() {
        runRejectedJoin();
        dropCondition = envelope -> hasBody(envelope, Commit.class);
        CommandResult joined =
                cluster.sendCommand(addressed.getCallId(), bridge).awaitValue();
        replayMessages(Abort.class);
        cluster.runFor(SECOND);

        assertThat(isOtherLocked()).isTrue();
        dropCondition = _ -> false;
        assertJoined(joined);
    }

    @Test
    void blocksOtherSourceUntilDecisionArrives() {
        dropCondition = envelope -> hasBody(envelope, Commit.class);
        CommandResult joined =
                cluster.sendCommand(addressed.getCallId(), bridge).awaitValue();
        cluster.runFor(30 * SECOND);
        assertThat(cluster.sendCommand(other.getCallId(), cluster.createUpdate())
                        .awaitError())
                .isEqualTo(ErrorCode.CALL_OFFLINE);
        assertThat(cluster.readCall(GATEWAY, other.getCallId()).awaitValue().offline())
                .isTrue();

        var answer = cluster.sendSignal(TestCluster.createSignal(other, 1, Signal.Type.ANSWER));
        var update = cluster.sendCommand(other.getCallId(), cluster.createUpdate());
        cluster.runFor(SECOND / 4);
        assertThat(answer.isDone()).isFalse();
        dropCondition = _ -> false;
        answer.awaitValue();

        assertThat(update.awaitError()).isEqualTo(ErrorCode.CALL_SUPERSEDED);
        assertJoined(joined);
        assertThat(cluster.feed.getEvents(EventType.LEG_ANSWERED))
                .extracting(Event::getCallId)
                .containsExactly(joined.getCallId());
    }

    @Test
    void getsNoCommitAcknowledgmentFromOwnerThatNeverSawTheLock() {
        var transaction = new TransactionId(0, 2, 1);
        var commit = new Commit(new Decision(transaction, other.getCallId(), "c0-zz"));
        var batch = JoinBatch.newBuilder()
                .setMessages(JoinCodec.encodeMessage(commit))
                .build();
        cluster.network.injectMessage(
                new Envelope(cluster.getOwnerId(0), cluster.getOwnerId(3), Channel.Id.JOINS, batch), 0);
        cluster.runFor(SECOND);

        assertThat(findMessages(Committed.class)).isEmpty();
    }

    /** A deposed owner has no trace of its successor's transactions, which may have committed. */
    @Test
    void presumesAbortOnlyThroughOwnEpoch() {
        long epoch =
                cluster.getNode(cluster.getOwnerId(0)).replication.getLog(0).getTerm();
        for (long transactionEpoch : List.of(epoch + 1, epoch)) {
            var inquiry = new Inquiry(new TransactionId(0, transactionEpoch, 1), 3);
            var batch = JoinBatch.newBuilder()
                    .setMessages(JoinCodec.encodeMessage(inquiry))
                    .build();
            cluster.network.injectMessage(
                    new Envelope(cluster.getOwnerId(3), cluster.getOwnerId(0), Channel.Id.JOINS, batch), 0);
            cluster.runFor(SECOND);

            assertThat(findMessages(Abort.class)).hasSize(transactionEpoch == epoch ? 1 : 0);
        }
    }

    static Stream<Arguments> listCrashPoints() {
        return Stream.of(Prepare.class, Prepared.class, Abort.class, Commit.class, Committed.class)
                .flatMap(type -> Stream.of(
                        Arguments.of(type, true, false),
                        Arguments.of(type, true, true),
                        Arguments.of(type, false, false),
                        Arguments.of(type, false, true)));
    }

    @ParameterizedTest
    @MethodSource("listCrashPoints")
    void commitsOneOfTwoOpposingJoinsWhenOwnerDies(Class<?> type, boolean senderDies, boolean afterDelivery) {
        dropCondition = envelope -> {
            // An abort needs a conflict, so neither prepare may lock its call before the other join has started.
            if (type == Abort.class && joinMessages.size() <= 2) {
                cluster.network.injectMessage(envelope, TestCluster.SECOND / 100);
                return true;
            }
            if (!hasBody(envelope, type) || findMessages(type).size() > 1) {
                return false;
            }
            SimulatedMachine faultTarget = cluster.getMachine(senderDies ? envelope.senderId() : envelope.receiverId());
            if (afterDelivery) {
                cluster.simulation.schedule(700, faultTarget::losePower);
            } else {
                faultTarget.losePower();
            }
            return !afterDelivery;
        };
        var opposing = cluster.createJoin(Command.Type.BRIDGE, addressed);
        var firstAttempts = List.of(
                cluster.sendCommand(addressed.getCallId(), bridge), cluster.sendCommand(other.getCallId(), opposing));
        firstAttempts.forEach(Response::awaitResult);
        var responses = List.of(
                cluster.retryCommand(addressed.getCallId(), bridge), cluster.retryCommand(other.getCallId(), opposing));

        assertThat(responses)
                .extracting(Response::awaitError)
                .containsExactlyInAnyOrder(null, ErrorCode.CALL_SUPERSEDED);
        cluster.awaitOwners();
        assertThat(cluster.simulation.getMachines()).anyMatch(machine -> !machine.isRunning());
        assertJoined(
                responses.get(responses.getFirst().awaitError() == null ? 0 : 1).awaitValue());
    }

    @Test
    void resolvesCycleOfJoinsWithNoRefusal() {
        var calls = List.of(addressed, cluster.createCallIn(1), other);
        // Each join starts at its owner before any lock is requested, and no lock commits before all three are
        // proposed, so the cycle forms whatever the message delays are.
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).getDisk().setStalled(true));
        var responses = IntStream.range(0, 3)
                .mapToObj(index -> cluster.sendCommand(
                        cluster.getOwnerId(CallIds.parseShard(calls.get(index).getCallId())),
                        calls.get(index).getCallId(),
                        cluster.createJoin(Command.Type.BRIDGE, calls.get((index + 1) % 3))))
                .toList();
        cluster.runFor(TestCluster.SECOND / 20);
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).getDisk().setStalled(false));

        assertThat(responses)
                .extracting(Response::awaitError)
                .containsExactlyInAnyOrder(null, ErrorCode.CALL_SUPERSEDED, ErrorCode.CALL_SUPERSEDED);
        assertThat(cluster.getCounter("shard_joins_restarted")).isPositive();
    }

    /** A command from a gateway may arrive after its call is locked, so no join has to restart. */
    @RepeatedTest(40)
    void commitsOneJoinOfACycleInAnyArrivalOrder(RepetitionInfo repetition) {
        var calls = List.of(addressed, cluster.createCallIn(1), other);
        // The reads advance the network's random sequence, which gives each repetition other message delays.
        IntStream.range(0, repetition.getCurrentRepetition()).forEach(_ -> cluster.getCall(other.getCallId()));
        boolean stallsDisks = repetition.getCurrentRepetition() % 2 == 0;
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).getDisk().setStalled(stallsDisks));
        var responses = IntStream.range(0, 3)
                .mapToObj(index -> cluster.sendCommand(
                        calls.get(index).getCallId(),
                        cluster.createJoin(Command.Type.BRIDGE, calls.get((index + 1) % 3))))
                .toList();
        cluster.runFor(SECOND / 20);
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).getDisk().setStalled(false));

        assertThat(responses)
                .extracting(Response::awaitError)
                .containsExactlyInAnyOrder(null, ErrorCode.CALL_SUPERSEDED, ErrorCode.CALL_SUPERSEDED);
    }

    @Test
    void givesSharedSourceToOneJoin() {
        var calls = List.of(addressed, cluster.createCallIn(1), cluster.createCallIn(2));
        var responses = calls.stream()
                .map(call -> cluster.sendCommand(call.getCallId(), bridge))
                .toList();

        assertThat(responses)
                .extracting(Response::awaitError)
                .containsExactlyInAnyOrder(null, ErrorCode.CALL_SUPERSEDED, ErrorCode.CALL_SUPERSEDED);
    }

    @Test
    void rejectsJoinWhenAddressedCallEndsDuringPrepare() {
        var join = cluster.sendCommand(addressed.getCallId(), bridge);
        cluster.sendCommand(addressed.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();

        assertThat(join.awaitError()).isEqualTo(ErrorCode.CALL_ENDED);
        assertThat(cluster.sendCommand(other.getCallId(), cluster.createUpdate())
                        .awaitError())
                .isNull();
    }

    private void runRejectedJoin() {
        var transfer = cluster.createJoin(Command.Type.ATTENDED_TRANSFER, other).addDropLegIds("c0-zz-1");
        assertThat(cluster.sendCommand(addressed.getCallId(), transfer).awaitError())
                .isEqualTo(ErrorCode.INVALID_STATE);
        cluster.runFor(SECOND);
        assertThat(isOtherLocked()).isFalse();
    }

    private void assertJoined(CommandResult joined) {
        for (CommandResult source : List.of(addressed, other)) {
            assertThat(Calls.getSuccessorIds(cluster.getCall(source.getCallId())))
                    .containsExactly(joined.getCallId());
        }
        cluster.runFor(SECOND);
        assertThat(cluster.feed.getEvents(EventType.CALL_JOINED))
                .extracting(Event::getCallId)
                .containsExactly(joined.getCallId());
    }

    private void assertSourcesUsable() {
        for (CommandResult source : List.of(addressed, other)) {
            assertThat(cluster.sendCommand(source.getCallId(), cluster.createUpdate())
                            .awaitValue()
                            .getSequence())
                    .isEqualTo(2);
        }
    }

    private boolean isOtherLocked() {
        return !cluster.getOwnerState(3).getLocks().isEmpty();
    }

    private void replayMessages(Class<?> type) {
        assertThat(findMessages(type)).isNotEmpty();
        findMessages(type).forEach(envelope -> cluster.network.injectMessage(envelope, 0));
    }

    private List<Envelope> findMessages(Class<?> type) {
        return joinMessages.stream().filter(envelope -> hasBody(envelope, type)).toList();
    }

    private static boolean hasBody(Envelope envelope, Class<?> type) {
        return JoinCodec.decodeBatch((JoinBatch) envelope.message()).stream().anyMatch(type::isInstance);
    }
}

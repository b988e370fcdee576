package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.proto.RequestBatch;
import io.callswitch.testkit.MessageInterceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestIdTest {
    private final TestCluster cluster = new TestCluster(1, TestCluster.SHORT_RETENTION);

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @Test
    void createsOneCallForConcurrentAndLateRepeats() {
        var originate = cluster.createOriginate();
        var first = cluster.createCall("switch-1", originate);
        var second = cluster.createCall("switch-3", originate);
        CommandResult call = first.awaitValue();
        cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();
        cluster.runFor(40 * SECOND);

        assertThat(second.awaitValue()).isEqualTo(call);
        assertThat(cluster.createCall(GATEWAY, originate).awaitValue()).isEqualTo(call);
        assertThat(cluster.createCall(GATEWAY, originate.setTo("200")).awaitError())
                .isEqualTo(ErrorCode.REQUEST_ID_CONFLICT);
        assertThat(cluster.feed.getEvents(EventType.CALL_CREATED))
                .extracting(Event::getLegId)
                .containsExactly(call.getLegId());
    }

    @Test
    void scopesIdsToApplicationAndCall() {
        String firstId = cluster.createCallIn(0).getCallId();
        String secondId = cluster.createCallIn(0).getCallId();
        var update = cluster.createUpdate();
        var responses = List.of(
                cluster.sendCommand(firstId, update),
                cluster.sendCommand(firstId, update),
                cluster.sendCommand(secondId, update));
        var otherApplication = new Response<CommandResult>(cluster.simulation);
        cluster.getNode(GATEWAY).requests.sendCommand("billing", firstId, update.build(), otherApplication);

        assertThat(responses)
                .extracting(response -> response.awaitValue().getSequence())
                .containsOnly(2L);
        assertThat(otherApplication.awaitValue().getSequence()).isEqualTo(3);
        assertThat(cluster.sendCommand(firstId, update.setUserData("other")).awaitError())
                .isEqualTo(ErrorCode.REQUEST_ID_CONFLICT);
    }

    @Test
    void repeatsRejectionAfterCommandBecomesValid() {
        CommandResult call = cluster.createCallIn(0);
        var hold = cluster.createCommand(Command.Type.HOLD).setLegId(call.getLegId());
        var rejected = cluster.sendCommand(call.getCallId(), hold);
        assertThat(rejected.awaitError()).isEqualTo(ErrorCode.INVALID_STATE);
        cluster.sendSignal(TestCluster.createSignal(call, 1, Signal.Type.ANSWER))
                .awaitValue();
        cluster.getMachine(cluster.getOwnerId(0)).crash();

        assertThat(cluster.retryCommand(call.getCallId(), hold).awaitResult()).isEqualTo(rejected.awaitResult());
        assertThat(cluster.sendCommand(call.getCallId(), hold.setRequestId("new"))
                        .awaitError())
                .isNull();
    }

    @Test
    void keepsOutcomesWhileCallLivesAndThenReportsExpiry() {
        String callId = cluster.createCallIn(0).getCallId();
        var update = cluster.createUpdate();
        CommandResult result = cluster.sendCommand(callId, update).awaitValue();
        cluster.runFor(30 * SECOND);
        cluster.sendCommand(callId, cluster.createCommand(Command.Type.HANGUP)).awaitValue();
        cluster.runFor(19 * SECOND);
        assertThat(cluster.sendCommand(callId, cluster.createUpdate()).awaitError())
                .isEqualTo(ErrorCode.CALL_ENDED);
        assertThat(cluster.sendCommand(callId, update).awaitValue()).isEqualTo(result);

        cluster.runFor(7 * SECOND);
        assertThat(cluster.sendCommand(callId, update).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(cluster.readCall(GATEWAY, callId).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(cluster.getOwnerState(0).getCalls().getOutcomeBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"c0-zz", "f0-zz", "c5-1", "c0-0", "c0-1-1", "", "x"})
    void reportsNotFoundForIdThatNeverExisted(String id) {
        String callId = cluster.createCallIn(1).getCallId();
        assertThat(cluster.sendCommand(id, cluster.createUpdate()).awaitError()).isEqualTo(ErrorCode.CALL_NOT_FOUND);
        assertThat(cluster.readCall(GATEWAY, id).awaitError()).isEqualTo(ErrorCode.CALL_NOT_FOUND);
        var bridge = cluster.createCommand(Command.Type.BRIDGE).setOtherCallId(id.isEmpty() ? "c1-zz" : id);
        assertThat(cluster.sendCommand(callId, bridge).awaitError()).isEqualTo(ErrorCode.CALL_NOT_FOUND);
    }

    @Test
    void retainsUuidV7FromItsOwnTimeAndNeverRunsItAgain() {
        var old = cluster.createOriginate().setRequestId(cluster.createUuidV7(-49 * SECOND));
        var aged = cluster.createOriginate().setRequestId(cluster.createUuidV7(-40 * SECOND));
        var future = cluster.createOriginate().setRequestId(cluster.createUuidV7(30 * SECOND));
        assertThat(cluster.createCall(GATEWAY, old).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        CommandResult agedCall = cluster.createCall(GATEWAY, aged).awaitValue();
        CommandResult futureCall = cluster.createCall(GATEWAY, future).awaitValue();

        cluster.runFor(47 * SECOND);
        assertThat(cluster.createCall(GATEWAY, aged).awaitValue()).isEqualTo(agedCall);
        cluster.runFor(30 * SECOND);
        assertThat(cluster.createCall(GATEWAY, aged).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(cluster.createCall(GATEWAY, future).awaitValue()).isEqualTo(futureCall);
        cluster.runFor(10 * SECOND);
        assertThat(cluster.createCall(GATEWAY, future).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }

    @Test
    void keepsIdsWhenWallClocksJumpForward() {
        var originate = cluster.createOriginate();
        CommandResult call = cluster.createCall(GATEWAY, originate).awaitValue();
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).jumpWallClock(1000 * SECOND));
        cluster.sendCommand(call.getCallId(), cluster.createUpdate()).awaitValue();

        assertThat(cluster.createCall(GATEWAY, originate).awaitValue()).isEqualTo(call);
    }

    @Test
    void appliesOnceWhenOwnerDiesBeforeReplying() {
        String callId = cluster.createCallIn(0).getCallId();
        String ownerId = cluster.getOwnerId(0);
        MessageInterceptor crashAtReply = envelope -> {
            boolean reply = envelope.senderId().equals(ownerId)
                    && envelope.message() instanceof RequestBatch batch
                    && !batch.getReplies().isEmpty();
            if (reply) {
                cluster.getMachine(ownerId).crash();
            }
            return !reply;
        };
        cluster.network.addInterceptor(crashAtReply);

        assertThat(cluster.sendCommand(callId, cluster.createUpdate())
                        .awaitValue()
                        .getSequence())
                .isEqualTo(2);
        assertThat(cluster.getCall(callId).getSequence()).isEqualTo(2);
        assertThat(cluster.getCounter("shard_repeated_commands")).isEqualTo(1);
        cluster.network.removeInterceptor(crashAtReply);
    }

    @Test
    void appliesOnceWhenCommitStallsPastRetention() {
        var stalled = new TestCluster(
                1, ShardSettings.createDefault().withRetention(new ShardSettings.Retention(48_000, 48_000)));
        String callId = stalled.createCallIn(0).getCallId();
        TestCluster.SWITCH_IDS.forEach(id -> stalled.getMachine(id).getDisk().setStalled(true));
        var update = stalled.createUpdate();
        var original = stalled.sendCommand(callId, update);
        stalled.runFor(150_000);
        var retry = stalled.sendCommand("switch-3", callId, update);
        stalled.runFor(10_000);
        assertThat(original.isDone()).isFalse();
        TestCluster.SWITCH_IDS.forEach(id -> stalled.getMachine(id).getDisk().setStalled(false));

        assertThat(retry.awaitValue()).isEqualTo(original.awaitValue());
        assertThat(stalled.getCall(callId).getSequence()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void inheritsRecentSuccessesThroughJoinAndSplit(int otherShard) {
        CommandResult addressed = cluster.createCallIn(0);
        CommandResult other = cluster.createCallIn(otherShard);
        var commands =
                List.of(cluster.createUpdate(), cluster.createUpdate(), cluster.createJoin(Command.Type.BRIDGE, other));
        var results = List.of(
                cluster.sendCommand(addressed.getCallId(), commands.get(0)).awaitValue(),
                cluster.sendCommand(other.getCallId(), commands.get(1)).awaitValue(),
                cluster.sendCommand(addressed.getCallId(), commands.get(2)).awaitValue());
        String joinedId = results.getLast().getCallId();
        var transfer = cluster.createCommand(Command.Type.BLIND_TRANSFER)
                .setLegId(other.getLegId())
                .setTo("300");
        CommandResult split = cluster.sendCommand(joinedId, transfer).awaitValue();
        String movedId = split.getSuccessors(0);

        for (String successorId : List.of(joinedId, movedId)) {
            assertThat(commands)
                    .extracting(
                            command -> cluster.sendCommand(successorId, command).awaitValue())
                    .isEqualTo(results);
        }
        assertThat(cluster.sendCommand(movedId, transfer).awaitValue()).isEqualTo(split);
        assertThat(cluster.sendCommand(movedId, commands.getFirst().setUserData("other body"))
                        .awaitValue()
                        .getCallId())
                .isEqualTo(movedId);
        assertThat(cluster.sendCommand(other.getCallId(), cluster.createUpdate())
                        .awaitResult())
                .isInstanceOfSatisfying(
                        Result.Failure.class,
                        failure -> assertThat(failure.problem().successors()).containsExactly(joinedId));
    }

    @Test
    void keepsConferenceOutcomesBeyondItsCalls() {
        CommandResult first = cluster.createCallIn(0);
        String conferenceId = cluster.sendCommand(
                        first.getCallId(), cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(1)))
                .awaitValue()
                .getConferenceId();
        var joins = IntStream.range(0, 30)
                .mapToObj(index -> cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(index % 3)))
                .toList();
        var originals = joins.stream()
                .map(join -> cluster.sendCommand(conferenceId, join))
                .toList();
        var repeats = joins.stream()
                .map(join -> cluster.sendCommand("switch-4", conferenceId, join))
                .toList();
        List<CommandResult> results =
                originals.stream().map(Response::awaitValue).toList();
        assertThat(repeats).extracting(Response::awaitValue).isEqualTo(results);
        CallState conference = cluster.getCall(conferenceId);
        assertThat(conference.getLegsCount()).isEqualTo(32);
        assertThat(joins)
                .extracting(join ->
                        cluster.sendCommand(conference.getCallId(), join).awaitValue())
                .isEqualTo(results);

        cluster.runFor(30 * SECOND);
        assertThat(joins)
                .extracting(join -> cluster.sendCommand(conferenceId, join).awaitValue())
                .isEqualTo(results);
    }

    @Test
    void storesInheritedOutcomesOnceWhenPartyMovesBetweenConferences() {
        List<String> conferenceIds = Stream.of(0, 3)
                .map(shard -> cluster.sendCommand(
                                cluster.createCallIn(shard).getCallId(),
                                cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(shard)))
                        .awaitValue()
                        .getConferenceId())
                .toList();
        CommandResult party = cluster.createCallIn(1);
        var update = cluster.createUpdate().setRequestId(cluster.createUuidV7(0));
        CommandResult updated = cluster.sendCommand(party.getCallId(), update).awaitValue();
        String callId = party.getCallId();
        var outcomeBytes = new ArrayList<Long>();
        for (int move = 0; move < 200; move++) {
            String conferenceId = conferenceIds.get(move % 2);
            cluster.sendCommand(
                            conferenceId,
                            cluster.createCommand(Command.Type.CONFERENCE).setOtherCallId(callId))
                    .awaitValue();
            callId = cluster.sendCommand(
                            conferenceId,
                            cluster.createCommand(Command.Type.LEAVE_CONFERENCE).setLegId(party.getLegId()))
                    .awaitValue()
                    .getSuccessors(0);
            // Each move adds two outcomes, and a successor must recognize 128.
            var resend = cluster.sendCommand(callId, update);
            if (move < 63 || resend.awaitError() != ErrorCode.REQUEST_EXPIRED) {
                assertThat(resend.awaitValue()).isEqualTo(updated);
            }
            outcomeBytes.add(cluster.getOwnerState(0).getCalls().getOutcomeBytes());
        }

        assertThat((outcomeBytes.get(199) - outcomeBytes.get(99)) / 100).isLessThan(300);
    }

    @Test
    void runsPipelinedCommandsInOrderAndFindsEachOutcome() {
        String callId = cluster.createCallIn(0).getCallId();
        var updates = Stream.generate(cluster::createUpdate).limit(1000).toList();
        List<Long> expectedSequences = LongStream.range(2, 1002).boxed().toList();
        for (int iteration = 0; iteration < 2; iteration++) {
            var responses = updates.stream()
                    .map(update -> cluster.sendCommand(callId, update))
                    .toList();
            assertThat(responses)
                    .extracting(response -> response.awaitValue().getSequence())
                    .isEqualTo(expectedSequences);
        }
        assertThat(cluster.getOwnerState(0).getCalls().getOutcomeBytes()).isLessThan(22 * 1000);
    }
}

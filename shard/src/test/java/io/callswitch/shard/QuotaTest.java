package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static io.callswitch.shard.TestCluster.createSignal;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.testkit.MessageInterceptor;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class QuotaTest {
    private static final int MAX_QUEUED_TASK_COUNT = 10;
    private static final int MAX_OUTCOME_BYTES = 8000;
    private static final int MAX_INHERITED_BYTES = 2000;

    private final TestCluster cluster = new TestCluster(
            1,
            TestCluster.SHORT_RETENTION.withLimits(new ShardSettings.Limits(
                    100_000, MAX_QUEUED_TASK_COUNT, MAX_OUTCOME_BYTES, 40, MAX_INHERITED_BYTES, 200_000, 400_000)));
    private final CommandResult call = cluster.createCallIn(0);

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @Test
    void refusesNewCallsAndThenCommandsWhileFeedIsDownAndPublishesAllAfterwards() {
        cluster.feed.available = false;
        sendUpdates(25, 10_000);
        var creations = Stream.generate(() ->
                        cluster.createCall(GATEWAY, cluster.createOriginate()).awaitError())
                .limit(30)
                .toList();
        assertThat(creations).containsOnly(null, ErrorCode.OVERLOADED);
        assertThat(cluster.getOwnerState(0).getCalls().getActiveCalls()).hasSize(1);
        sendUpdates(15, 10_000);
        assertThat(cluster.sendCommand(call.getCallId(), cluster.createUpdate()).awaitError())
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.sendSignal(createSignal(call, 1, Signal.Type.ANSWER)).awaitError())
                .isEqualTo(ErrorCode.OVERLOADED);
        List.of(
                        cluster.sendSignal(createSignal(call, 1, Signal.Type.ANSWER)),
                        cluster.sendSignal(createSignal(call, 2, Signal.Type.HANGUP)))
                .forEach(Response::awaitValue);

        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).losePower());
        cluster.feed.available = true;
        cluster.verifyConvergence();
        assertThat(cluster.feed.getEvents(EventType.CALL_ATTRIBUTES_CHANGED)).hasSize(40);
        assertThat(cluster.feed.getEvents(EventType.CALL_ENDED)).hasSize(1);
        for (String nodeId : List.of("switch-0", "switch-1", "switch-2")) {
            assertThat(cluster.getNode(nodeId).replication.getLog(0).getLogBytes())
                    .isLessThan(100_000);
        }
    }

    @Test
    void acceptsOnlyHangupAtOutcomeCap() {
        while (cluster.getOwnerState(0).getCalls().getOutcomeBytes() < MAX_OUTCOME_BYTES) {
            sendUpdates(1, 0);
        }
        assertThat(cluster.sendCommand(call.getCallId(), cluster.createUpdate()).awaitError())
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                        .awaitError())
                .isNull();
        assertThat(cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                        .awaitError())
                .isEqualTo(ErrorCode.OVERLOADED);

        cluster.runFor(26 * SECOND);
        assertThat(cluster.sendCommand(cluster.createCallIn(0).getCallId(), cluster.createUpdate())
                        .awaitError())
                .isNull();
    }

    @Test
    void refusesCreationsAtTheirCap() {
        var errors = Stream.generate(() ->
                        cluster.createCall(GATEWAY, cluster.createOriginate()).awaitError())
                .limit(300)
                .toList();

        assertThat(errors).containsOnly(null, ErrorCode.OVERLOADED);
        assertThat(cluster.getOwnerState(0).getCreations().getEntryCount()).isEqualTo(40);
    }

    @Test
    void refusesJoinUntilInheritedOutcomesFit() {
        String addressedId = cluster.createCallIn(3).getCallId();
        sendUpdates(MAX_INHERITED_BYTES / 20, 0);
        var bridge = cluster.createJoin(Command.Type.BRIDGE, call);
        assertThat(cluster.sendCommand(addressedId, bridge).awaitError()).isEqualTo(ErrorCode.OVERLOADED);

        cluster.runFor(22 * SECOND);
        assertThat(cluster.sendCommand(addressedId, bridge).awaitError()).isNull();
    }

    @Test
    void boundsQueueOfLockedCall() {
        MessageInterceptor dropCommits = envelope -> !(envelope.message() instanceof JoinBatch batch
                && batch.getMessages(0).hasCommit());
        cluster.network.addInterceptor(dropCommits);
        cluster.sendCommand(cluster.createCallIn(3).getCallId(), cluster.createJoin(Command.Type.BRIDGE, call))
                .awaitValue();
        var responses = Stream.generate(() -> cluster.sendCommand(call.getCallId(), cluster.createUpdate()))
                .limit(MAX_QUEUED_TASK_COUNT + 1)
                .toList();

        assertThat(responses.getLast().awaitError()).isEqualTo(ErrorCode.OVERLOADED);
        cluster.network.removeInterceptor(dropCommits);
        assertThat(responses.subList(0, MAX_QUEUED_TASK_COUNT))
                .extracting(Response::awaitError)
                .containsOnly(ErrorCode.CALL_SUPERSEDED);
    }

    @Test
    void boundsUnansweredRequestsOfOneNode() {
        var responses = Stream.generate(() -> cluster.sendCommand(
                        call.getCallId(), cluster.createUpdate().setUserData("x".repeat(60_000))))
                .limit(3)
                .toList();

        assertThat(responses.getLast().isDone()).isTrue();
        assertThat(responses).extracting(Response::awaitError).containsExactly(null, null, ErrorCode.OVERLOADED);
    }

    private void sendUpdates(int count, int dataBytes) {
        for (int index = 0; index < count; index++) {
            cluster.sendCommand(call.getCallId(), cluster.createUpdate().setUserData("x".repeat(dataBytes)))
                    .awaitValue();
        }
    }
}

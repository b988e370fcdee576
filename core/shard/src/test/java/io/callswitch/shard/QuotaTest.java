package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static io.callswitch.shard.TestCluster.createSignal;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.owner.join.JoinCodec;
import io.callswitch.shard.owner.join.JoinMessage.Commit;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.shard.routing.RequestIds;
import io.callswitch.shard.trunk.TrunkEndpoint;
import io.callswitch.testkit.MessageInterceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class QuotaTest {
    private static final int MAX_QUEUED_TASK_COUNT = 10;
    private static final int MAX_OUTCOME_BYTES = 8000;
    private static final int MEMORY_BYTES = 3_000_000;

    private static final Attribute LARGE_ATTRIBUTE = Attribute.newBuilder()
            .setKey("crm")
            .setValueJson('"' + "x".repeat(30_000) + '"')
            .build();

    private final TestCluster cluster = new TestCluster(
            1,
            TestCluster.SHORT_RETENTION.withLimits(new ShardSettings.Limits(
                    100_000, MAX_QUEUED_TASK_COUNT, MAX_OUTCOME_BYTES, 40, MEMORY_BYTES, 200_000, 400_000)));
    private final CommandResult call = cluster.createCallIn(0);

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @Test
    void appliesRefusedAnswerBeforeHangupCommand() {
        cluster.feed.available = false;
        sendUpdates(40, 10_000);
        Signal answer = createSignal(call, 1, Signal.Type.ANSWER);
        assertThat(cluster.sendSignal(answer).awaitError()).isEqualTo(ErrorCode.OVERLOADED);

        var hangup = cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP));
        cluster.runFor(SECOND);
        cluster.sendSignal(answer).awaitValue();
        hangup.awaitValue();

        cluster.feed.available = true;
        cluster.verifyConvergence();
        assertThat(cluster.feed.getEvents(EventType.LEG_ANSWERED)).hasSize(1);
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
        fillOutcomes();
        assertThat(cluster.sendCommand(call.getCallId(), cluster.createUpdate()).awaitError())
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                        .awaitError())
                .isNull();
        assertThat(cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                        .awaitError())
                .isEqualTo(ErrorCode.OVERLOADED);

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
    void joinsCallAtOutcomeCap() {
        fillOutcomes();
        CommandResult joined = cluster.sendCommand(
                        call.getCallId(), cluster.createJoin(Command.Type.BRIDGE, cluster.createCallIn(3)))
                .awaitValue();

        assertThat(cluster.sendCommand(joined.getCallId(), cluster.createUpdate())
                        .awaitError())
                .isNull();
    }

    @Test
    void refusesOnlyTheApplicationThatFillsMemory() {
        var largeCalls = new ArrayList<CommandResult>();
        for (int index = 0; index < 120; index++) {
            var response =
                    cluster.sendCommandAs("crm", "", cluster.createOriginate().addAttributes(LARGE_ATTRIBUTE));
            if (response.awaitError() != ErrorCode.OVERLOADED) {
                largeCalls.add(response.awaitValue());
            }
            cluster.runFor(SECOND / 10);
        }

        assertThat(TestCluster.SWITCH_IDS)
                .allSatisfy(id -> assertThat(getGauge(id, "shard_memory_bytes")).isLessThan(0.8 * MEMORY_BYTES));
        assertThat(largeCalls).hasSizeBetween(30, 60);
        cluster.sendCommand(cluster.createCallIn(0).getCallId(), cluster.createUpdate())
                .awaitValue();
        largeCalls.forEach(
                large -> cluster.sendCommandAs("crm", large.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                        .awaitValue());
        cluster.runFor(3 * SECOND);
        assertThat(cluster.sendCommandAs("crm", "", cluster.createOriginate()).awaitError())
                .isNull();
    }

    /** The nodes' own budgets admit over 30 such calls. */
    @Test
    void limitsLiveCallsOfWholeCluster() {
        int maxBytes = 600_000;
        TestCluster.NODE_IDS.forEach(
                id -> cluster.getNode(id).setSetting(ClusterSetting.MAX_LIVE_CALL_MEMORY, maxBytes));
        int acceptedCount = 0;
        for (int index = 0; index < 60; index++) {
            var response =
                    cluster.sendCommandAs("crm", "", cluster.createOriginate().addAttributes(LARGE_ATTRIBUTE));
            acceptedCount += response.awaitError() == null ? 1 : 0;
            cluster.runFor(SECOND);
        }

        assertThat(acceptedCount * LARGE_ATTRIBUTE.getSerializedSize()).isBetween(maxBytes / 2, maxBytes);
        cluster.sendCommand(cluster.createCallIn(0).getCallId(), cluster.createUpdate())
                .awaitValue();
    }

    @Test
    void limitsTrunksThatNeverConnected() {
        var errors = IntStream.range(0, 100)
                .mapToObj(index ->
                        cluster.createCommand(Command.Type.DIAL).setTo("200").setTrunk("trunk-" + index))
                .map(dial -> cluster.sendCommand(call.getCallId(), dial).awaitError())
                .toList();

        assertThat(errors.subList(0, TrunkEndpoint.MAX_UNKNOWN_TRUNK_COUNT)).containsOnlyNulls();
        assertThat(errors.subList(TrunkEndpoint.MAX_UNKNOWN_TRUNK_COUNT, 100)).containsOnly(ErrorCode.OVERLOADED);
        cluster.createCallIn(0);
    }

    @Test
    void appendsNothingOnFollowerWhileItsDiskIsExhausted() {
        var disk = cluster.getMachine("switch-1").getDisk();
        var log = cluster.getNode("switch-1").replication.getLog(0);
        disk.setCapacityBytes(disk.getUsedBytes() + (long) getGauge("switch-1", "disk_reserve_bytes") / 4);
        cluster.runFor(SECOND);
        long appliedIndex = log.getAppliedIndex();
        sendUpdates(20, 1000);
        cluster.runFor(SECOND);
        assertThat(log.getAppliedIndex()).isEqualTo(appliedIndex);

        disk.setCapacityBytes(disk.getTotalBytes());
        cluster.runFor(3 * SECOND);
        assertThat(log.getAppliedIndex()).isGreaterThanOrEqualTo(appliedIndex + 20);
    }

    @Test
    void ignoresStaleBacklogOfFollowerWithExhaustedDisk() {
        cluster.feed.available = false;
        sendUpdates(35, 10_000);
        cluster.runFor(2 * SECOND);
        var disk = cluster.getMachine("switch-1").getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() + (long) getGauge("switch-1", "disk_reserve_bytes") / 4);
        cluster.runFor(SECOND);
        cluster.feed.available = true;
        cluster.runFor(10 * SECOND);

        for (int index = 0; index < 40; index++) {
            cluster.createCall(GATEWAY, cluster.createOriginate()).awaitResult();
        }
        disk.setCapacityBytes(disk.getTotalBytes());

        assertThat(cluster.getOwnerState(0).getCalls().getActiveCalls()).hasSizeGreaterThan(1);
    }

    /** Of the replicas of shard 3, only its follower switch-0 also has shard 0. */
    @Test
    void chargesGrowthToItsWriterAndHonorsBudgetOfFollower() {
        String remoteCallId = cluster.createCallIn(3).getCallId();
        String callId = call.getCallId();
        for (int index = 0; index < 60; index++) {
            cluster.sendCommand(callId, cluster.createCommand(Command.Type.DIAL).setTo("200"))
                    .awaitValue();
        }
        cluster.sendCommandAs(
                        "crm",
                        callId,
                        cluster.createCommand(Command.Type.SET_ATTRIBUTES).addAttributes(LARGE_ATTRIBUTE))
                .awaitValue();
        assertThat(cluster.getOwnerState(0)
                        .getCalls()
                        .getMemoryUsage()
                        .getBytesByApplication()
                        .get(RequestIds.computeApplicationKey("crm")))
                .isGreaterThan(60_000);
        // Each split copies the attribute into another call of shard 0.
        for (int legNumber = 2; legNumber < 60; legNumber++) {
            var split = cluster.sendCommandAs(
                    "crm",
                    callId,
                    cluster.createCommand(Command.Type.BLIND_TRANSFER)
                            .setLegId(CallIds.formatLegId(call.getCallId(), legNumber))
                            .setQueue("sales"));
            callId = split.awaitError() == ErrorCode.OVERLOADED
                    ? callId
                    : split.awaitValue().getSuccessors(1);
            cluster.runFor(SECOND / 10);
        }

        assertThat(getGauge("switch-3", "shard_memory_bytes")).isLessThan(0.1 * MEMORY_BYTES);
        assertThat(cluster.sendCommandAs("crm", remoteCallId, cluster.createUpdate())
                        .awaitError())
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.sendCommand(remoteCallId, cluster.createUpdate()).awaitError())
                .isNull();
    }

    @Test
    void limitsBacklogOfAllShardsByDiskSize() {
        int diskBytes = 600_000;
        var calls = List.of(call, cluster.createCallIn(3), cluster.createCallIn(4));
        cluster.getMachine("switch-0").getDisk().setTotalBytes(diskBytes);
        cluster.feed.available = false;
        cluster.runFor(SECOND);
        var errors = new ArrayList<ErrorCode>();
        for (int index = 0; index < 90; index++) {
            errors.add(cluster.sendCommand(
                            calls.get(index % 3).getCallId(),
                            cluster.createUpdate().setUserData("x".repeat(10_000)))
                    .awaitError());
            cluster.runFor(SECOND);
        }

        assertThat(errors.subList(0, 20)).containsOnlyNulls();
        assertThat(errors.subList(30, 90)).containsOnly(ErrorCode.OVERLOADED);
        cluster.feed.available = true;
    }

    @Test
    void boundsQueueOfLockedCall() {
        MessageInterceptor dropCommits = envelope -> !(envelope.message() instanceof JoinBatch batch
                && JoinCodec.decodeBatch(batch).getFirst() instanceof Commit);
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
    void givesOneApplicationHalfOfTheBudgetForUnansweredRequests() {
        var responses = Stream.generate(() -> cluster.sendCommand(
                        call.getCallId(), cluster.createUpdate().setUserData("x".repeat(30_000))))
                .limit(3)
                .toList();

        assertThat(responses.getLast().isDone()).isTrue();
        assertThat(responses).extracting(Response::awaitError).containsExactly(null, null, ErrorCode.OVERLOADED);
    }

    @Test
    void boundsUnansweredRequestsOfAllApplicationsTogether() {
        var responses = Stream.of("first", "second", "third")
                .map(application -> cluster.sendCommandAs(
                        application, call.getCallId(), cluster.createUpdate().setUserData("x".repeat(60_000))))
                .toList();

        assertThat(responses.getLast().isDone()).isTrue();
        assertThat(responses).extracting(Response::awaitError).containsExactly(null, null, ErrorCode.OVERLOADED);
    }

    private void fillOutcomes() {
        while (cluster.getOwnerState(0).getCalls().getScopeOutcomeBytes(call.getCallId()) < MAX_OUTCOME_BYTES) {
            var unhold = cluster.createCommand(Command.Type.UNHOLD).setLegId(call.getLegId());
            assertThat(cluster.sendCommand(call.getCallId(), unhold).awaitError())
                    .isEqualTo(ErrorCode.INVALID_STATE);
        }
    }

    private double getGauge(String nodeId, String name) {
        return cluster.getMachine(nodeId).getProcess().getMetrics().getValue(name);
    }

    private void sendUpdates(int count, int dataBytes) {
        for (int index = 0; index < count; index++) {
            cluster.sendCommand(call.getCallId(), cluster.createUpdate().setUserData("x".repeat(dataBytes)))
                    .awaitValue();
        }
    }
}

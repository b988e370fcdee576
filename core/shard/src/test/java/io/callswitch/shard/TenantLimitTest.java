package io.callswitch.shard;

import static io.callswitch.shard.RequestFlow.runFlows;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.testkit.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of the tenant {@code acme}. The allocator is at first on switch-0. */
class TenantLimitTest extends TenantFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 20})
    void admitsExactlyMaxCallsAndAnotherAfterHangup(int maxCalls) {
        setLimits(TenantRecord.newBuilder().setMaxCalls(maxCalls));
        List<CommandResult> calls = Stream.generate(
                        () -> createCall(cluster.createOriginate()).awaitValue())
                .limit(maxCalls)
                .toList();

        assertThat(createCall(cluster.createOriginate()).awaitError()).isEqualTo(ErrorCode.OVERLOADED);
        cluster.sendCommandAs(OTHER, "", cluster.createOriginate()).awaitValue();
        cluster.runFor(SECOND);
        for (CommandResult call : calls) {
            hangUp(call);
            createCall(cluster.createOriginate()).awaitValue();
        }
        assertThat(createCall(cluster.createOriginate()).awaitError()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void answersRetryOfTheLastCallAtMaxCalls() {
        setLimits(TenantRecord.newBuilder().setMaxCalls(1));
        Command.Builder creation = cluster.createOriginate();
        CommandResult call = createCall(creation).awaitValue();

        assertThat(createCall(creation).awaitValue()).isEqualTo(call);
    }

    @Test
    void countsJoinedCallsAsOne() {
        setLimits(TenantRecord.newBuilder().setMaxCalls(2));
        CommandResult first = createCall(cluster.createOriginate()).awaitValue();
        CommandResult second = createCall(cluster.createOriginate()).awaitValue();

        cluster.sendCommandAs(ACME, first.getCallId(), cluster.createJoin(Command.Type.CONFERENCE, second))
                .awaitValue();

        createCall(cluster.createOriginate()).awaitValue();
        assertThat(createCall(cluster.createOriginate()).awaitError()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void refusesSplitsOnlyPastTheToleranceOfMaxCalls() {
        setLimits(TenantRecord.newBuilder().setMaxCalls(1));
        CommandResult call = createCall(cluster.createOriginate()).awaitValue();
        answerLeg(call);
        String callId = call.getCallId();
        String parkedCallId = "";
        String parkedLegId = "";
        List<ErrorCode> errors = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            CommandResult dialed = dialAndAnswer(callId);
            Response<CommandResult> split = parkLeg(dialed);
            errors.add(split.awaitError());
            if (errors.getLast() == null) {
                parkedCallId = split.awaitValue().getSuccessors(0);
                parkedLegId = dialed.getLegId();
                callId = split.awaitValue().getSuccessors(1);
            }
        }

        assertThat(errors).containsExactly(null, ErrorCode.OVERLOADED, ErrorCode.OVERLOADED);
        Command.Builder transfer = cluster.createCommand(Command.Type.BLIND_TRANSFER)
                .setLegId(parkedLegId)
                .setQueue("sales");
        cluster.sendCommandAs(ACME, parkedCallId, transfer).awaitValue();
    }

    @ParameterizedTest
    @CsvSource({"20, 22", "40, 40"})
    void keepsMaxCallsWhenAllCallsSplitAtOnce(int maxCalls, int expectedCallCount) {
        setLimits(TenantRecord.newBuilder().setMaxCalls(maxCalls));
        List<CommandResult> dialedLegs = Stream.generate(() -> {
                    CommandResult call = createCall(cluster.createOriginate()).awaitValue();
                    answerLeg(call);
                    return dialAndAnswer(call.getCallId());
                })
                .limit(20)
                .toList();

        List<Response<CommandResult>> splits =
                dialedLegs.stream().map(this::parkLeg).toList();
        cluster.runFor(SECOND / 2);

        assertThat(countLiveCalls()).isEqualTo(expectedCallCount);
        assertThat(splits).allMatch(Response::isDone);
        assertThat(splits)
                .filteredOn(split -> split.awaitError() == ErrorCode.OVERLOADED)
                .hasSize(40 - expectedCallCount);
    }

    @Test
    void splitsCallAtMaxCallsWhileTheAllocatorIsPaused() {
        setLimits(TenantRecord.newBuilder().setMaxCalls(1));
        CommandResult call = createCall(createOriginateIn(1)).awaitValue();
        answerLeg(call);
        CommandResult dialed = dialAndAnswer(call.getCallId());
        cluster.getMachine("switch-0").pause();

        parkLeg(dialed).awaitValue();
    }

    @Test
    void keepsMaxEventBytesWhenFallbacksCauseMostEvents() {
        Fallback.Builder fallback = Fallback.newBuilder().setAfterMs(1);
        for (int index = 0; index < 8; index++) {
            fallback.addCommands(Command.newBuilder()
                    .setType(Command.Type.ENQUEUE)
                    .setIsFallback(true)
                    .setQueue("queue-" + index)
                    .build()
                    .toByteString());
        }

        assertMaxEventBytesHold(
                /* callCount= */ 60,
                /* contextBytes= */ 4000,
                _ -> cluster.createCommand(Command.Type.SET_FALLBACK).setFallback(fallback));

        assertThat(cluster.getCounter("shard_fallbacks")).isGreaterThan(10);
    }

    @Test
    void keepsMaxEventBytesWhenEventsAreFarLargerThanTheirCommands() {
        assertMaxEventBytesHold(
                /* callCount= */ 6,
                /* contextBytes= */ 20_000,
                call -> cluster.createCommand(Command.Type.BLIND_TRANSFER)
                        .setQueue("sales")
                        .setLegId(call.getLegId())
                        .setFollowSuccessors(true)
                        .setFollowedLegId(call.getLegId()));
    }

    @Test
    @ExpectedFailure(bug = "tenants-2", message = "event bytes of 5 s")
    void keepsMaxEventBytesWhenSharedTrunkCausesMostEvents() {
        TestTrunk trunk = cluster.simulation.addMachine(TestTrunk.PEER_ID).start(TestTrunk::new);
        cluster.runFor(2 * SECOND);
        setLimits(TenantRecord.newBuilder().setMaxEventBytesPerSecond(20_000));
        CommandResult call =
                createCall(cluster.createOriginate().setTrunk(Trunks.SIMULATOR)).awaitValue();
        trunk.sendSignal("switch-0", TestCluster.createSignal(call, 1, Signal.Type.ANSWER));

        for (int index = 0; index < 500; index++) {
            Signal speech = TestCluster.createSignal(call, 2 + index, Signal.Type.SPEECH).toBuilder()
                    .setText("x".repeat(1000))
                    .build();
            trunk.sendSignal("switch-0", speech);
            cluster.runFor(SECOND / 100);
        }

        assertThat(countEventBytes()).as("event bytes of 5 s").isLessThan(125_000);
    }

    @Test
    void keepsMemoryForOthersHoweverManyApplicationsOneTenantHas() {
        setLimits(TenantRecord.newBuilder());
        TestCluster.SWITCH_IDS.forEach(
                id -> cluster.getNode(id).setSetting(ClusterSetting.MAX_LIVE_CALL_MEMORY, 2 << 20));
        Attribute large = Attribute.newBuilder()
                .setKey("note")
                .setValueJson('"' + "x".repeat(20_000) + '"')
                .build();
        int refusalCount = 0;
        for (int index = 0; index < 200; index++) {
            Response<CommandResult> response = cluster.sendCommandAs(
                    ACME + index, "", cluster.createOriginate().addAttributes(large));
            refusalCount += response.awaitError() == ErrorCode.OVERLOADED ? 1 : 0;
            cluster.runFor(SECOND / 5);
        }

        assertThat(refusalCount).isBetween(100, 170);
        for (int count = 0; count < 20; count++) {
            cluster.sendCommandAs(OTHER, "", cluster.createOriginate()).awaitValue();
        }
    }

    @Test
    void keepsMaxEventBytesBelowTheSizeOfOneEvent() {
        setLimits(TenantRecord.newBuilder().setMaxEventBytesPerSecond(10_000));
        String callId = createCall(cluster.createOriginate()).awaitValue().getCallId();
        var updates = new RequestFlow(
                cluster,
                ACME,
                callId,
                1,
                () -> cluster.createUpdate()
                        .addAttributes(
                                Attribute.newBuilder().setKey("note").setValueJson('"' + "x".repeat(30_000) + '"')));
        runFlows(10, updates);
        long startBytes = countEventBytes();

        runFlows(60, updates);

        assertThat(countEventBytes() - startBytes).isCloseTo(600_000L, withinPercentage(10));
    }

    @ParameterizedTest
    @ValueSource(strings = {"switch-0", "switch-1"})
    void keepsMaxCallsThroughLossAndReturnOfTheNodeWithMostCalls(String nodeId) {
        setLimits(TenantRecord.newBuilder().setMaxCalls(300));
        RequestFlow skewed = new RequestFlow(
                cluster, ACME, "", 250, () -> createOriginateIn(TestCluster.SWITCH_IDS.indexOf(nodeId)));
        runFlows(1, skewed);
        RequestFlow flood = createCalls(ACME, 1000);
        runFlows(1, flood);
        assertThat(skewed.refusals).isEmpty();
        assertThat(countLiveCalls()).isEqualTo(300);

        cluster.network.isolate(nodeId);
        runFlows(5, flood);
        cluster.network.heal();
        runFlows(3, flood);

        assertThat(countLiveCalls()).isEqualTo(300);
        assertThat(flood.refusals.getLast().detail()).isEqualTo("Tenant acme is at its max_calls of 300.");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 30, 500})
    void keepsMaxCallsPerSecondOverLongLinksAndThroughLossOfTheAllocator(int rate) {
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(2000, 4000));
        TestCluster.SWITCH_IDS.stream()
                .skip(2)
                .forEach(id -> cluster.network.setConditions(
                        "switch-0", id, LinkConditions.createDefault().withDelay(70_000, 70_000)));
        setLimits(TenantRecord.newBuilder().setMaxCallsPerSecond(rate));
        RequestFlow flood = createCalls(ACME, 3 * rate);
        RequestFlow other = createCalls(OTHER, 100);
        runFlows(3, flood, other);

        int startCount = flood.results.size();
        runFlows(10, flood, other);
        int healthyCount = flood.results.size() - startCount;
        cluster.network.isolate("switch-0");
        runFlows(10, flood, other);

        assertThat(healthyCount).isCloseTo(10 * rate, withinPercentage(10));
        assertThat(flood.results.size() - startCount - healthyCount).isCloseTo(10 * rate, withinPercentage(10));
        assertThat(other.refusals).isEmpty();
    }

    @Test
    void keepsMaxCallsPerSecondWhenPausedAllocatorReturns() {
        setLimits(TenantRecord.newBuilder().setMaxCallsPerSecond(50));
        RequestFlow flood = createCalls(ACME, 200);
        runFlows(2, flood);
        cluster.getMachine("switch-0").pause();
        runFlows(6, flood);
        int startCount = flood.results.size();

        cluster.getMachine("switch-0").resume();
        runFlows(2, flood);

        // The returning allocator starts with a full bucket.
        assertThat(flood.results.size() - startCount).isBetween(90, 135);
    }

    @Test
    void delaysNoCallBelowTheLimitsEvenIfOneShardHasAll() {
        setLimits(TenantRecord.newBuilder()
                .setMaxCalls(5000)
                .setMaxCallsPerSecond(300)
                .setMaxEventBytesPerSecond(1_000_000));
        var skewed = new RequestFlow(cluster, ACME, "", 250, () -> createOriginateIn(3));

        runFlows(5, skewed);

        assertThat(skewed.refusals).isEmpty();
        assertThat(skewed.latencyMicros.getMax()).isLessThan(50_000);
    }

    @Test
    void refusesNoCallFarBelowTheLimitsWhenTheAllocatorIsLost() {
        setLimits(TenantRecord.newBuilder().setMaxCalls(10_000).setMaxCallsPerSecond(1000));
        RequestFlow calls = createCalls(ACME, 200);
        runFlows(2, calls);

        cluster.network.isolate("switch-0");
        runFlows(4, calls);

        assertThat(calls.refusals).isEmpty();
    }

    @Test
    void keepsMaxEventBytesByDelayingCommandsAndRefusingNewCalls() {
        int rate = 100_000;
        setLimits(TenantRecord.newBuilder().setMaxEventBytesPerSecond(rate));
        List<RequestFlow> flows = new ArrayList<>();
        for (int shard = 0; shard < 3; shard++) {
            String callId = createCall(createOriginateIn(shard)).awaitValue().getCallId();
            flows.add(new RequestFlow(cluster, ACME, callId, 400, cluster::createUpdate));
        }
        RequestFlow[] updates = flows.toArray(RequestFlow[]::new);
        runFlows(2, updates);
        long startBytes = countEventBytes();
        runFlows(5, updates);
        long sentBytes = countEventBytes() - startBytes;

        assertThat(sentBytes).isCloseTo(5L * rate, withinPercentage(10));
        assertThat(flows).allSatisfy(flow -> {
            assertThat(flow.refusals).isEmpty();
            assertThat(flow.results.stream().map(CommandResult::getSequence).toList())
                    .isSorted();
        });
        assertThat(createCall(cluster.createOriginate()).awaitError()).isEqualTo(ErrorCode.OVERLOADED);
        cluster.sendCommandAs(OTHER, "", cluster.createOriginate()).awaitValue();
        cluster.runFor(20 * SECOND);
        createCall(cluster.createOriginate()).awaitValue();
    }

    @Test
    void admitsCallsAgainWhenTheLimitIsRemoved() {
        setLimits(TenantRecord.newBuilder().setMaxCalls(0));
        assertThat(createCall(cluster.createOriginate()).awaitError()).isEqualTo(ErrorCode.OVERLOADED);

        setLimits(TenantRecord.newBuilder());

        createCall(cluster.createOriginate()).awaitValue();
    }

    /** Sends each call one command a second. */
    private void assertMaxEventBytesHold(
            int callCount, int contextBytes, Function<CommandResult, Command.Builder> createCommand) {
        setLimits(TenantRecord.newBuilder());
        Attribute note = Attribute.newBuilder()
                .setKey("note")
                .setValueJson('"' + "x".repeat(contextBytes) + '"')
                .build();
        RequestFlow[] flows = Stream.generate(
                        () -> createCall(cluster.createOriginate().addAttributes(note)))
                .limit(callCount)
                .map(Response::awaitValue)
                .peek(this::answerLeg)
                .map(call -> new RequestFlow(cluster, ACME, call.getCallId(), 1, () -> createCommand.apply(call)))
                .toArray(RequestFlow[]::new);
        setLimits(TenantRecord.newBuilder().setMaxEventBytesPerSecond(20_000));
        runFlows(15, flows);
        long startBytes = countEventBytes();

        runFlows(60, flows);

        assertThat(countEventBytes() - startBytes).isCloseTo(60L * 20_000, withinPercentage(10));
    }

    private Response<CommandResult> createCall(Command.Builder creation) {
        return cluster.sendCommandAs(ACME, "", creation);
    }

    private void answerLeg(CommandResult result) {
        cluster.getNode(TestCluster.GATEWAY)
                .requests
                .sendSignal(ACME, TestCluster.createSignal(result, 1, Signal.Type.ANSWER), _ -> {});
        cluster.runFor(SECOND / 2);
    }

    private CommandResult dialAndAnswer(String callId) {
        Command.Builder dial =
                cluster.createCommand(Command.Type.DIAL).setTo("200").setTrunk(Trunks.MANUAL);
        CommandResult dialed = cluster.sendCommandAs(ACME, callId, dial).awaitValue();
        answerLeg(dialed);
        return dialed;
    }

    private Response<CommandResult> parkLeg(CommandResult dialed) {
        return cluster.sendCommandAs(
                ACME,
                dialed.getCallId(),
                cluster.createCommand(Command.Type.PARK).setLegId(dialed.getLegId()));
    }

    private void hangUp(CommandResult call) {
        cluster.sendCommandAs(ACME, call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();
    }

    private Command.Builder createOriginateIn(int shard) {
        return Stream.generate(cluster::createOriginate)
                .filter(creation -> ShardRequest.ofCreation(ACME, creation.build())
                                .selectShard(TestCluster.SHARD_COUNT)
                                .getShard()
                        == shard)
                .findFirst()
                .orElseThrow();
    }

    /** Only {@code acme} may have calls. */
    private int countLiveCalls() {
        return IntStream.range(0, TestCluster.SHARD_COUNT)
                .map(shard ->
                        cluster.getOwnerState(shard).getCalls().getActiveCalls().size())
                .sum();
    }

    private long countEventBytes() {
        return cluster.feed.events.stream()
                .filter(event -> event.getTenant().equals("acme"))
                .mapToLong(event -> event.getSerializedSize())
                .sum();
    }
}

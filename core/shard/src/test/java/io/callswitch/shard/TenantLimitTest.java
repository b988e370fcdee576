package io.callswitch.shard;

import static io.callswitch.shard.RequestFlow.runFlows;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.testkit.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of the tenant {@code acme}, and its share of an overloaded cluster. The allocator is at first on switch-0. */
class TenantLimitTest {
    private static final String ACME = "acme/dialer";
    private static final String OTHER = "other/crm";

    private final TestCluster cluster = RequestFlow.createWarmCluster(AdmissionTest.TARGET_DELAY_MICROS);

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
            Command.Builder dial =
                    cluster.createCommand(Command.Type.DIAL).setTo("200").setTrunk(Trunks.MANUAL);
            CommandResult dialed = cluster.sendCommandAs(ACME, callId, dial).awaitValue();
            answerLeg(dialed);
            Response<CommandResult> split = cluster.sendCommandAs(
                    ACME, callId, cluster.createCommand(Command.Type.PARK).setLegId(dialed.getLegId()));
            errors.add(split.awaitError());
            if (errors.getLast() == null) {
                parkedCallId = split.awaitValue().getSuccessors(0);
                parkedLegId = dialed.getLegId();
                callId = split.awaitValue().getSuccessors(1);
            }
        }

        assertThat(errors).containsExactly(null, null, ErrorCode.OVERLOADED);
        Command.Builder transfer = cluster.createCommand(Command.Type.BLIND_TRANSFER)
                .setLegId(parkedLegId)
                .setQueue("sales");
        cluster.sendCommandAs(ACME, parkedCallId, transfer).awaitValue();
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

    @Test
    void sharesOverloadBetweenTenantsHoweverManyApplicationsTheyHave() {
        setLimits(TenantRecord.newBuilder());
        TestCluster.SWITCH_IDS.forEach(
                id -> cluster.getNode(id).setSetting(ClusterSetting.MAX_NEW_CALLS_PER_SECOND, 1000));
        RequestFlow other = createCalls(OTHER, 300);
        List<RequestFlow> floods = IntStream.range(0, 10)
                .mapToObj(index -> createCalls(ACME + index, 400))
                .toList();

        runFlows(4, Stream.concat(Stream.of(other), floods.stream()).toArray(RequestFlow[]::new));

        assertThat(other.refusals).isEmpty();
        assertThat(floods).allSatisfy(flood -> assertThat(flood.results).hasSizeBetween(200, 400));
    }

    @Test
    void keepsTheBaselineOfLargeTenantWhileCommitsAreLate() {
        setLimits(TenantRecord.newBuilder());
        runFlows(20, createCalls(OTHER, 600));
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(30_000, 30_000));
        RequestFlow other = createCalls(OTHER, 600);
        RequestFlow flood = createCalls(ACME, 4000);

        runFlows(3, other, flood);

        assertThat(flood.refusals).hasSizeGreaterThan(9000);
        assertThat(other.refusals).isEmpty();
        assertThat(other.latencyMicros.getMax()).isLessThan(200_000);
    }

    @Test
    void admitsBurstOfSmallTenantDuringSurgeOfAnother() {
        setLimits(TenantRecord.newBuilder());
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).setSaturated(true));
        RequestFlow flood = createCalls(ACME, 1000);
        runFlows(2, createCalls(ACME, 100), createCalls(OTHER, 10));
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(30_000, 30_000));
        runFlows(0.6, flood);

        RequestFlow burst = createCalls(OTHER, 2000);
        burst.sendRequests();
        runFlows(1, flood);

        assertThat(flood.refusals).isNotEmpty();
        assertThat(burst.results).hasSize(20);
    }

    @Test
    void keepsTheFloorOfTenantWhoseQueueFillsDuringSurgeOfAnother() {
        setLimits(TenantRecord.newBuilder());
        runFlows(20, createCalls(OTHER, 500));
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).setSaturated(true));
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(6000, 6000));
        RequestFlow flood = createCalls(ACME, 4000);
        runFlows(1, flood, createCalls(OTHER, 500));
        runFlows(0.02, flood, createCalls(OTHER, 25_000));
        runFlows(1, flood, createCalls(OTHER, 500));

        RequestFlow other = createCalls(OTHER, 500);
        runFlows(2, flood, other);

        assertThat(flood.refusals).hasSizeGreaterThan(10_000);
        assertThat(other.refusals).isEmpty();
        assertThat(other.results).hasSizeGreaterThan(950);
    }

    @Test
    void refusesSurgeWithinQuarterOfSecondOnMachinesWithNoIdleCpu() {
        setLimits(TenantRecord.newBuilder());
        runFlows(20, createCalls(OTHER, 500));
        TestCluster.SWITCH_IDS.forEach(id -> {
            cluster.getMachine(id).setSaturated(true);
            cluster.getMachine(id).setLacksCpus(true);
        });
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(12_000, 12_000));
        RequestFlow other = createCalls(OTHER, 500);
        runFlows(0.3, other);
        RequestFlow flood = createCalls(ACME, 20_000);

        runFlows(0.25, flood, other);
        assertThat(flood.refusals).hasSizeGreaterThan(2500);

        runFlows(1, flood, other);
        assertThat(other.refusals).isEmpty();
    }

    @Test
    void keepsTheFloorOfTenantWhoseQueueFillsJustBeforeSurgeOfAnother() {
        setLimits(TenantRecord.newBuilder());
        runFlows(20, createCalls(OTHER, 500));
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).setSaturated(true));
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(12_000, 12_000));
        runFlows(0.3, createCalls(OTHER, 500));
        RequestFlow burst = createCalls(OTHER, 25_000);
        runFlows(0.02, burst);
        RequestFlow flood = createCalls(ACME, 20_000);
        RequestFlow other = createCalls(OTHER, 500);

        runFlows(2, flood, other);

        assertThat(flood.refusals).hasSizeGreaterThan(30_000);
        assertThat(other.refusals).isEmpty();
    }

    private void setLimits(TenantRecord.Builder limits) {
        Map<String, TenantRecord> tenants = new TreeMap<>(Map.of(
                Tenants.DEFAULT,
                TenantRecord.getDefaultInstance(),
                "other",
                TenantRecord.newBuilder().setId("other").build(),
                "acme",
                limits.setId("acme").build()));
        TestCluster.NODE_IDS.forEach(id -> cluster.getNode(id).setTenants(tenants));
        cluster.runFor(SECOND / 2);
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

    private RequestFlow createCalls(String application, int rate) {
        return new RequestFlow(cluster, application, "", rate, cluster::createOriginate);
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

package io.callswitch.shard;

import static io.callswitch.shard.RequestFlow.runFlows;
import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.testkit.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of admission. Its constants are judged by the workload {@code overload}. */
class AdmissionTest {
    /** A simulated node is idle, which triples this target. */
    static final long TARGET_DELAY_MICROS = 3500;

    private final TestCluster cluster = RequestFlow.createWarmCluster(TARGET_DELAY_MICROS);

    private final List<RequestFlow> flows = new ArrayList<>();
    private long backlogMicros;

    @AfterEach
    void verifyThatOnlyAdmissionFailedRequests() {
        assertThat(flows).allSatisfy(flow -> assertThat(flow.errors).isEmpty());
    }

    @Test
    void admitsStepOfTenTimesTheRateWhileCommitsArePrompt() {
        runFlows(2, createCalls("router", 200));

        RequestFlow step = createCalls("router", 2000);
        runFlows(1, step);

        assertThat(step.refusals).isEmpty();
        assertThat(step.results).hasSizeGreaterThan(1900);
        assertThat(step.latencyMicros.getMax()).isLessThan(100_000);
    }

    @Test
    void keepsFixedLimitAndSharesItBetweenApplications() {
        TestCluster.SWITCH_IDS.forEach(
                id -> cluster.getNode(id).setSetting(ClusterSetting.MAX_NEW_CALLS_PER_SECOND, 500));
        runFlows(2, createCalls("dialer", 1500));

        RequestFlow dialer = createCalls("dialer", 1500);
        RequestFlow crm = createCalls("crm", 100);
        runFlows(4, dialer, crm);

        assertThat(crm.refusals).isEmpty();
        assertThat(dialer.latencyMicros.getCount() + crm.latencyMicros.getCount())
                .isBetween(1800L, 2100L);
        assertThat(dialer.latencyMicros.getMax()).isLessThan(100_000);
        assertThat(dialer.refusals).isNotEmpty().allSatisfy(refusal -> {
            assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(refusal.retryAfterMillis()).isEqualTo(1000);
        });
    }

    @Test
    void refusesOnlyTheSurgeWhileCommitsAreLateAndStopsWithIt() {
        String callId = cluster.createCallIn(0).getCallId();
        runFlows(3, createCalls("router", 200));
        delayLinks(30_000);
        RequestFlow baseline = createCalls("router", 200);
        runFlows(2, baseline);

        RequestFlow surge = createCalls("router", 2000);
        RequestFlow live = createUpdates("router", callId, 100);
        runFlows(2, surge, live);
        RequestFlow afterSurge = createCalls("router", 100);
        runFlows(1, afterSurge);

        assertThat(baseline.refusals).isEmpty();
        assertThat(surge.refusals).hasSizeGreaterThan(2500);
        assertThat(live.refusals).isEmpty();
        assertThat(afterSurge.refusals).hasSizeLessThan(5);
    }

    @Test
    void admitsHigherRateAgainOnceCommitsArePrompt() {
        runFlows(2, createCalls("router", 200));
        delayLinks(30_000);
        runFlows(2, createCalls("router", 1000));
        cluster.network.setConditions(LinkConditions.createDefault());
        runFlows(1, createCalls("router", 1000));

        RequestFlow later = createCalls("router", 1000);
        runFlows(1, later);

        assertThat(later.refusals).isEmpty();
    }

    @Test
    void runsFloodOfPipelinedCommandsInOrderAndSlowsOnlyItsSender() {
        String floodedId = cluster.createCallIn(0).getCallId();
        String otherId = cluster.createCallIn(0).getCallId();
        runFlows(2, createUpdates("crm", otherId, 100));
        delayLinks(60_000);
        runFlows(0.5, createUpdates("crm", otherId, 100));

        List<Response<CommandResult>> flood = new ArrayList<>();
        RequestFlow crm = createUpdates("crm", otherId, 100);
        while (flood.size() < 3000) {
            for (int count = 0; count < 30; count++) {
                flood.add(cluster.sendCommandAs("flood", floodedId, cluster.createUpdate()));
            }
            runFlows(0.01, crm);
        }
        Response<CommandResult> hangup =
                cluster.sendCommandAs("flood", floodedId, cluster.createCommand(Command.Type.HANGUP));
        runFlows(1, crm);

        assertThat(flood.getLast().isDone()).isFalse();
        assertThat(countQueuedRequests("flood")).isPositive();
        assertThat(countQueuedRequests("crm")).isZero();
        assertThat(crm.refusals).isEmpty();
        assertThat(crm.latencyMicros.getMax()).isLessThan(4 * 60_000 + 50_000);
        cluster.network.setConditions(LinkConditions.createDefault());
        assertThat(flood.stream()
                        .map(response -> response.awaitValue().getSequence())
                        .toList())
                .isSorted();
        hangup.awaitValue();
    }

    @Test
    void keepsOrderOfWaitingCommandsWhenOwnerStopsServingBriefly() {
        String floodedId = cluster.createCallIn(0).getCallId();
        runFlows(2, createUpdates("flood", floodedId, 100));
        delayLinks(60_000);
        runFlows(0.5, createUpdates("flood", floodedId, 100));
        List<Response<CommandResult>> flood = Stream.generate(
                        () -> cluster.sendCommandAs("flood", floodedId, cluster.createUpdate()))
                .limit(1500)
                .toList();
        cluster.runFor(SECOND / 4);

        String ownerId = cluster.getOwnerId(0);
        cluster.getNode(ownerId).setDraining(true);
        cluster.runFor(30_000);
        cluster.getNode(ownerId).setDraining(false);

        assertThat(flood.getLast().isDone()).isFalse();
        cluster.network.setConditions(LinkConditions.createDefault());
        assertThat(flood.stream()
                        .map(response -> response.awaitValue().getSequence())
                        .toList())
                .isSorted();
    }

    @Test
    void refusesNewCallsOfOnlyTheApplicationWhoseCommandsKeepWaiting() {
        List<RequestFlow> floods = IntStream.range(0, TestCluster.SHARD_COUNT)
                .mapToObj(shard ->
                        createUpdates("flood", cluster.createCallIn(shard).getCallId(), 1500))
                .toList();
        // A loop's baseline starts with its first command.
        floods.forEach(RequestFlow::sendRequests);
        runFlows(5, createCalls("flood", 50), createCalls("crm", 200));
        delayLinks(60_000);
        runFlows(1, createCalls("crm", 200));
        runFlows(4, floods.toArray(RequestFlow[]::new));

        RequestFlow ownCalls = createCalls("flood", 50);
        RequestFlow otherCalls = createCalls("crm", 50);
        runFlows(
                1,
                Stream.concat(floods.stream(), Stream.of(ownCalls, otherCalls)).toArray(RequestFlow[]::new));

        assertThat(ownCalls.results).isEmpty();
        assertThat(ownCalls.refusals).hasSizeGreaterThan(40);
        assertThat(otherCalls.refusals).isEmpty();
    }

    @Test
    void givesEveryCallerItsTurnAmongRetries() {
        TestCluster.SWITCH_IDS.forEach(
                id -> cluster.getNode(id).setSetting(ClusterSetting.MAX_NEW_CALLS_PER_SECOND, 200));
        runFlows(1, createCalls("router", 200));
        RequestFlow early = createCalls("router", 600).enableRetries();
        runFlows(1, early);

        runFlows(10, createCalls("router", 600).enableRetries());

        assertThat(early.refusals).hasSizeGreaterThan(300);
        assertThat(early.results).hasSize(600);
    }

    @Test
    void answersRetryOfExistingCallDuringOverload() {
        Command.Builder creation = cluster.createOriginate();
        CommandResult call = cluster.createCall(GATEWAY, creation).awaitValue();
        TestCluster.SWITCH_IDS.forEach(
                id -> cluster.getNode(id).setSetting(ClusterSetting.MAX_NEW_CALLS_PER_SECOND, 1));
        runFlows(1, createCalls(TestCluster.APPLICATION, 1000));

        assertThat(cluster.createCall(GATEWAY, creation).awaitValue().getCallId())
                .isEqualTo(call.getCallId());
    }

    /** The links' delay is that of a queue, which the cluster serves at {@code capacity}. The baseline is 1,000 calls a second. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 700})
    void deliversTheCapacityOfSaturatedNodesWithBoundedDelay(int capacity) {
        var saturated = RequestFlow.createWarmCluster(15_000);
        List<String> liveCallIds = IntStream.range(0, TestCluster.SHARD_COUNT)
                .mapToObj(shard -> saturated.createCallIn(shard).getCallId())
                .toList();
        runFlows(4, new RequestFlow(saturated, "router", "", 1000, saturated::createOriginate));
        TestCluster.SWITCH_IDS.forEach(id -> saturated.getMachine(id).setSaturated(true));
        runAgainstCapacity(saturated, liveCallIds, capacity, 3);

        RequestFlow surge = runAgainstCapacity(saturated, liveCallIds, capacity, 3);

        assertThat(surge.results.size()).isBetween(3 * capacity * 8 / 10, 3 * capacity * 11 / 10);
        assertThat(surge.latencyMicros.getMax()).isLessThan(200_000);
    }

    @Test
    void keepsTheUsualCommandsOfOneApplicationDuringFloodsOfSeveral() {
        String floodedId = cluster.createCallIn(0).getCallId();
        String otherId = cluster.createCallIn(0).getCallId();
        runFlows(15, createUpdates("crm", otherId, 300));
        delayLinks(60_000);

        RequestFlow crm = createUpdates("crm", otherId, 300);
        RequestFlow flood = createUpdates("flood-1", floodedId, 1000);
        runFlows(3, crm, flood, createUpdates("flood-2", floodedId, 1000), createUpdates("flood-3", floodedId, 1000));

        assertThat(flood.results).hasSizeBetween(100, 1500);
        assertThat(crm.refusals).isEmpty();
        assertThat(crm.latencyMicros.getMax()).isLessThan(4 * 60_000 + 50_000);
    }

    @Test
    void delaysFloodOfSignalsAndRefusesNone() {
        CommandResult call = cluster.createCallIn(0);
        String otherId = cluster.createCallIn(0).getCallId();
        runFlows(2, createUpdates("crm", otherId, 100));
        delayLinks(60_000);
        runFlows(1, createUpdates("crm", otherId, 100));

        List<Response<SignalAck>> signals = new ArrayList<>();
        while (signals.size() < 1500) {
            signals.add(new Response<>(cluster.simulation));
            Signal signal = TestCluster.createSignal(call, signals.size(), Signal.Type.RINGING);
            cluster.getNode(GATEWAY).requests.sendSignal("phones", signal, signals.getLast());
        }
        RequestFlow crm = createUpdates("crm", otherId, 100);
        runFlows(1, crm);

        assertThat(signals.getLast().isDone()).isFalse();
        assertThat(crm.latencyMicros.getMax()).isLessThan(4 * 60_000 + 50_000);
        cluster.network.setConditions(LinkConditions.createDefault());
        signals.forEach(Response::awaitValue);
    }

    @Test
    void refusesNoLightSenderWhoseCommandsWaitedThroughPause() {
        String floodedId = cluster.createCallIn(0).getCallId();
        String otherId = cluster.createCallIn(0).getCallId();
        runFlows(1, createUpdates("crm", otherId, 100));
        delayLinks(60_000);
        runFlows(1, createUpdates("crm", otherId, 100));
        RequestFlow crm = createUpdates("crm", otherId, 1000);
        createUpdates("flood", floodedId, 200_000).sendRequests();
        crm.sendRequests();
        cluster.runFor(62_000);

        // A pause of all nodes deposes no owner.
        TestCluster.NODE_IDS.forEach(id -> cluster.getMachine(id).pause());
        cluster.runFor(450_000);
        TestCluster.NODE_IDS.forEach(id -> cluster.getMachine(id).resume());
        cluster.runFor(SECOND);

        assertThat(countQueuedRequests("flood")).isPositive();
        assertThat(cluster.getCounter("call_requests_shed")).isZero();
        assertThat(crm.latencyMicros.getCount()).isEqualTo(10);
    }

    @Test
    void runsBurstInOrderAcrossPauseOfUncongestedOwner() {
        var healthy = new TestCluster();
        String callId = healthy.createCallIn(0).getCallId();
        List<Response<CommandResult>> responses = Stream.generate(
                        () -> healthy.sendCommand(callId, healthy.createUpdate()))
                .limit(1200)
                .toList();
        healthy.runFor(2000);

        TestCluster.NODE_IDS.forEach(id -> healthy.getMachine(id).pause());
        healthy.runFor(450_000);
        TestCluster.NODE_IDS.forEach(id -> healthy.getMachine(id).resume());

        assertThat(responses.stream()
                        .map(response -> response.awaitValue().getSequence())
                        .toList())
                .isSorted();
    }

    @Test
    void refusesOnlySurgeOfCallsWhileGatewaysAreLate() {
        // The test's gateway is the only one, and leads the feed.
        long[] lagMicros = {0};
        String callId = cluster.createCallIn(0).getCallId();
        cluster.getNode(GATEWAY)
                .requests
                .getLoad()
                .getDownstream()
                .startReports(new LatencyHistogram(), () -> lagMicros[0]);
        runFlows(3, createCalls("router", 200));
        lagMicros[0] = SECOND;
        RequestFlow baseline = createCalls("router", 200);
        runFlows(2, baseline);
        RequestFlow surge = createCalls("router", 2000);
        RequestFlow live = createUpdates("router", callId, 3000);
        runFlows(2, surge, live);

        assertThat(live.refusals).isEmpty();
        assertThat(baseline.refusals).isEmpty();
        assertThat(surge.refusals).hasSizeGreaterThan(2500);
    }

    @Test
    void pacesTheJoinsOfLargeConferenceAndNoOtherCall() {
        String otherId = cluster.createCallIn(0).getCallId();
        String conferenceId = cluster.sendCommand(
                        cluster.createCallIn(0).getCallId(),
                        cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(0)))
                .awaitValue()
                .getConferenceId();
        List<CommandResult> parties =
                Stream.generate(() -> cluster.createCallIn(1)).limit(200).toList();

        List<Response<CommandResult>> joins = parties.stream()
                .map(party -> cluster.sendCommand(conferenceId, cluster.createJoin(Command.Type.CONFERENCE, party)))
                .toList();
        Response<CommandResult> laterUpdate = cluster.sendCommand(conferenceId, cluster.createUpdate());
        cluster.sendCommand(otherId, cluster.createUpdate()).awaitValue();
        cluster.runFor(100_000);

        assertThat(joins.stream().filter(Response::isDone)).hasSizeBetween(20, 150);
        assertThat(laterUpdate.isDone()).isFalse();
        joins.forEach(Response::awaitValue);
        laterUpdate.awaitValue();
    }

    private RequestFlow runAgainstCapacity(TestCluster target, List<String> liveCallIds, int capacity, int seconds) {
        var surge = new RequestFlow(target, "router", "", 5000, target::createOriginate);
        // Live calls keep the delay's samples coming while no new call is admitted.
        RequestFlow[] traffic = Stream.concat(
                        Stream.of(surge),
                        liveCallIds.stream().map(id -> new RequestFlow(target, "crm", id, 50, target::createUpdate)))
                .toArray(RequestFlow[]::new);
        for (long step = 0; step < seconds * SECOND / RequestFlow.STEP_MICROS; step++) {
            long entryCount = target.getCounter("shard_entries");
            runFlows(0.01, traffic);
            long workMicros =
                    (target.getCounter("shard_entries") - entryCount) * SECOND / (capacity + 50L * liveCallIds.size());
            backlogMicros = Math.max(0, backlogMicros + workMicros - RequestFlow.STEP_MICROS);
            long delayMicros = 100 + backlogMicros / 2;
            target.network.setConditions(LinkConditions.createDefault().withDelay(delayMicros, delayMicros));
        }
        return surge;
    }

    private long countQueuedRequests(String application) {
        return cluster.getNode(GATEWAY).requests.getQueuedCount(application).getAsLong();
    }

    private void delayLinks(long delayMicros) {
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(delayMicros, delayMicros));
    }

    private RequestFlow createCalls(String application, int rate) {
        flows.add(new RequestFlow(cluster, application, "", rate, cluster::createOriginate));
        return flows.getLast();
    }

    private RequestFlow createUpdates(String application, String callId, int rate) {
        flows.add(new RequestFlow(cluster, application, callId, rate, cluster::createUpdate));
        return flows.getLast();
    }
}

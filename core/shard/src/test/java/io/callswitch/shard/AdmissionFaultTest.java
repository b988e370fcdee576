package io.callswitch.shard;

import static io.callswitch.shard.RequestFlow.runFlows;
import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.testkit.DelayRange;
import io.callswitch.testkit.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delay that the load has not caused must refuse no call. */
class AdmissionFaultTest {
    private final TestCluster cluster = RequestFlow.createWarmCluster(AdmissionTest.TARGET_DELAY_MICROS);

    @Test
    void refusesNoCallWhileShardsAreOffline() {
        runFlows(3, createCalls(500));
        cluster.getMachine("switch-0").crash();
        cluster.getMachine("switch-1").crash();

        RequestFlow duringOutage = createCalls(500);
        runFlows(4, duringOutage);
        RequestFlow step = createCalls(2000);
        runFlows(2, step);

        assertThat(cluster.getCounter("call_requests_offline")).isGreaterThan(500);
        assertThat(duringOutage.refusals).isEmpty();
        assertThat(step.refusals).isEmpty();
        assertThat(step.results).hasSizeGreaterThan(2200);
    }

    @Test
    void refusesNoCallWhileCommandsWaitForTheirTrunk() {
        List<CommandResult> calls = createCallsOfSilentTrunk(200);
        runFlows(2, createCalls(200));

        List<Response<CommandResult>> hangups = calls.stream()
                .map(call -> cluster.sendCommand(call.getCallId(), cluster.createCommand(Command.Type.HANGUP)))
                .toList();
        RequestFlow step = createCalls(2000);
        runFlows(3, step);

        assertThat(cluster.getCounter("shard_release_waits")).isGreaterThanOrEqualTo(hangups.size());
        assertThat(step.refusals).isEmpty();
        assertThat(step.latencyMicros.getMax()).isLessThan(100_000);
    }

    @Test
    void refusesNoCallWhileCommandsWaitForLock() {
        CommandResult addressed = cluster.createCallIn(0);
        CommandResult locked = cluster.createCallIn(2);
        runFlows(2, createCalls(200));
        // The lock is committed, and its vote is lost.
        cluster.network.blockLink("switch-2", "switch-0");
        cluster.sendCommand(addressed.getCallId(), cluster.createJoin(Command.Type.CONFERENCE, locked));

        RequestFlow step = createCalls(2000);
        runFlows(2, step, new RequestFlow(cluster, "router", locked.getCallId(), 300, cluster::createUpdate));

        assertThat(cluster.getCounter("shard_lock_waits")).isGreaterThan(100);
        assertThat(step.refusals).isEmpty();
    }

    @Test
    void refusesNoCallThatHasWaitedForNewOwner() {
        runFlows(10, createCalls(1000));
        cluster.network.isolate("switch-0");
        // The new owner's first commits are slow.
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).setWorkerDelay(new DelayRange(30_000, 40_000)));

        RequestFlow calls = createCalls(1000);
        runFlows(4, calls);

        assertThat(cluster.getOwnerId(0)).isNotEqualTo("switch-0");
        assertThat(calls.refusals).isEmpty();
        assertThat(calls.results).hasSizeGreaterThan(3800);
    }

    @Test
    void refusesNoCallWhileOneNodeIsDegraded() {
        runFlows(5, createCalls(1000));
        LinkConditions slow = LinkConditions.createDefault().withDelay(80_000, 80_000);
        TestCluster.SWITCH_IDS.stream().skip(1).forEach(id -> cluster.network.setConditions("switch-0", id, slow));

        RequestFlow calls = createCalls(1000);
        runFlows(5, calls);

        assertThat(calls.latencyMicros.getMax()).isGreaterThan(80_000);
        assertThat(calls.refusals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3600 * SECOND, -SECOND / 10, SECOND / 10, 3600 * SECOND})
    void admitsStepAfterClockStep(long stepMicros) {
        runFlows(2, createCalls(200));
        RequestFlow duringStep = createCalls(200);
        duringStep.sendRequests();
        TestCluster.NODE_IDS.forEach(id -> cluster.getMachine(id).jumpWallClock(stepMicros));
        // The cluster's time follows within 9 s.
        runFlows(10, duringStep);

        RequestFlow step = createCalls(2000);
        runFlows(1, step);

        assertThat(duringStep.refusals).isEmpty();
        assertThat(step.refusals).isEmpty();
        assertThat(step.results).hasSizeGreaterThan(1900);
    }

    @Test
    void refusesNoRetryAfterRestartOfAllNodes() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).crash());
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).setWorkerDelay(new DelayRange(1000, 60_000)));
        cluster.healFaults();
        cluster.awaitOwners();

        List<Response<CommandResult>> backlog = IntStream.range(0, 20 * TestCluster.SHARD_COUNT)
                .mapToObj(_ -> cluster.createCall(GATEWAY, cluster.createOriginate()))
                .toList();

        backlog.forEach(Response::awaitValue);
    }

    @Test
    void reportsWaitForTrunkOnlyToEntryNodesOfFormat3() {
        assertThat(measureReportedWaitMicros(cluster)).isZero();
        assertThat(measureReportedWaitMicros(new TestCluster())).isBetween(SECOND / 2, 5 * SECOND);
    }

    private static long measureReportedWaitMicros(TestCluster target) {
        String callId = createCallsOfSilentTrunk(target, 1).getFirst().getCallId();
        Command hangup = target.createCommand(Command.Type.HANGUP).build();
        var replies = new ArrayList<Reply>();
        target.getNode(GATEWAY)
                .requests
                .getRouter()
                .submitRequest(1, ShardRequest.ofCommand(TestCluster.APPLICATION, callId, hangup), replies::add);
        target.runFor(5 * SECOND);
        return ((Reply.Succeeded) replies.getFirst()).result().getWaitMicros();
    }

    private List<CommandResult> createCallsOfSilentTrunk(int count) {
        return createCallsOfSilentTrunk(cluster, count);
    }

    private static List<CommandResult> createCallsOfSilentTrunk(TestCluster target, int count) {
        TestTrunk trunk = target.simulation.addMachine(TestTrunk.PEER_ID).start(TestTrunk::new);
        target.runFor(2 * SECOND);
        List<CommandResult> calls = Stream.generate(() -> target.createCall(
                                GATEWAY, target.createOriginate().setTrunk(Trunks.SIMULATOR))
                        .awaitValue())
                .limit(count)
                .toList();
        calls.forEach(call -> trunk.sendSignal("switch-0", TestCluster.createSignal(call, 1, Signal.Type.ANSWER)));
        target.runFor(SECOND);
        return calls;
    }

    private RequestFlow createCalls(int rate) {
        return new RequestFlow(cluster, "router", "", rate, cluster::createOriginate);
    }
}

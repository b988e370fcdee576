package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.testkit.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules of admission. Its constants are judged by the workload {@code overload}, since simulated threads are never busy. */
class AdmissionTest {
    private static final long STEP_MICROS = 10_000;
    /** A simulated node stays cold and idle, which raises this target to about 10 ms. */
    private static final long TARGET_DELAY_MICROS = 60;

    private final TestCluster cluster = new TestCluster(
            1,
            ShardSettings.createDefault().withOverload(new ShardSettings.Overload(TARGET_DELAY_MICROS)),
            ReplicationSettings.createDefault());

    @Test
    void admitsStepOfTenTimesTheRateWhileCommitsArePrompt() {
        runFlows(2, createCalls("router", 200));

        Flow step = createCalls("router", 2000);
        runFlows(1, step);

        assertThat(step.refusals).isEmpty();
        assertThat(step.latencyMicros.getMax()).isLessThan(100_000);
    }

    @Test
    void keepsFixedLimitAndSharesItBetweenApplications() {
        TestCluster.SWITCH_IDS.forEach(
                id -> cluster.getNode(id).setSetting(ClusterSetting.MAX_NEW_CALLS_PER_SECOND, 500));
        runFlows(2, createCalls("dialer", 1500));

        Flow dialer = createCalls("dialer", 1500);
        Flow crm = createCalls("crm", 100);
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
        Flow baseline = createCalls("router", 200);
        runFlows(2, baseline);

        Flow surge = createCalls("router", 2000);
        Flow live = createUpdates("router", callId, 100);
        runFlows(2, surge, live);
        Flow afterSurge = createCalls("router", 100);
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

        Flow later = createCalls("router", 1000);
        runFlows(1, later);

        assertThat(later.refusals).isEmpty();
    }

    @Test
    void refusesOnlyTheFloodOfCommandsAndNoHangup() {
        String floodedId = cluster.createCallIn(0).getCallId();
        String otherId = cluster.createCallIn(0).getCallId();
        runFlows(2, createUpdates("crm", otherId, 100));
        delayLinks(60_000);
        runFlows(1, createUpdates("flood", floodedId, 3000));

        Flow flood = createUpdates("flood", floodedId, 3000);
        Flow crm = createUpdates("crm", otherId, 100);
        var hangups = new Flow(
                "flood",
                floodedId,
                100,
                () -> cluster.createCommand(Command.Type.HANGUP).setLegId("absent"));
        runFlows(2, flood, crm, hangups);

        assertThat(flood.refusals).hasSizeGreaterThan(3000);
        assertThat(hangups.refusals).isEmpty();
        assertThat(crm.refusals).isEmpty();
        assertThat(crm.latencyMicros.getMax()).isLessThan(4 * 60_000 + 50_000);
    }

    @Test
    void keepsTheUsualCommandsOfOneApplicationDuringFloodsOfSeveral() {
        String floodedId = cluster.createCallIn(0).getCallId();
        String otherId = cluster.createCallIn(0).getCallId();
        runFlows(15, createUpdates("crm", otherId, 300));
        delayLinks(60_000);

        Flow crm = createUpdates("crm", otherId, 300);
        Flow flood = createUpdates("flood-1", floodedId, 1000);
        runFlows(3, crm, flood, createUpdates("flood-2", floodedId, 1000), createUpdates("flood-3", floodedId, 1000));

        assertThat(flood.refusals).hasSizeGreaterThan(1500);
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
        Flow crm = createUpdates("crm", otherId, 100);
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
        Flow crm = createUpdates("crm", otherId, 1000);
        createUpdates("flood", floodedId, 200_000).sendRequests();
        crm.sendRequests();
        cluster.runFor(62_000);

        // A pause of all nodes deposes no owner.
        TestCluster.NODE_IDS.forEach(id -> cluster.getMachine(id).pause());
        cluster.runFor(450_000);
        TestCluster.NODE_IDS.forEach(id -> cluster.getMachine(id).resume());
        cluster.runFor(SECOND);

        assertThat(cluster.getCounter("call_requests_shed")).isPositive();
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
        Flow baseline = createCalls("router", 200);
        runFlows(2, baseline);
        Flow surge = createCalls("router", 2000);
        Flow live = createUpdates("router", callId, 3000);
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

    private void delayLinks(long delayMicros) {
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(delayMicros, delayMicros));
    }

    private Flow createCalls(String application, int rate) {
        return new Flow(application, "", rate, cluster::createOriginate);
    }

    private Flow createUpdates(String application, String callId, int rate) {
        return new Flow(application, callId, rate, cluster::createUpdate);
    }

    /** Runs {@code flows} for {@code seconds}. The last requests' results may come later. */
    private void runFlows(int seconds, Flow... flows) {
        for (long step = 0; step < seconds * SECOND / STEP_MICROS; step++) {
            Stream.of(flows).forEach(Flow::sendRequests);
            cluster.runFor(STEP_MICROS);
        }
    }

    /** One application's commands to {@code targetId}, or its new calls if that is empty. */
    private final class Flow {
        final List<Problem> refusals = new ArrayList<>();
        /** Of the requests that succeeded. */
        final LongSummaryStatistics latencyMicros = new LongSummaryStatistics();

        private final String application;
        private final String targetId;
        private final int rate;
        private final Supplier<Command.Builder> createCommand;

        Flow(String application, String targetId, int rate, Supplier<Command.Builder> createCommand) {
            this.application = application;
            this.targetId = targetId;
            this.rate = rate;
            this.createCommand = createCommand;
        }

        void sendRequests() {
            long startMicros = cluster.simulation.getNowMicros();
            Consumer<Result<CommandResult>> callback = result -> {
                if (!(result instanceof Result.Failure<CommandResult>(Problem problem))) {
                    latencyMicros.accept(cluster.simulation.getNowMicros() - startMicros);
                } else if (Response.isRetryable(result)) {
                    refusals.add(problem);
                }
            };
            CallRequests requests = cluster.getNode(GATEWAY).requests;
            for (long index = 0; index < rate * STEP_MICROS / SECOND; index++) {
                if (targetId.isEmpty()) {
                    requests.createCall(application, createCommand.get().build(), callback);
                } else {
                    requests.sendCommand(
                            application, targetId, createCommand.get().build(), callback);
                }
            }
        }
    }
}

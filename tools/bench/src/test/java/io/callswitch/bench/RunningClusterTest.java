package io.callswitch.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.HtmlReport;
import io.callswitch.bench.report.ResultMerger;
import io.callswitch.bench.report.TextReport;
import io.callswitch.bench.traffic.Partition;
import io.callswitch.checker.CheckerSettings;
import io.callswitch.checker.HistoryFile;
import io.callswitch.checker.Verdict;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.ClientBuilder;
import io.callswitch.client.CommandTransport;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Call;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.EventType;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Json;
import io.callswitch.client.model.Signal;
import io.callswitch.client.model.Subscription;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.launcher.TlsPlan;
import io.callswitch.testkit.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.node.ObjectNode;

/** The SDK and the load generator against real processes, with TLS. */
class RunningClusterTest {
    @TempDir
    static Path directory;

    private static PortRange ports;
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        ports = PortRange.reservePorts();
        ClusterPlan plan = ClusterPlan.createLocal(2, 1, ports.getBasePort())
                .withShardCount(8)
                .withTls(new TlsPlan.Generated());
        cluster = LocalCluster.start(
                plan, directory.resolve("cluster"), new LocalCluster.Options(false, Set.of(), List.of()));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        ports.close();
    }

    @ParameterizedTest
    @CsvSource({"HTTP,SSE", "WEBSOCKET,WEBSOCKET"})
    void controlsAndFollowsABridgedCall(CommandTransport commandTransport, StreamTransport streamTransport) {
        String name = "queue-" + commandTransport;
        Filter filter = Filter.ALL.withQueues(name);
        List<Event> events = new CopyOnWriteArrayList<>();
        try (var client =
                configureTrustingClient().commandTransport(commandTransport).build()) {
            client.getSubscriptions()
                    .createSubscription(name, filter, Subscription.Start.LATEST)
                    .join();
            var consumer = client.consumeSubscription(name)
                    .transport(streamTransport)
                    .parallelism(4)
                    .start(events::add);
            CommandResult caller = client.createCall(
                            Command.incoming("100").withTrunk("manual").withQueue(name))
                    .join();
            CommandResult agent = client.createCall(Command.originate("200").withTrunk("manual"))
                    .join();
            client.sendSignal(agent.getCallId(), Signal.answer(agent.getLegId(), 1))
                    .join();
            String callId = client.sendCommand(caller.getCallId(), Command.bridge(agent.getCallId()))
                    .join()
                    .getCallId();
            await().atMost(Duration.ofMinutes(1)).until(() -> events.size() == 2);

            assertThat(client.getSnapshot(filter).join().calls())
                    .extracting(Call::getCallId)
                    .containsExactly(callId);
            assertThat(client.getCall(callId).join().getLegs())
                    .extracting(Call.Leg::state)
                    .containsExactly("created", "answered");
            assertThat(events.get(1).getSources())
                    .extracting(Event.RelatedCall::lastSequence)
                    .containsExactly(1L, 2L);

            client.sendSignal(callId, Signal.hangup(agent.getLegId(), 2).withCause(31))
                    .join();
            await().atMost(Duration.ofMinutes(1)).until(() -> events.getLast().getType() == EventType.CALL_ENDED);
            consumer.close();

            assertThat(events.get(2).getBill())
                    .extracting(Event.Bill::cause, Event.Bill::hungUpBy)
                    .containsExactly(31, "phone");
            assertThat(client.getJournal(callId, 0).join())
                    .extracting(Event::getJson)
                    .isEqualTo(events.stream().skip(1).map(Event::getJson).toList());
            assertThat(client.getSubscriptions().getSubscription(name).join().getAckedOffset())
                    .isGreaterThanOrEqualTo(events.getLast().getOffset());
            assertThat(client.getSubscriptions()
                            .seekSubscription(name, events.getFirst().getOffset())
                            .join()
                            .getAckedOffset())
                    .isEqualTo(events.getFirst().getOffset());
            client.getSubscriptions().deleteSubscription(name).join();
        }
    }

    @ParameterizedTest
    @EnumSource
    void sharesPartitionsAndHandlesEachEventOnceInCausalOrder(StreamTransport transport) {
        try (var client = configureTrustingClient().build()) {
            new SharedSubscriptionScenario(client, transport).run();
        }
    }

    @Test
    void refusesUntrustedCertificate() {
        try (var client = configureClient().build()) {
            assertThatThrownBy(client.getAdministration().getCluster()::join).hasMessageContaining("is not trusted");
            assertThatThrownBy(client.consumeEvents(Filter.ALL).start(_ -> {}).getCompletion()::join)
                    .hasMessageContaining("is not trusted");
        }
    }

    @Test
    void runsEveryCommandAndRecordsAHistoryWithTheSameVerdict() throws IOException {
        Path historyFile = directory.resolve("history");
        BenchResult result = runWorkload("""
                extends: every-command
                fill_seconds: 1
                warm_up_seconds: 1
                consumers: {unfiltered: {count: 2}, by_queue: {count: 6}, by_agent: {count: 6}, by_type: {count: 6}}
                faults: [{type: pause_consumers, target: by_type, seconds: 1}]
                """, historyFile);

        assertThat(result.errors()).isEmpty();
        assertThat(result.violationExamples()).isEmpty();
        assertThat(result.passed()).isTrue();
        assertThat(result.consumerCount()).isEqualTo(20);
        assertThat(Json.MAPPER.readTree(result.toJson()).at("/latency_ms/p999").asDouble())
                .isPositive();
        assertThat(HtmlReport.formatResult(result))
                .contains("<polyline", "pause_consumers by_type", "&lt;custom>")
                .doesNotContain("<custom>");
        try (var history = Files.newInputStream(historyFile);
                var client = configureTrustingClient().build()) {
            Verdict verdict = HistoryFile.check(history, CheckerSettings.createDefault());
            assertThat(verdict.examples()).isEmpty();
            assertThat(verdict.deliveryCount())
                    .isPositive()
                    .isEqualTo(result.checked().deliveries());
            assertThat(client.getSubscriptions().listSubscriptions().join()).isEmpty();
            assertThat(client.getSnapshot(Filter.ALL).join().calls()).isEmpty();
        }
    }

    @Test
    void checksLateGroupsAndParallelHandlers() throws IOException {
        BenchResult result = runWorkload("""
                extends: demo
                fill_seconds: 0.5
                warm_up_seconds: 0
                consumers:
                  leaving: {count: 2, filter: queue}
                  late: {count: 1, partitions: 2, lag_seconds: 2, handler: {min_ms: 1, max_ms: 3, parallelism: 16}}
                faults: [{type: stop_consumers, target: leaving}, {type: connect_consumers, target: late}]
                limits: [{figure: catch_up_rate, group: late, min: 1}, {figure: live_p99_ms, max: 0}]
                """, null);

        assertThat(result.passed()).as(TextReport.formatResult(result)).isTrue();
        assertThat(result.checked().unverified()).isZero();
        assertThat(result.getLimitResults()).allMatch(limit -> limit.value() > 0);
    }

    @Test
    void dividesTheCheckingOfCompaniesAmongPartitions() throws IOException {
        String file = writeWorkload("""
                extends: outsourcer
                queues: 8
                companies: 2
                fill_seconds: 1
                warm_up_seconds: 0
                consumers: {unfiltered: {count: 1}, applications: {count: 6000}}
                """);
        Instant startTime = Instant.now().plusSeconds(10);
        List<BenchResult> results = Stream.of(new Partition(1, 2), new Partition(2, 2))
                .map(partition ->
                        new BenchOptions(file, getTarget(), 0.001, 3.0, 1, 1, true, null, partition, startTime, 1))
                .gather(Gatherers.mapConcurrent(2, options -> Bench.runWorkload(options, new BenchListener() {})))
                .toList();
        BenchResult merged = ResultMerger.mergeResults(results);

        assertThat(merged.passed()).as(TextReport.formatResult(merged)).isTrue();
        assertThat(merged.checked().unverified()).isZero();
        assertThat(merged.consumerCount()).isEqualTo(1 + 6 + 70);
        assertThat(results.getLast().checked().events())
                .isBetween(1L, merged.checked().events() - 1);

        try (var client = configureTrustingClient().build()) {
            assertThat(client.getSubscriptions().listSubscriptions("*").join()).isEmpty();
            assertThat(client.getAdministration().listTokens().join().toString())
                    .doesNotContain("bench-");
        }

        ObjectNode altered = Json.MAPPER.valueToTree(results.getLast());
        altered.withObject("/partition/coverage/digests/2").put("hash", 1);
        assertThat(ResultMerger.mergeResults(
                        List.of(results.getFirst(), Json.MAPPER.treeToValue(altered, BenchResult.class))))
                .extracting(BenchResult::passed, BenchResult::violations)
                .containsExactly(false, 1L);
    }

    @Test
    void repeatsFaultsUntilThePhasesEnd() throws IOException {
        BenchResult result = runWorkload("""
                extends: demo
                fill_seconds: 0.1
                warm_up_seconds: 0
                consumers: {empty: {count: 0}}
                repeat_faults: true
                faults: [{type: pause_consumers, target: empty, seconds: 0.1}]
                """, null);

        assertThat(result.passed()).as(TextReport.formatResult(result)).isTrue();
        assertThat(result.faults()).hasSizeGreaterThan(1);
    }

    @Test
    void failsARunWhoseActionsAreRejected() throws IOException {
        BenchResult result = runWorkload("""
                fill_seconds: 0.1
                warm_up_seconds: 0
                consumers: {all: {count: 1, ephemeral: true}}
                phases: [{seconds: 1, flows_per_second: {invalid: 2000}}]
                flows: {invalid: {setup: [{command: originate}]}}
                """, null);

        assertThat(result.passed()).isFalse();
        assertThat(result.unfinishedActions()).isPositive();
        assertThat(result.latencyMs().p50()).isGreaterThanOrEqualTo(3_600_000);
        assertThat(result.errors()).singleElement().asString().contains("originate", "invalid_request");
    }

    @Test
    void dividesAWorkloadAmongConcurrentPartitions() throws IOException {
        String file = writeWorkload(
                "{extends: demo, fill_seconds: 1, warm_up_seconds: 0, faults: [], consumers: {partitioned: {count: 3, partitions: 4}}}");
        Instant startTime = Instant.now().plusSeconds(2);
        List<BenchResult> results = Stream.of(new Partition(1, 2), new Partition(2, 2))
                .map(partition ->
                        new BenchOptions(file, getTarget(), 0.2, 2.0, 1, 1, true, null, partition, startTime, 1))
                .gather(Gatherers.mapConcurrent(2, options -> Bench.runWorkload(options, new BenchListener() {})))
                .toList();

        assertThat(results).allSatisfy(result -> {
            assertThat(result.passed()).as(TextReport.formatResult(result)).isTrue();
            assertThat(result.consumerCount()).isEqualTo(12 + 6);
            assertThat(result.checked().phones()).isPositive();
        });
        List<BenchResult> reread = new ArrayList<>();
        for (BenchResult result : results) {
            reread.add(BenchResult.readFile(Files.writeString(directory.resolve("result.json"), result.toJson())));
        }
        BenchResult merged = ResultMerger.mergeResults(reread.reversed());
        assertThat(merged.passed()).isTrue();
        assertThat(merged.serverProfile()).isEqualTo(results.getFirst().serverProfile());
        assertThat(merged.serverProfile().stages()).hasSize(3).allMatch(stage -> stage.p50Ms() > 0);
        assertThat(merged.serverProfile().roles())
                .hasSize(3)
                .allSatisfy(role -> assertThat(
                                List.of(role.cpuMicros(), role.syncs(), role.socketWrites(), role.allocatedBytes()))
                        .allMatch(cost -> cost > 0));
        assertThat(merged.consumerCount()).isEqualTo(24 + 12);
        assertThat(merged.checked().unverifiedByCause()).isEmpty();
        assertThat(merged.commandLatencyMs().max())
                .isEqualTo(Math.max(
                        results.getFirst().commandLatencyMs().max(),
                        results.getLast().commandLatencyMs().max()));
        assertThatThrownBy(() -> ResultMerger.mergeResults(List.of(results.getFirst(), results.getFirst())))
                .hasMessageContaining("partitions 1 to 2 once each, but got [1, 1]");

        ObjectNode failed = Json.MAPPER.valueToTree(results.getLast());
        failed.put("passed", false).put("violations", 3).withArray("errors").add("timeout");
        assertThat(ResultMerger.mergeResults(
                        List.of(results.getFirst(), Json.MAPPER.treeToValue(failed, BenchResult.class))))
                .extracting(BenchResult::passed, BenchResult::violations, BenchResult::errors)
                .containsExactly(false, 3L, List.of("Partition 2: timeout"));
    }

    @Test
    void refusesProcessFaultsOnARunningCluster() {
        assertThatThrownBy(() -> runWorkload("extends: node-failure", null)).hasMessageContaining("--no-faults");
    }

    private static BenchResult runWorkload(String text, Path historyFile) throws IOException {

        return Bench.runWorkload(
                new BenchOptions(writeWorkload(text), getTarget(), 0.02, 3.0, 1, 2, true, historyFile),
                new BenchListener() {});
    }

    private static String writeWorkload(String text) throws IOException {
        return Files.writeString(directory.resolve("<custom>.yaml"), text).toString();
    }

    private static BenchOptions.Target getTarget() {
        return new BenchOptions.RunningCluster(directory.resolve("cluster/cluster.json"));
    }

    private static ClientBuilder configureTrustingClient() {
        return configureClient().sslContext(cluster.getClusterFile().createSslContext());
    }

    private static ClientBuilder configureClient() {
        ClusterFile file = cluster.getClusterFile();
        return CallswitchClient.builder()
                .token(file.token())
                .gatewayUrls(file.getNode("gateway-1").url());
    }
}

package bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import io.callswitch.comparison.broker.Servers;
import io.callswitch.comparison.broker.Tuning;
import io.callswitch.comparison.kafka.KafkaServers;
import io.callswitch.launcher.ChildProcess;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.JvmCommands;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.server.config.NodeRole;
import io.callswitch.testkit.PortRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaBridgeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final List<String> JVM_OPTIONS =
            List.of("-XX:TieredStopAtLevel=1", "-Dlogback.configurationFile=peers-logback.xml");
    private static final int MIN_KILL_COUNT = 3;

    private final List<String> expectedEvents = Collections.synchronizedList(new ArrayList<>());

    @TempDir
    static Path kafkaDirectory;

    private static PortRange kafkaPorts;
    private static Servers servers;
    private static Admin admin;

    @TempDir
    Path directory;

    private PortRange clusterPorts;
    private LocalCluster cluster;
    private CallswitchClient client;

    @BeforeAll
    static void startKafka() throws Exception {
        kafkaPorts = PortRange.reservePorts();
        servers = new Servers(kafkaDirectory, kafkaPorts.getBasePort());
        KafkaServers.startServers(
                new Tuning(
                        "test",
                        Map.of(
                                "jvm_options",
                                "-Xmx512m -XX:TieredStopAtLevel=1",
                                "server.default.replication.factor",
                                "3",
                                "server.transaction.state.log.num.partitions",
                                "1")),
                servers);
        admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers.getClientAddress(0)));
        servers.waitUntil(
                "register all brokers",
                () -> admin.describeCluster().nodes().get().size() == Servers.COUNT);
    }

    @AfterAll
    static void stopKafka() throws Exception {
        servers.close();
        admin.close();
        kafkaPorts.close();
    }

    @BeforeEach
    void startCluster() {
        clusterPorts = PortRange.reservePorts();
        cluster = LocalCluster.start(
                ClusterPlan.createLocal(1, 1, clusterPorts.getBasePort()).withShardCount(2),
                directory.resolve("cluster"),
                new LocalCluster.Options(false, Set.of(), JVM_OPTIONS.subList(0, 1)));
        client = CallswitchClient.builder()
                .gatewayUrls(cluster.getClusterFile().getUris(NodeRole.GATEWAY))
                .token(cluster.getClusterFile().token())
                .build();
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
        clusterPorts.close();
    }

    @Test
    void resumesFromACursorTopicWithSeveralPartitions() throws Exception {
        // With 8 partitions, the cursor's key does not hash to partition 0.
        admin.createTopics(List.of(new NewTopic("wide-cursor", 8, (short) 3)))
                .all()
                .get();
        String firstId = createCall();
        assertThat(copyThroughCall("wide", firstId)).hasSize(1);
        // A kill between a commit and its acknowledgment also leaves the subscription behind Kafka's cursor.
        client.getSubscriptions().seekSubscription("kafka-wide", 0).join();

        assertThat(copyThroughCall("wide", createCall())).hasSize(2);
    }

    @Test
    void copiesEveryRetainedEventIntoAnEmptyKafka() throws Exception {
        String firstId = createCall();
        client.getSubscriptions()
                .createSubscription("kafka-fresh", Filter.ALL, Subscription.Start.EARLIEST)
                .join();
        client.getSubscriptions()
                .seekSubscription("kafka-fresh", waitForCreation(firstId).getOffset())
                .join();

        assertThat(copyThroughCall("fresh", createCall())).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"first, first, is empty", "second, second-cursor, has no cursor"})
    void exitsIfOnlyOneOfItsTopicsWasDeleted(String topic, String deletedTopic, String message) throws Exception {
        var _ = copyThroughCall(topic, createCall());
        admin.deleteTopics(List.of(deletedTopic)).all().get();
        await().atMost(TIMEOUT).until(() -> !admin.listTopics().names().get().contains(deletedTopic));

        // Each broker learns of the deletion separately, so a start may fail for that reason first.
        await().atMost(TIMEOUT).pollInSameThread().untilAsserted(() -> {
            ChildProcess bridge = startBridge(topic);
            try {
                await().atMost(TIMEOUT).until(() -> !bridge.getHandle().isAlive());
            } finally {
                bridge.kill();
            }
            assertThat(directory.resolve("bridge.log")).content().contains(message);
        });
    }

    @Test
    void copiesAnEventAboveKafkasDefaultSizeLimit() {
        String address = "\u4f1a".repeat(256);
        Deque<String> callIds = new ArrayDeque<>();
        for (int index = 0; index < 250; index++) {
            var call = client.createCall(
                            Command.incoming(address).withFrom(address).withTrunk("manual"))
                    .join();
            if (index < 14) {
                client.sendCommand(
                                call.getCallId(),
                                Command.playText("\u0001".repeat(9000)).withLegId(call.getLegId()))
                        .join();
            }
            callIds.add(call.getCallId());
        }
        while (callIds.size() > 1) {
            callIds.add(client.sendCommand(callIds.remove(), Command.conference(callIds.remove()))
                    .join()
                    .getCallId());
        }

        assertThat(copyThroughCall("large", callIds.remove()).getLast().getBytes(UTF_8).length)
                .isGreaterThan(1 << 20);
    }

    @Test
    void copiesEachEventOnceThroughKillsInsideTransactions() throws Exception {
        try (var committed = new TopicReader("calls", "read_committed");
                var written = new TopicReader("calls", "read_uncommitted")) {
            client.consumeEvents(Filter.ALL)
                    .startAtEarliest()
                    .start(event -> expectedEvents.add(new String(event.getBytes(), UTF_8)));
            var callCount = new AtomicInteger();
            ChildProcess bridge = startBridge("calls");
            try {
                // An event is written twice only if a kill has aborted its first transaction.
                for (int killCount = 0;
                        killCount < MIN_KILL_COUNT || Set.copyOf(written.values).size() == written.values.size();
                        killCount++) {
                    assertThat(killCount).isLessThan(30);
                    int previousCount = written.readValues().size();
                    ChildProcess running = bridge;
                    await().atMost(TIMEOUT)
                            .pollInSameThread()
                            .pollInterval(Duration.ofMillis(1))
                            .until(() -> {
                                running.requireAlive();
                                client.createCall(Command.originate("100").withTrunk("manual"))
                                        .join();
                                callCount.incrementAndGet();
                                return written.readValues().size() > previousCount + 100;
                            });
                    bridge.kill();
                    bridge = startBridge("calls");
                }
                await().atMost(TIMEOUT)
                        .pollInSameThread()
                        .until(() -> expectedEvents.size() == callCount.get()
                                && committed.readValues().contains(expectedEvents.getLast()));
            } finally {
                bridge.kill();
            }
            assertThat(committed.values).isEqualTo(expectedEvents);
        }
    }

    private String createCall() {
        return client.createCall(Command.originate("100").withTrunk("manual"))
                .join()
                .getCallId();
    }

    private Event waitForCreation(String callId) {
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> client.getJournal(callId, 0).join().getFirst(), _ -> true);
    }

    /** Runs the bridge until it has committed the first event of {@code callId}, and returns the topic's records. */
    private List<String> copyThroughCall(String topic, String callId) {
        String prefix = "{\"offset\":" + waitForCreation(callId).getOffset() + ",";
        ChildProcess bridge = startBridge(topic);
        try (var committed = new TopicReader(topic, "read_committed")) {
            await().atMost(TIMEOUT).pollInSameThread().until(() -> {
                bridge.requireAlive();
                return committed.readValues().stream().anyMatch(value -> value.startsWith(prefix));
            });
            return committed.values;
        } finally {
            bridge.kill();
        }
    }

    private ChildProcess startBridge(String topic) {
        ClusterFile file = cluster.getClusterFile();
        List<String> command = new ArrayList<>(List.of(
                "env", "CALLSWITCH_URL=" + file.getNode("gateway-1").url(), "CALLSWITCH_TOKEN=" + file.token()));
        command.addAll(JvmCommands.createJavaCommand(
                JVM_OPTIONS,
                KafkaBridge.class.getName(),
                List.of(Servers.joinValues(servers::getClientAddress), topic)));
        return new ChildProcess("bridge", command, directory.resolve("bridge.log"));
    }

    private static final class TopicReader implements AutoCloseable {
        final List<String> values = new ArrayList<>();
        private final KafkaConsumer<String, String> consumer;

        TopicReader(String topic, String isolationLevel) {
            consumer = new KafkaConsumer<>(
                    Map.<String, Object>of(
                            "bootstrap.servers",
                            Servers.joinValues(servers::getClientAddress),
                            "isolation.level",
                            isolationLevel,
                            "allow.auto.create.topics",
                            false,
                            "auto.offset.reset",
                            "earliest"),
                    new StringDeserializer(),
                    new StringDeserializer());
            consumer.assign(List.of(new TopicPartition(topic, 0)));
        }

        List<String> readValues() {
            consumer.poll(Duration.ofMillis(1)).forEach(record -> values.add(record.value()));
            return values;
        }

        @Override
        public void close() {
            consumer.close();
        }
    }
}

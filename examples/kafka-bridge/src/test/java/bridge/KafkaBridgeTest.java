package bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Filter;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaBridgeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final List<String> JVM_OPTIONS =
            List.of("-XX:TieredStopAtLevel=1", "-Dlogback.configurationFile=peers-logback.xml");
    private static final TopicPartition PARTITION = new TopicPartition("calls", 0);
    private static final int MIN_KILL_COUNT = 3;

    private final List<String> expectedEvents = Collections.synchronizedList(new ArrayList<>());

    @TempDir
    Path directory;

    @Test
    void copiesEachEventOnceThroughKillsInsideTransactions() throws Exception {
        try (PortRange clusterPorts = PortRange.reservePorts();
                PortRange kafkaPorts = PortRange.reservePorts();
                var servers = new Servers(directory, kafkaPorts.getBasePort());
                LocalCluster cluster = LocalCluster.start(
                        ClusterPlan.createLocal(1, 1, clusterPorts.getBasePort())
                                .withShardCount(2),
                        directory.resolve("cluster"),
                        new LocalCluster.Options(false, Set.of(), JVM_OPTIONS.subList(0, 1)));
                CallswitchClient client = CallswitchClient.builder()
                        .gatewayUrls(cluster.getClusterFile().getUris(NodeRole.GATEWAY))
                        .token(cluster.getClusterFile().token())
                        .build();
                var committed = new TopicReader(servers, "read_committed");
                var written = new TopicReader(servers, "read_uncommitted")) {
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
            servers.waitUntil("register all brokers", () -> {
                try (Admin admin =
                        Admin.create(Map.<String, Object>of("bootstrap.servers", servers.getClientAddress(0)))) {
                    return admin.describeCluster().nodes().get().size() == Servers.COUNT;
                }
            });
            client.consumeEvents(Filter.ALL)
                    .startAtEarliest()
                    .start(event -> expectedEvents.add(new String(event.getBytes(), UTF_8)));
            var callCount = new AtomicInteger();
            ChildProcess bridge = startBridge(cluster, servers);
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
                    bridge = startBridge(cluster, servers);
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

    private ChildProcess startBridge(LocalCluster cluster, Servers servers) {
        ClusterFile file = cluster.getClusterFile();
        List<String> command = new ArrayList<>(List.of(
                "env", "CALLSWITCH_URL=" + file.getNode("gateway-1").url(), "CALLSWITCH_TOKEN=" + file.token()));
        command.addAll(JvmCommands.createJavaCommand(
                JVM_OPTIONS,
                KafkaBridge.class.getName(),
                List.of(Servers.joinValues(servers::getClientAddress), PARTITION.topic())));
        return new ChildProcess("bridge", command, directory.resolve("bridge.log"));
    }

    private static final class TopicReader implements AutoCloseable {
        final List<String> values = new ArrayList<>();
        private final KafkaConsumer<String, String> consumer;

        TopicReader(Servers servers, String isolationLevel) {
            consumer = new KafkaConsumer<>(
                    Map.<String, Object>of(
                            "bootstrap.servers",
                            Servers.joinValues(servers::getClientAddress),
                            "isolation.level",
                            isolationLevel,
                            "auto.offset.reset",
                            "earliest"),
                    new StringDeserializer(),
                    new StringDeserializer());
            consumer.assign(List.of(PARTITION));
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

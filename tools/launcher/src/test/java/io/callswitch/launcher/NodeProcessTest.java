package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.server.ProcessLifecycle;
import io.callswitch.testkit.PortRange;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How the process of a single node starts and ends. */
@Timeout(120)
class NodeProcessTest {
    private final List<Process> processes = new ArrayList<>();

    @AutoClose
    private final PortRange ports = PortRange.reservePorts();

    @TempDir
    Path root;

    private ClusterFile.Node node;
    private Process process;

    @BeforeEach
    void startNode() throws IOException {
        node = ClusterInitializer.initialize(
                        ClusterPlan.createLocal(1, 1, ports.getBasePort()).withShardCount(2), root)
                .getNode("switch-1");
        process = startProcess("first.log");
        waitForLog("first.log", "Listening on");
    }

    @AfterEach
    void killProcesses() {
        processes.forEach(started -> started.destroyForcibly().onExit().join());
    }

    @Test
    void warmsUpAtTheFirstStartOfItsCluster() {
        waitForLog("first.log", "Finished the warm-up");
    }

    @Test
    void skipsTheWarmUpIfItRestartsWithNoWarmPeer() throws IOException {
        waitForLog("first.log", "Finished the warm-up");
        process.destroyForcibly().onExit().join();

        startProcess("second.log");

        waitForLog("second.log", "Skipping the warm-up");
    }

    @Test
    void servesMetricsAndExitsNormallyOnSigterm() throws Exception {
        try (var body = URI.create(node.url() + "/metrics").toURL().openStream()) {
            assertThat(body.readAllBytes())
                    .asString()
                    .contains("\nprocess_cpu_seconds_total ", "\ncallswitch_http_connections 1");
        }
        process.toHandle().destroy();
        assertThat(process.waitFor()).isZero();
        assertThat(root.resolve("first.log")).content().contains("\"node\":\"switch-1\",\"message\":\"Handing off");
    }

    @Test
    void refusesASecondProcessAndEndsWithItsParent() throws Exception {
        assertThat(startProcess("second.log").waitFor()).isEqualTo(1);
        assertThat(root.resolve("second.log"))
                .content()
                .contains(node.dataDir(), "another node is using it")
                .doesNotContain("\tat ");

        process.getOutputStream().close();
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void exitsNormallyOnSigtermDuringItsStart() throws Exception {
        process.destroyForcibly().waitFor();
        // The node blocks when it reads its configuration from a named pipe.
        Path configFile = new ClusterDirectory(root).getConfigFile(node.id());
        Files.delete(configFile);
        assertThat(new ProcessBuilder("mkfifo", configFile.toString()).start().waitFor())
                .isZero();
        Process starting = startProcess("second.log");

        try (var _ = Files.newOutputStream(configFile)) {
            starting.toHandle().destroy();
            assertThat(starting.waitFor()).isZero();
        }
    }

    private Process startProcess(String logName) throws IOException {
        List<Path> configFiles = List.of(new ClusterDirectory(root).getConfigFile(node.id()));
        var builder =
                new ProcessBuilder(JvmCommands.createNodeCommand(configFiles, List.of("-XX:TieredStopAtLevel=1")));
        builder.environment().put(ProcessLifecycle.EXIT_WITH_PARENT_VARIABLE, "1");
        processes.add(builder.redirectErrorStream(true)
                .redirectOutput(root.resolve(logName).toFile())
                .start());
        return processes.getLast();
    }

    private void waitForLog(String logName, String expectedText) {
        await().atMost(ApiClient.TIMEOUT)
                .untilAsserted(() -> assertThat(root.resolve(logName)).content().contains(expectedText));
    }
}

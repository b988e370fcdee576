package io.callswitch.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.BooleanNode;

class WarmUpTest {
    @TempDir
    Path nodeDirectory;

    @TempDir
    Path temporaryDirectory;

    @ParameterizedTest
    @ValueSource(strings = {"switch", "gateway"})
    void runsEveryCommandAndLeavesNoFile(String role) throws IOException {
        NodeConfig config = createConfig(role);
        assertThat(WarmUp.tryWarmUp(config, temporaryDirectory)).isTrue();
        assertThat(temporaryDirectory).isEmptyDirectory();
        assertThat(config.dataDir()).doesNotExist();
    }

    @Test
    void resendsARefusedRequest() {
        var refusal = new WarmUpClient.Reply(503, BooleanNode.FALSE);
        var success = new WarmUpClient.Reply(200, BooleanNode.TRUE);

        assertThat(WarmUpClient.awaitSuccess(completedFuture(refusal), () -> completedFuture(success))
                        .asBoolean())
                .isTrue();
    }

    @Test
    void deletesOnlyThisNodesDirectoryOfAnInterruptedWarmUp() throws IOException {
        NodeConfig config = createConfig("switch");
        Files.createFile(WarmUp.createDirectory(config, temporaryDirectory).resolve("identity"));
        Path otherNodeDirectory = WarmUp.createDirectory(createConfig("gateway"), temporaryDirectory);

        assertThat(WarmUp.tryWarmUp(config, temporaryDirectory)).isTrue();

        assertThat(temporaryDirectory.toFile().listFiles()).containsExactly(otherNodeDirectory.toFile());
    }

    @Test
    void reportsAnUnusableTemporaryDirectoryWithoutThrowing() throws IOException {
        assertThat(WarmUp.tryWarmUp(createConfig("switch"), temporaryDirectory.resolve("missing")))
                .isFalse();
    }

    private NodeConfig createConfig(String role) throws IOException {
        String yaml =
                "{node_id: %s-1, roles: [%s], data_dir: data, cluster: {id: test, secret: %s, trunk_secret: %s, shard_count: 4}}"
                        .formatted(role, role, "a".repeat(32), "b".repeat(32));
        return NodeConfig.read(List.of(Files.writeString(nodeDirectory.resolve("node.yaml"), yaml)));
    }
}

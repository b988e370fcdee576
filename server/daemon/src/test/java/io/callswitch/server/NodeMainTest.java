package io.callswitch.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMainTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"switch", "sequencer", "gateway"})
    void refusesToStartANodeThatCannotLoadZstandard(String role) throws IOException, InterruptedException {
        Path config =
                Files.writeString(directory.resolve("node.yaml"), """
                node_id: node-1
                roles: [%s]
                data_dir: data
                http: {listen: '127.0.0.1:0'}
                peer: {listen: '127.0.0.1:0'}
                cluster: {id: test, secret: %s, trunk_secret: %s, shard_count: 4}
                """.formatted(role, "a".repeat(32), "b".repeat(32)));
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-DZstdTempFolder=" + directory.resolve("missing"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeMain.class.getName(),
                        config.toString())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(node.waitFor(30, TimeUnit.SECONDS)).isTrue();
            assertThat(node.getInputStream()).asString(UTF_8).contains("Cannot load Zstandard", "java.io.tmpdir");
            assertThat(node.exitValue()).isEqualTo(1);
        } finally {
            node.destroyForcibly().waitFor();
        }
    }
}

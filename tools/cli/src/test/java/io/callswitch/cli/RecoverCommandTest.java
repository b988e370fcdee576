package io.callswitch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.testkit.PortRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoverCommandTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> LOST_NODE_IDS = List.of("switch-1", "switch-2", "gateway-1", "gateway-2");

    @TempDir
    Path directory;

    @Test
    void recoversEveryKindOfGroupOnlyAfterConfirmation() throws IOException {
        try (PortRange ports = PortRange.reservePorts();
                var cluster = LocalCluster.start(
                        ClusterPlan.createLocal(3, 3, ports.getBasePort()).withShardCount(2),
                        directory,
                        new LocalCluster.Options(false, Set.of(), List.of()))) {
            String callId = createCall();
            assertThat(runCommand("recover").output()).contains("No group is known to have lost");
            await().atMost(TIMEOUT)
                    .until(() -> runCommand("journal", callId).output().contains("call.created"));

            LOST_NODE_IDS.forEach(cluster::wipeNode);
            LOST_NODE_IDS.forEach(cluster::restartNode);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(runCommand("recover").output())
                            .contains("the controller", "the feed", "shard 1", "is lost")
                            .doesNotContain("Warning"));
            assertThat(runCommand("recover").errors()).contains("Nothing was changed");
            assertThat(runCommand("recover", "--yes", "--plan", "0".repeat(16)).errors())
                    .contains("is not the current plan");
            assertThat(runCommand("status").output()).contains("2 offline", "callswitch recover");

            assertThat(runCommand("recover", "--yes", "--json").parseJson().path("groups"))
                    .hasSize(4);
            LOST_NODE_IDS.forEach(cluster::waitUntilReady);

            String newCallId = createCall();
            assertThat(newCallId).isNotEqualTo(callId);
            for (String id : List.of(callId, newCallId)) {
                await().atMost(TIMEOUT)
                        .until(() -> runCommand("journal", id).output().contains("call.created"));
            }
            assertThat(runCommand("recover", "--moved").output()).contains("No running node waits");
            assertThat(runCommand("recover", "--force").errors()).contains("Nothing was changed", "--force");
            assertThat(runCommand("drain", "switch-3").status()).isZero();
            assertThat(runCommand("recover").status()).isZero();
            assertThat(runCommand("recover", "--yes", "--plan", "abc").status()).isEqualTo(1);
        }
    }

    private String createCall() {
        return runCommand("call", "originate", "to=1", "trunk=manual", "--json")
                .parseJson()
                .path("call_id")
                .asString();
    }

    private CommandResult runCommand(String... arguments) {
        return CommandResult.runCommand(directory, arguments);
    }
}

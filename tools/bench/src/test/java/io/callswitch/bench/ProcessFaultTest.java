package io.callswitch.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.FaultResult;
import io.callswitch.bench.report.TextReport;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.testkit.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Faults of real processes under load. The checker judges every promise, and nothing here asserts a speed. */
class ProcessFaultTest {
    private static final String LOAD = """
            extends: demo
            fill_seconds: 2
            warm_up_seconds: 1
            faults:
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void keepsPromisesThroughCrashesPausesAndPartitions() throws IOException {
        List<FaultResult> faults = runFaults(3, 2, 3, """
                - {type: kill, target: switch-1, seconds: 1}
                - {type: pause, target: switch-2, seconds: 2}
                - {type: isolate, target: switch-3, after_seconds: 1, seconds: 2}
                - {type: kill, target: feed_leader, seconds: 1}
                - {type: pause, target: feed_leader, after_seconds: 1, seconds: 2}
                - {type: isolate, target: feed_leader, after_seconds: 1, seconds: 2}
                - {type: kill, target: gateway-1, seconds: 1}
                - {type: pause, target: gateway-2, seconds: 2}
                - {type: isolate, target: gateway-2, after_seconds: 1, seconds: 4}
                - {type: slow_disk, target: switch_nodes, delay_ms: 150, after_seconds: 1, seconds: 1}
                - {type: slow_link, target: switch_nodes, delay_ms: 150, after_seconds: 1, seconds: 1}
                - {type: cut, sides: [[switch-1], [switch-2], [switch-3]], after_seconds: 1, seconds: 1}
                - {type: limit_cpu, target: feed_leader, cpu_fraction: 0.1, seconds: 1}
                - {type: kill, target: all_nodes, after_seconds: 1}
                """);

        assertThat(faults)
                .filteredOn(fault -> fault.type().startsWith("slow_"))
                .hasSize(2)
                .allMatch(fault -> fault.stallMs() >= 150);
        assertThat(faults.getLast().electionCount()).isPositive();
    }

    @Test
    void keepsPromisesThroughEmptyOldAndFailingDisks() throws IOException {
        runFaults(3, 4, 0, """
                - {type: wipe, target: switch-1}
                - {type: roll_back, target: switch-2, seconds: 2}
                - {type: fail_writes, target: switch-3, seconds: 2}
                - {type: wipe, target: gateway-1}
                - {type: roll_back, target: gateway-2, seconds: 2}
                - {type: fail_writes, target: feed_leader, seconds: 2}
                - {type: wipe, target: gateway-4}
                - {type: roll_back, target: gateway-4, seconds: 2}
                """);

        for (String nodeId : List.of("switch-2", "gateway-2", "gateway-4")) {
            assertThat(directory.resolve(nodeId + "/output.log")).content().contains("was rolled back");
        }
    }

    @Test
    void keepsPromisesWhileNodesAreDrainedRemovedAndAdded() throws IOException {
        runFaults(4, 2, 4, """
                - {type: drain, target: switch-2}
                - {type: remove, target: switch-1}
                - {type: remove, target: feed_leader}
                - {type: remove, target: gateway-1}
                - {type: terminate, target: switch-3}
                """);
    }

    /** With no dedicated sequencers, the first three gateways vote in the feed. */
    private List<FaultResult> runFaults(int switchCount, int gatewayCount, int sequencerCount, String faults)
            throws IOException {
        Path workload = Files.writeString(directory.resolve("workload.yaml"), LOAD + faults);
        try (PortRange ports = PortRange.reservePorts()) {
            ClusterPlan plan = ClusterPlan.createForHosts(
                            listHosts(switchCount),
                            listHosts(gatewayCount),
                            listHosts(sequencerCount),
                            ports.getBasePort())
                    .withShardCount(12);
            // Without the optimizing compiler, the many short-lived processes fit on two cores.
            var target = new BenchOptions.NewCluster(plan, directory, List.of("-XX:TieredStopAtLevel=1"));
            BenchResult result = Bench.runWorkload(
                    new BenchOptions(workload.toString(), target, 0.2, 1.0, 1, 1, true, null), new BenchListener() {});

            assertThat(result.passed()).as(TextReport.formatResult(result)).isTrue();
            assertThat(result.faults()).hasSize((int) faults.lines().count());
            assertThat(result.faults())
                    .allMatch(fault -> fault.target().matches("switch-\\d") == (fault.otherCallsStallMs() != null));
            FaultResult firstFault = result.faults().getFirst();
            assertThat(firstFault.otherCallsStallMs()).isPositive().isLessThanOrEqualTo(firstFault.stallMs());
            assertThat(result.crossNodeTransfersPerSecond()).isPositive();
            assertThat(result.checked().unverified()).isZero();
            return result.faults();
        }
    }

    private static List<String> listHosts(int count) {
        return Collections.nCopies(count, "127.0.0.1");
    }
}

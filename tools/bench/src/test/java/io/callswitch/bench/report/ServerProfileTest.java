package io.callswitch.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.cluster.NodeUsage;
import io.callswitch.bench.report.ServerProfile.RoleCost;
import io.callswitch.bench.report.ServerProfile.StageLatency;
import io.callswitch.bench.report.ServerProfile.ThreadCost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerProfileTest {
    @Test
    void dividesEachRolesCountersByTheEventCount() {
        var usage = new NodeUsage(
                0,
                Map.of(
                        "process_cpu_seconds_total", 5.0,
                        "process_thread_cpu_seconds_total{thread=\"core\"}", 4.0,
                        "process_thread_wake_ups_total{thread=\"core\"}", 300.0,
                        "process_thread_preemptions_total{thread=\"core\"}", 20.0,
                        "process_file_syncs_total", 100.0,
                        "process_socket_writes_total", 1500.0,
                        "jvm_allocated_bytes_total", 8e6));

        assertThat(ServerProfile.fromUsage(Map.of("switch", usage, "gateway", usage), 10, 1000)
                        .roles())
                .contains(
                        new RoleCost(
                                "switch",
                                0.5,
                                5000,
                                0.3,
                                0.02,
                                0.1,
                                1.5,
                                8000,
                                List.of(new ThreadCost("core", 0.4, 4000, 0.3, 0.02))),
                        new RoleCost("total", 1, 10_000, 0.6, 0.04, 0.2, 3, 16_000, List.of()));
    }

    @Test
    void interpolatesQuantilesInTheBucketsOfAllNodes() {
        Map<String, NodeUsage> usageByRole =
                Map.of("gateway", createBuckets(100, 0), "sequencer+gateway", createBuckets(0, 100));

        assertThat(ServerProfile.fromUsage(usageByRole, 1, 1).stages())
                .containsExactly(new StageLatency("delivery", 2, 3.96));
    }

    private static NodeUsage createBuckets(double firstCount, double secondCount) {
        String name = "callswitch_delivery_latency_seconds_bucket";
        return new NodeUsage(
                0,
                Map.of(
                        name + "{le=\"0.002\"}", firstCount,
                        name + "{le=\"0.004\"}", firstCount + secondCount,
                        name + "{le=\"+Inf\"}", firstCount + secondCount));
    }
}

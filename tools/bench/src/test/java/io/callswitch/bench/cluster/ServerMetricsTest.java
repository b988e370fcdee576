package io.callswitch.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerMetricsTest {
    @Test
    void accumulatesCountersAcrossARestart() {
        var beforeRestart = createUsage(12, 300, 65);
        NodeUsage total = NodeUsage.ZERO
                .addChange(createUsage(10, 100, 64), beforeRestart)
                .addChange(beforeRestart, createUsage(3, 200, 4));

        assertThat(total).isEqualTo(createUsage(5, 300, 5));
    }

    @Test
    void recognizesARestartByItsStartTimeAndKeepsThatOutOfTheTotals() {
        var before = new NodeUsage(0, Map.of("process_start_time_seconds", 100.0, "callswitch_elections_total", 6.0));
        var after = new NodeUsage(0, Map.of("process_start_time_seconds", 130.0, "callswitch_elections_total", 1.0));

        assertThat(NodeUsage.ZERO.addChange(before, after).counters())
                .isEqualTo(Map.of("callswitch_elections_total", 1.0));
    }

    @Test
    void refusesMetricsWithoutTheElectionCount() {
        assertThatThrownBy(() ->
                        NodeUsage.parseMetrics("process_cpu_seconds_total 1.5\nprocess_resident_memory_bytes 2.0E8\n"))
                .hasMessageContaining("elections");
    }

    private static NodeUsage createUsage(int cpuSeconds, int residentBytes, int electionCount) {
        NodeUsage usage = NodeUsage.parseMetrics("""
                process_cpu_seconds_total %1$d
                process_thread_cpu_seconds_total{thread="VM Thread"} %1$d
                process_resident_memory_bytes %2$d
                callswitch_elections_total %3$d
                callswitch_leadership_transfers_total %3$d
                """.formatted(cpuSeconds, residentBytes, electionCount));
        assertThat(usage.getCountersByLabel("process_thread_cpu_seconds_total")).containsOnlyKeys("VM Thread");
        return usage;
    }
}

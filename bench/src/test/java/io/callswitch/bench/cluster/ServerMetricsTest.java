package io.callswitch.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.bench.cluster.ServerMetrics.Usage;
import org.junit.jupiter.api.Test;

class ServerMetricsTest {
    @Test
    void accumulatesCountersAcrossARestart() {
        var beforeRestart = new Usage(12, 300, 65);
        Usage total = Usage.ZERO
                .addChange(new Usage(10, 100, 64), beforeRestart)
                .addChange(beforeRestart, new Usage(3, 200, 4));

        assertThat(total).isEqualTo(new Usage(5, 300, 5));
    }

    @Test
    void refusesMetricsWithoutTheElectionCount() {
        assertThatThrownBy(() ->
                        Usage.parseMetrics("process_cpu_seconds_total 1.5\nprocess_resident_memory_bytes 2.0E8\n"))
                .hasMessageContaining("elections");
    }
}

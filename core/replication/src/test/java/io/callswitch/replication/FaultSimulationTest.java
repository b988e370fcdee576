package io.callswitch.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FaultSimulationTest {
    private static final int DEFAULT_SEED_COUNT = 40;
    private static final List<String> RARE_PATHS = List.of(
            "leadership_transfers",
            "leadership_transfer_timeouts",
            "quorum_losses",
            "disk_stall_step_downs",
            "append_rewinds",
            "appends_relayed",
            "relay_timeouts",
            "log_truncations",
            "catch_up_reads",
            "snapshots_installed",
            "membership_changes",
            "replicas_removed",
            "disk_rollbacks");

    @Test
    void keepsInvariantsUnderRandomFaults() {
        long firstSeed = Long.getLong("replication.firstSeed", 1);
        long seedCount = Long.getLong("replication.seedCount", DEFAULT_SEED_COUNT);
        Map<String, Double> totals = new TreeMap<>();
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            new FaultSimulation(seed)
                    .run()
                    .getCounterTotals()
                    .forEach((name, count) -> totals.merge(name, count, Double::sum));
        }
        if (seedCount >= DEFAULT_SEED_COUNT) {
            RARE_PATHS.forEach(name -> assertThat(totals.get(name)).as(name).isPositive());
        }
    }

    @Test
    void replaysSeedExactly() {
        assertThat(new FaultSimulation(7).run().getTraceHash())
                .isEqualTo(new FaultSimulation(7).run().getTraceHash());
    }
}

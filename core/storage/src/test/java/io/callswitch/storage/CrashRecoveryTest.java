package io.callswitch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CrashRecoveryTest {
    private static final int SEED_COUNT = Integer.getInteger("storage.seeds", 300);

    @Test
    void recoversPrefixThatIncludesEveryConfirmedChange() {
        Map<String, Double> counters = new TreeMap<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            runScenario(seed)
                    .simulation
                    .getCounterTotals()
                    .forEach((name, value) -> counters.merge(name, value, Double::sum));
        }
        for (String name : List.of("wal_copied_entries", "wal_recycled_segments", "wal_read_entries")) {
            assertThat(counters.get(name)).as(name).isGreaterThan(SEED_COUNT);
        }
    }

    @Test
    void replaysSeedExactly() {
        assertThat(runScenario(1).simulation.getTraceHash())
                .isEqualTo(runScenario(1).simulation.getTraceHash());
    }

    private static StorageFixture runScenario(long seed) {
        var fixture = new StorageFixture(seed);
        try {
            new CrashScenario(fixture).runBoots(10);
        } catch (AssertionError failure) {
            throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
        }
        return fixture;
    }
}

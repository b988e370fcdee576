package io.callswitch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class SeedsTest {
    private static final long REPLAYED_SEED = 7;

    @Test
    void fixedSeedsPassAndReachRecoveryPaths() {
        SimulationReport report = SimulationRunner.runSeeds(1, 24, 2, SeedsTest::assertPassed);

        assertThat(report.getRunCount()).isEqualTo(24);
        assertThat(report.getReachedPaths())
                .contains(
                        "log_truncations",
                        "snapshots_installed",
                        "membership_changes",
                        "feed_copied_events",
                        "shard_joins_restarted",
                        "shard_inherited_outcomes",
                        "shard_forwarded_signals",
                        "shard_publication_rewinds",
                        "delivery_ack_pauses");
    }

    @ParameterizedTest(name = "seed {0}: {1}")
    @CsvFileSource(resources = "/failed-seeds.csv")
    void seedThatOnceFailedPasses(long seed, String cause) {
        assertThat(SeedRun.runSeed(seed).failure())
                .as("Seed %d, which once failed because %s", seed, cause)
                .isNull();
    }

    @Test
    void seedReplaysExactlyInAnotherJvm() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java,
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Replay.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(output).isEqualTo(describeRun(REPLAYED_SEED)).isNotEqualTo(describeRun(REPLAYED_SEED + 1));
    }

    private static String describeRun(long seed) {
        SeedResult result = SeedRun.runSeed(seed);
        return result.traceHash() + " " + result.counters() + " " + result.trace();
    }

    private static void assertPassed(SeedResult result) {
        if (result.failure() != null) {
            throw new AssertionError(
                    "Seed " + result.seed() + " failed:\n" + String.join("\n", result.trace()), result.failure());
        }
    }

    static final class Replay {
        static void main() {
            System.out.print(describeRun(REPLAYED_SEED));
        }
    }
}

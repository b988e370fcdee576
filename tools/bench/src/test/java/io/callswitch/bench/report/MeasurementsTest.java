package io.callswitch.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.measurement.Latency;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
    @Test
    void countsUnfinishedActionsAsInfiniteForEveryConsumer() {
        var latencies = Latency.createHistogram();
        latencies.recordValueWithCount(2_000, 98 * 10);

        assertThat(Latency.fromHistogram(Measurements.addUnfinishedActions(latencies, 98, 98))
                        .max())
                .isEqualTo(2);
        assertThat(Latency.fromHistogram(Measurements.addUnfinishedActions(latencies, 100, 98))
                        .p99())
                .isGreaterThanOrEqualTo(3_600_000);
    }

    @Test
    void doubtsALateGeneratorAndAStolenMachine() {
        assertThat(Measurements.listDoubts(20, 0.2, "consumers-1", 0.9)).isEmpty();
        assertThat(Measurements.listDoubts(21, 0.31, "consumers-1", 0.97))
                .containsExactly(
                        "The generator was 21 ms late at p99.",
                        "The host withheld 31% of the generator's machine.",
                        "The generator's thread consumers-1 was 97% busy.");
    }
}

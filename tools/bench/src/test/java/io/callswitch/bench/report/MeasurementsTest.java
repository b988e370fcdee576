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
}

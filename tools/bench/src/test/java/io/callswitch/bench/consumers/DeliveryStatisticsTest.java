package io.callswitch.bench.consumers;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.measurement.Latency;
import org.junit.jupiter.api.Test;

class DeliveryStatisticsTest {
    @Test
    void neverUnderstatesMaximumLatencyOfSecond() {
        var statistics = new DeliveryStatistics();
        var total = Latency.createHistogram();
        statistics.getSecond(0).recordValueWithCount(444_400, 3);

        statistics.copySecond(0, total);

        assertThat(total.getTotalCount()).isEqualTo(3);
        assertThat(Latency.fromHistogram(total).max()).isBetween(444.4, 444.4 * 1.01);
    }
}

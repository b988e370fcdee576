package io.callswitch.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.runtime.LatencyHistogram;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class PrometheusMetricsTest {
    @Test
    void formatsHistogramWithCumulativeInclusiveBuckets() {
        var metrics = new PrometheusMetrics("");
        var histogram = new LatencyHistogram();
        metrics.registerHistogram("wait_seconds", "Waiting time.", histogram);
        histogram.recordDuration(-5, 1);
        histogram.recordDuration(1_000_000, 2);
        histogram.recordDuration(100_000_000, 1);

        var text = new String(
                PrometheusMetrics.formatReadings(metrics.collectReadings(PrometheusMetrics.View.FULL)),
                StandardCharsets.UTF_8);

        assertThat(text.lines())
                .contains(
                        "wait_seconds_bucket{le=\"0.5\"} 1",
                        "wait_seconds_bucket{le=\"1.0\"} 3",
                        "wait_seconds_bucket{le=\"30.0\"} 3",
                        "wait_seconds_bucket{le=\"+Inf\"} 4",
                        "wait_seconds_count 4",
                        "wait_seconds_sum 102.0");
    }
}

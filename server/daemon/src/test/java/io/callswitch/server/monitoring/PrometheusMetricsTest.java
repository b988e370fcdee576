package io.callswitch.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Metrics;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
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

    @Test
    void runsACapturedCollectorOnlyWhileFormatting() {
        var metrics = new PrometheusMetrics("");
        List<String> steps = new ArrayList<>();
        metrics.registerCaptured(Metrics.Type.GAUGE, "lag", "Lag.", List.of("application"), () -> {
            steps.add("capture");
            return samples -> {
                steps.add("collect");
                samples.add(7, "crm");
                samples.add(3, "billing");
            };
        });

        List<PrometheusMetrics.Reading> readings = metrics.collectReadings(PrometheusMetrics.View.PUBLIC);

        assertThat(steps).containsExactly("capture");
        assertThat(PrometheusMetrics.formatReadings(readings))
                .asString(StandardCharsets.UTF_8)
                .contains("lag 7.0")
                .doesNotContain("crm");
    }
}

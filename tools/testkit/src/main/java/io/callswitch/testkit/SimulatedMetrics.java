package io.callswitch.testkit;

import io.callswitch.runtime.Metrics;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Metrics that a test reads by their registered names. */
public final class SimulatedMetrics implements Metrics {
    private final Map<String, Metric> metrics = new TreeMap<>();

    @Override
    public void register(Type type, String name, String help, List<String> labelNames, Consumer<Samples> collector) {
        if (metrics.putIfAbsent(name, new Metric(type, collector)) != null) {
            throw new IllegalArgumentException("metric " + name + " is already registered");
        }
    }

    /** Returns the sample with {@code labelValues}, or the sum of all samples if none are given. */
    public double getValue(String name, String... labelValues) {
        Metric metric = metrics.get(name);
        if (metric == null) {
            throw new IllegalArgumentException("metric " + name + " is not one of " + metrics.keySet());
        }
        double[] sum = {0};
        metric.collector().accept((value, sampleLabelValues) -> {
            if (labelValues.length == 0 || Arrays.equals(labelValues, sampleLabelValues)) {
                sum[0] += value;
            }
        });
        return sum[0];
    }

    void addCountersTo(Map<String, Double> totals) {
        metrics.forEach((name, metric) -> {
            if (metric.type() == Type.COUNTER) {
                totals.merge(name, getValue(name), Double::sum);
            }
        });
    }

    private record Metric(Type type, Consumer<Samples> collector) {}
}

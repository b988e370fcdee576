package io.callswitch.server.monitoring;

import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Metrics;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A registry whose values are read on its owner's thread and formatted on any other. */
public final class PrometheusMetrics implements Metrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final List<String> TENANT_LABEL_NAMES = List.of("tenant", "application", "trunk");

    private final String namePrefix;
    private final Map<Descriptor, Consumer<Samples>> collectors = new LinkedHashMap<>();
    private final Map<Descriptor, Supplier<Consumer<Samples>>> captures = new LinkedHashMap<>();
    private final List<Reading> histogramReadings = new ArrayList<>();

    private record Descriptor(Type type, String name, String help, List<String> labelNames) {
        Descriptor withoutLabels() {
            return new Descriptor(type, name, help, List.of());
        }
    }

    /** The labels that a scrape includes. */
    public enum View {
        FULL,
        /** A metric with an {@code application} label has one series with no labels: the maximum of its values. */
        PUBLIC,
        /** A metric with one of {@link #TENANT_LABEL_NAMES} has no series, since any of them describes one tenant. */
        TOTALS
    }

    /** One metric's values at one scrape. */
    public interface Reading {
        MetricSnapshot createSnapshot();
    }

    public PrometheusMetrics(String namePrefix) {
        this.namePrefix = namePrefix;
    }

    /** {@inheritDoc} The values of collectors that register the same metric are added. */
    @Override
    public void register(Type type, String name, String help, List<String> labelNames, Consumer<Samples> collector) {
        collectors.merge(new Descriptor(type, namePrefix + name, help, labelNames), collector, Consumer::andThen);
    }

    @Override
    public void registerCaptured(
            Type type, String name, String help, List<String> labelNames, Supplier<Consumer<Samples>> capture) {
        captures.put(new Descriptor(type, namePrefix + name, help, labelNames), capture);
    }

    @Override
    public void registerHistogram(String name, String help, LatencyHistogram histogram) {
        histogramReadings.add(() -> HistogramSnapshot.builder()
                .name(namePrefix + name)
                .help(help)
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(
                                ClassicHistogramBuckets.of(histogram.getUpperBoundsSeconds(), histogram.getCounts()))
                        .sum(histogram.getSumSeconds())
                        .build())
                .build());
    }

    /** Runs the collectors. */
    public List<Reading> collectReadings(View view) {
        return listCollectors(view).stream().map(Supplier::get).toList();
    }

    /** Returns one collector for each metric. They must run on the owner's thread. */
    public List<Supplier<Reading>> listCollectors(View view) {
        List<Supplier<Reading>> result = new ArrayList<>();
        histogramReadings.forEach(reading -> result.add(() -> reading));
        collectors.forEach((descriptor, collector) -> result.add(() -> runCollector(descriptor, collector, view)));
        captures.forEach((descriptor, capture) -> result.add(() -> {
            Consumer<Samples> collector = capture.get();
            return () -> runCollector(descriptor, collector, view).createSnapshot();
        }));
        return result;
    }

    private static Reading runCollector(Descriptor descriptor, Consumer<Samples> collector, View view) {
        Map<List<String>, Double> values = new LinkedHashMap<>();
        if (view == View.TOTALS && !Collections.disjoint(descriptor.labelNames(), TENANT_LABEL_NAMES)) {
            return () -> toSnapshot(descriptor, values);
        }
        if (view == View.PUBLIC && descriptor.labelNames().contains("application")) {
            collector.accept((value, _) -> values.merge(List.of(), value, Double::max));
            return () -> toSnapshot(descriptor.withoutLabels(), values);
        }
        collector.accept((value, labelValues) -> values.merge(List.of(labelValues), value, Double::sum));
        return () -> toSnapshot(descriptor, values);
    }

    public static byte[] formatReadings(List<Reading> readings) {
        var output = new ByteArrayOutputStream();
        var snapshots = new MetricSnapshots(
                readings.stream().map(Reading::createSnapshot).toList());
        try {
            PrometheusTextFormatWriter.create().write(output, snapshots);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    private static MetricSnapshot toSnapshot(Descriptor descriptor, Map<List<String>, Double> valuesByLabels) {
        if (descriptor.type() == Type.COUNTER) {
            var counter = CounterSnapshot.builder().name(descriptor.name()).help(descriptor.help());
            valuesByLabels.forEach((labels, value) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(Labels.of(descriptor.labelNames(), labels))
                    .value(value)
                    .build()));
            return counter.build();
        }
        var gauge = GaugeSnapshot.builder().name(descriptor.name()).help(descriptor.help());
        valuesByLabels.forEach((labels, value) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(Labels.of(descriptor.labelNames(), labels))
                .value(value)
                .build()));
        return gauge.build();
    }
}

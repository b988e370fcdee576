package io.callswitch.runtime;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A node's Prometheus metrics. Collectors run on the node's scheduler at each scrape. */
public interface Metrics {
    /** Registers a metric. {@code name} has no {@code callswitch_} prefix and no {@code _total} suffix. */
    void register(Type type, String name, String help, List<String> labelNames, Consumer<Samples> collector);

    /** For many series: {@code capture} copies state on the scheduler, and the collector that it returns may run on any thread. */
    default void registerCaptured(
            Type type, String name, String help, List<String> labelNames, Supplier<Consumer<Samples>> capture) {
        register(type, name, help, labelNames, samples -> capture.get().accept(samples));
    }

    default void registerCounter(String name, String help, DoubleSupplier value) {
        register(Type.COUNTER, name, help, List.of(), samples -> samples.add(value.getAsDouble()));
    }

    default void registerGauge(String name, String help, DoubleSupplier value) {
        register(Type.GAUGE, name, help, List.of(), samples -> samples.add(value.getAsDouble()));
    }

    /** Registers a histogram, whose {@code name} ends in {@code _seconds}. By default, only its count is kept. */
    default void registerHistogram(String name, String help, LatencyHistogram histogram) {
        registerCounter(name + "_count", help, () ->
                (double) LongStream.of(histogram.getCounts()).sum());
    }

    /** The Prometheus metric type. */
    enum Type {
        COUNTER,
        GAUGE
    }

    /** Receives the current values of one metric. */
    interface Samples {
        void add(double value, String... labelValues);
    }
}

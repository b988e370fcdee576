package io.callswitch.comparison;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.report.ServerProfile;
import org.jspecify.annotations.Nullable;

/** The figures of one run. {@code docs/contributors/peer-benchmark.md} defines them. Only callswitch has a {@code serverProfile}. */
record Measurement(
        double eventsPerSecond,
        double deliveriesPerSecond,
        double meanEventBytes,
        Latency latencyMs,
        Latency schedulingDelayMs,
        double serverCpuCores,
        double serverRssMib,
        double clientCpuCores,
        long undeliveredCount,
        long violationCount,
        @Nullable ServerProfile serverProfile) {
    private static final double P99_LIMIT_MS = 200;

    boolean hasExactDelivery() {
        return undeliveredCount == 0 && violationCount == 0;
    }

    boolean sustainsRate() {
        return hasExactDelivery() && latencyMs.p99() < P99_LIMIT_MS;
    }
}

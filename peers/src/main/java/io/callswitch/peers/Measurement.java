package io.callswitch.peers;

import io.callswitch.bench.measurement.Latency;

/** The figures of one run. {@code docs/peer-benchmark.md} defines them. */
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
        long violationCount) {
    private static final double P99_LIMIT_MS = 200;

    boolean hasExactDelivery() {
        return undeliveredCount == 0 && violationCount == 0;
    }

    boolean sustainsRate() {
        return hasExactDelivery() && latencyMs.p99() < P99_LIMIT_MS;
    }
}

package io.callswitch.bench;

import io.callswitch.bench.report.BenchResult;

/** Receives a run's progress, on any thread. */
public interface BenchListener {
    /** Called at each stage of the run and at each fault. */
    default void onStatus(String message) {}

    /** Called every second. The latency is that of the second's deliveries. */
    default void onSecond(BenchResult.Second second) {}
}

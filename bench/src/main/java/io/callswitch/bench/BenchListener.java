package io.callswitch.bench;

import io.callswitch.bench.report.BenchResult;

/** Receives a run's progress, on any thread. */
public interface BenchListener {
    /** Called at each stage of the run and at each fault. */
    default void onStatus(String message) {}

    /** Called every second. The latency covers only the actions that have been delivered so far. */
    default void onSecond(BenchResult.Second second) {}
}

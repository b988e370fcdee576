package io.callswitch.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a range of seeds in parallel. Each seed has one thread to itself, so parallelism does not affect it. */
public final class SimulationRunner {
    private SimulationRunner() {}

    /** Runs {@code runCount} seeds from {@code firstSeed}. {@code listener} gets one result at a time, as each finishes. */
    public static SimulationReport runSeeds(
            long firstSeed, long runCount, int threadCount, Consumer<SeedResult> listener) {
        var report = new SimulationReport();
        var nextIndex = new AtomicLong();
        Runnable worker = () -> {
            for (long index = nextIndex.getAndIncrement(); index < runCount; index = nextIndex.getAndIncrement()) {
                SeedResult result = SeedRun.runSeed(firstSeed + index);
                synchronized (report) {
                    report.addResult(result);
                    listener.accept(result);
                }
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                    .limit(threadCount)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return report;
    }
}

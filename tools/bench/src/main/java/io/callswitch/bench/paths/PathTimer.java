package io.callswitch.bench.paths;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Filter;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.HdrHistogram.SynchronizedHistogram;

/** Prints one table row per path, with the stall that the path causes on an unrelated call. */
final class PathTimer implements AutoCloseable {
    private static final long PROBE_INTERVAL_MILLIS = 5;

    private final CallswitchClient client;
    private final String probeCallId;
    private final PrintWriter out;
    private final List<PathBenchmark.Row> rows = new ArrayList<>();
    private final Semaphore probeEvents = new Semaphore(0);
    private final AtomicLong stallNanos = new AtomicLong();
    private final ScheduledExecutorService prober = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private final Future<?> probes;

    /** {@code client} must carry no other load, and {@code probeCallId} no other command. */
    PathTimer(CallswitchClient client, String probeCallId, PrintWriter out) {
        this.out = out;
        this.client = client;
        this.probeCallId = probeCallId;
        client.consumeEvents(Filter.ALL.withCallIds(probeCallId).withTypes("call.attributes_changed"))
                .handleOnIoThread()
                .start(_ -> probeEvents.release())
                .getReadiness()
                .join();
        sendProbe();
        probes = prober.scheduleWithFixedDelay(this::sendProbe, 0, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        out.println("| Path | Count | Total, s | Per second | p50, ms | p99, ms | Stall of another call, ms |");
        out.println("| --- | --: | --: | --: | --: | --: | --: |");
    }

    /** Runs {@code operation} for each index below {@code count}, {@code concurrency} at a time, and returns the results. */
    <T> List<T> timeOperations(String name, int count, int concurrency, IntFunction<CompletableFuture<T>> operation) {
        var latencies = new SynchronizedHistogram(Latency.createHistogram());
        var permits = new Semaphore(concurrency);
        List<CompletableFuture<T>> futures = new ArrayList<>();
        stallNanos.set(0);
        long startNanos = System.nanoTime();
        for (int index = 0; index < count; index++) {
            permits.acquireUninterruptibly();
            long sendNanos = System.nanoTime();
            futures.add(operation.apply(index).whenComplete((_, _) -> {
                permits.release();
                latencies.recordValue((System.nanoTime() - sendNanos) / 1_000);
            }));
        }
        List<T> results = futures.stream().map(CompletableFuture::join).toList();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        // One more probe keeps a backlog of this path's events out of the next row.
        CompletableFuture.runAsync(this::sendProbe, prober).join();
        if (probes.isDone()) {
            throw new IllegalStateException("A probe command failed during " + name, probes.exceptionNow());
        }
        var row = new PathBenchmark.Row(
                name,
                count,
                seconds,
                latencies.getValueAtPercentile(50) / 1e3,
                latencies.getValueAtPercentile(99) / 1e3,
                stallNanos.get() / 1e6);
        rows.add(row);
        out.printf(
                Locale.ROOT,
                "| %s | %d | %.2f | %.0f | %.1f | %.1f | %.0f |%n",
                name,
                count,
                seconds,
                count / seconds,
                row.p50Ms(),
                row.p99Ms(),
                row.stallMs());
        return results;
    }

    List<PathBenchmark.Row> getRows() {
        return List.copyOf(rows);
    }

    void timeTask(String name, Runnable task) {
        timeOperations(name, 1, 1, _ -> CompletableFuture.runAsync(task));
    }

    @Override
    public void close() {
        prober.shutdownNow();
    }

    private void sendProbe() {
        long startNanos = System.nanoTime();
        client.sendCommand(probeCallId, Command.setAttributes(Map.of("probe", startNanos)))
                .join();
        probeEvents.acquireUninterruptibly();
        stallNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
    }
}

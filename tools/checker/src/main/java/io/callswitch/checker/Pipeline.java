package io.callswitch.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Passes batches of inputs through the {@link Stages}. While one thread keeps up, it runs all stages. Otherwise batches
 * are parsed in parallel, and every other stage takes them in order, while the other stages work on other batches.
 * Thread-safe: only the thread that completes a batch takes the lock.
 */
final class Pipeline {
    private static final int MAX_BATCHES_IN_FLIGHT = 512;

    /** What one stage makes of this many inputs is still in the processor's cache for the next. */
    private static final int SLICE_SIZE = 64;

    private final Stages stages;
    private final Executor executor;
    private final int batchSize;
    private final OrderedStage callStage;
    private final OrderedStage commandStage;
    private final List<OrderedStage> legStages;
    private final OrderedStage filterStage;
    private final OrderedStage historyStage;

    /** In an order that respects their dependencies. */
    private final List<OrderedStage> orderedStages = new ArrayList<>();

    private final ArrayDeque<CompletableFuture<Void>> batchesInFlight = new ArrayDeque<>();
    private final Queue<List<? extends Input>> waitingInputs = new ConcurrentLinkedQueue<>();
    private final AtomicLong inputCount = new AtomicLong();

    Pipeline(Stages stages, Executor executor, int batchSize) {
        this.stages = stages;
        this.executor = executor;
        this.batchSize = batchSize;
        callStage = new OrderedStage(slice -> slice.forEach(stages::checkCalls));
        commandStage = new OrderedStage(slice -> slice.forEach(stages::checkCommands));
        legStages = IntStream.range(0, LegUpdate.PARTITION_COUNT)
                .mapToObj(partition -> new OrderedStage(slice -> stages.checkLegs(partition, slice)))
                .toList();
        filterStage = new OrderedStage(stages::matchFilters);
        historyStage = new OrderedStage(stages::writeHistory);
    }

    void submitInput(Input input) {
        submitInputs(List.of(input));
    }

    /** Blocks while too many batches are in flight. */
    void submitInputs(List<? extends Input> inputs) {
        waitingInputs.add(inputs);
        if (inputCount.addAndGet(inputs.size()) % batchSize < inputs.size()) {
            startBatch(MAX_BATCHES_IN_FLIGHT);
        }
    }

    /** Runs {@code query} once every input so far has passed every stage, and before any later one starts. */
    synchronized <T> T queryAfterFlush(Supplier<T> query) {
        startBatch(0);
        return query.get();
    }

    private synchronized void startBatch(int maxRemainingCount) {
        List<Input> batch = new ArrayList<>(2 * batchSize);
        for (List<? extends Input> inputs = waitingInputs.poll(); inputs != null; inputs = waitingInputs.poll()) {
            for (int index = 0; index < inputs.size(); index++) {
                batch.add(inputs.get(index));
            }
        }
        if (!batch.isEmpty()) {
            while (!batchesInFlight.isEmpty() && batchesInFlight.element().isDone()) {
                batchesInFlight.remove().join();
            }
            batchesInFlight.add(batchesInFlight.isEmpty() ? runOnOneThread(batch) : runOnManyThreads(batch));
        }
        while (batchesInFlight.size() > maxRemainingCount) {
            batchesInFlight.remove().join();
        }
    }

    private CompletableFuture<Void> runOnOneThread(List<Input> batch) {
        var checked = CompletableFuture.runAsync(
                () -> runInSlices(batch, slice -> {
                    slice.forEach(stages::parseInput);
                    orderedStages.forEach(stage -> stage.step.accept(slice));
                }),
                executor);
        orderedStages.forEach(stage -> stage.lastBatch = checked);
        return checked;
    }

    private CompletableFuture<Void> runOnManyThreads(List<Input> batch) {
        var parsed = CompletableFuture.runAsync(() -> batch.forEach(stages::parseInput), executor);
        var callsChecked = callStage.addBatch(batch, parsed);
        var legUpdatesReady = CompletableFuture.allOf(callsChecked, commandStage.addBatch(batch, parsed));
        var legsChecked = legStages.stream()
                .map(stage -> stage.addBatch(batch, legUpdatesReady))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(
                CompletableFuture.allOf(legsChecked),
                filterStage.addBatch(batch, callsChecked),
                historyStage.addBatch(batch, parsed));
    }

    private static void runInSlices(List<Input> batch, Consumer<List<Input>> step) {
        for (int start = 0; start < batch.size(); start += SLICE_SIZE) {
            step.accept(batch.subList(start, Math.min(batch.size(), start + SLICE_SIZE)));
        }
    }

    private final class OrderedStage {
        private final Consumer<List<Input>> step;
        private CompletableFuture<Void> lastBatch = CompletableFuture.allOf();

        OrderedStage(Consumer<List<Input>> step) {
            this.step = step;
            orderedStages.add(this);
        }

        CompletableFuture<Void> addBatch(List<Input> batch, CompletableFuture<Void> previousStage) {
            lastBatch = lastBatch.runAfterBothAsync(previousStage, () -> runInSlices(batch, step), executor);
            return lastBatch;
        }
    }
}

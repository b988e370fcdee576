package io.callswitch.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Passes batches of inputs through the {@link Stages}. Batches are parsed in parallel. Every other stage takes them in
 * order, while the other stages work on other batches. One thread at a time may call it.
 */
final class Pipeline {
    private static final int MAX_BATCHES_IN_FLIGHT = 128;

    private final Stages stages;
    private final Executor executor;
    private final int batchSize;
    private final OrderedStage callStage;
    private final OrderedStage ledgerStage;
    private final OrderedStage filterStage;
    private final OrderedStage historyStage;
    private final ArrayDeque<CompletableFuture<Void>> batchesInFlight = new ArrayDeque<>();
    private List<Input> openBatch = new ArrayList<>();

    Pipeline(Stages stages, Executor executor, int batchSize) {
        this.stages = stages;
        this.executor = executor;
        this.batchSize = batchSize;
        callStage = new OrderedStage(stages::checkCalls);
        ledgerStage = new OrderedStage(stages::checkLedgers);
        filterStage = new OrderedStage(stages::matchFilters);
        historyStage = new OrderedStage(stages::writeHistory);
    }

    /** Blocks while too many batches are in flight. */
    void submitInput(Input input) {
        openBatch.add(input);
        if (openBatch.size() == batchSize) {
            startBatch(MAX_BATCHES_IN_FLIGHT);
        }
    }

    /** Returns once every input so far has passed every stage. */
    void flush() {
        startBatch(0);
    }

    private void startBatch(int maxRemainingCount) {
        List<Input> batch = openBatch;
        if (!batch.isEmpty()) {
            openBatch = new ArrayList<>(batchSize);
            var parsed = CompletableFuture.runAsync(() -> batch.forEach(stages::parseInput), executor);
            var callsChecked = callStage.addBatch(batch, parsed);
            batchesInFlight.add(CompletableFuture.allOf(
                    ledgerStage.addBatch(batch, callsChecked),
                    filterStage.addBatch(batch, callsChecked),
                    historyStage.addBatch(batch, parsed)));
        }
        while (batchesInFlight.size() > maxRemainingCount) {
            batchesInFlight.remove().join();
        }
    }

    private final class OrderedStage {
        private final Consumer<Input> step;
        private CompletableFuture<Void> lastBatch = CompletableFuture.allOf();

        OrderedStage(Consumer<Input> step) {
            this.step = step;
        }

        CompletableFuture<Void> addBatch(List<Input> batch, CompletableFuture<Void> previousStage) {
            lastBatch = lastBatch.runAfterBothAsync(previousStage, () -> batch.forEach(step), executor);
            return lastBatch;
        }
    }
}

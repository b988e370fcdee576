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
import java.util.stream.Stream;

/**
 * Passes batches of inputs through the {@link Stages}. While one thread keeps up, it runs all stages. Otherwise batches
 * are parsed in parallel, and every other stage takes them in order, while the other stages work on other batches.
 * Thread-safe: only the thread that completes a batch takes the lock.
 */
final class Pipeline {
    private static final int MAX_BATCHES_IN_FLIGHT = 512;
    private static final int MAX_BACKLOG_OF_THREE_THREADS = 16;
    private static final CompletableFuture<Void> COMPLETED = CompletableFuture.allOf();

    /** What one stage makes of this many inputs is still in the processor's cache for the next. */
    private static final int SLICE_SIZE = 64;

    private final Stages stages;
    private final Executor executor;
    private final int batchSize;

    /** Each needs only the parsed input. */
    private final List<OrderedStage> eventStages;

    /** Each needs only the results of {@link #eventStages}. */
    private final List<OrderedStage> laterStages = new ArrayList<>();

    private final ArrayDeque<CompletableFuture<Void>> batchesInFlight = new ArrayDeque<>();
    private final Queue<List<? extends Input>> waitingInputs = new ConcurrentLinkedQueue<>();
    private final AtomicLong inputCount = new AtomicLong();

    Pipeline(Stages stages, Executor executor, int batchSize) {
        this.stages = stages;
        this.executor = executor;
        this.batchSize = batchSize;
        eventStages = List.of(
                new OrderedStage(slice -> slice.forEach(stages::checkCalls)),
                new OrderedStage(slice -> slice.forEach(stages::checkCommands)));
        IntStream.range(0, LegUpdate.PARTITION_COUNT)
                .forEach(partition -> laterStages.add(new OrderedStage(slice -> stages.checkLegs(partition, slice))));
        laterStages.add(new OrderedStage(stages::matchFilters));
        laterStages.add(new OrderedStage(stages::writeHistory));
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
            batchesInFlight.add(runStages(batch, batchesInFlight.size()));
        }
        while (batchesInFlight.size() > maxRemainingCount) {
            batchesInFlight.remove().join();
        }
    }

    /** Each further thread fetches the batch from another core's cache, so the stages are divided only as far as the backlog needs. */
    private CompletableFuture<Void> runStages(List<Input> batch, int backlogCount) {
        if (backlogCount == 0) {
            return runTogether(
                    batch,
                    COMPLETED,
                    Stream.of(List.of(createParseStage()), eventStages, laterStages)
                            .flatMap(List::stream)
                            .toList());
        }
        var parsed = runTogether(batch, COMPLETED, List.of(createParseStage()));
        if (backlogCount < MAX_BACKLOG_OF_THREE_THREADS) {
            return runTogether(batch, runTogether(batch, parsed, eventStages), laterStages);
        }
        return runSeparately(batch, runSeparately(batch, parsed, eventStages), laterStages);
    }

    /** A new instance has no previous batch to wait for. */
    private OrderedStage createParseStage() {
        return new OrderedStage(slice -> slice.forEach(stages::parseInput));
    }

    private CompletableFuture<Void> runSeparately(
            List<Input> batch, CompletableFuture<Void> input, List<OrderedStage> group) {
        return CompletableFuture.allOf(group.stream()
                .map(stage -> runTogether(batch, input, List.of(stage)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Runs {@code group} in one task, once {@code input} and the previous batch of each of its stages are complete. */
    private CompletableFuture<Void> runTogether(
            List<Input> batch, CompletableFuture<Void> input, List<OrderedStage> group) {
        var prerequisites = Stream.concat(Stream.of(input), group.stream().map(stage -> stage.lastBatch));
        var finished = CompletableFuture.allOf(prerequisites.toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(
                        () -> runInSlices(batch, slice -> group.forEach(stage -> stage.step.accept(slice))), executor);
        group.forEach(stage -> stage.lastBatch = finished);
        return finished;
    }

    private static void runInSlices(List<Input> batch, Consumer<List<Input>> step) {
        for (int start = 0; start < batch.size(); start += SLICE_SIZE) {
            step.accept(batch.subList(start, Math.min(batch.size(), start + SLICE_SIZE)));
        }
    }

    private static final class OrderedStage {
        final Consumer<List<Input>> step;
        CompletableFuture<Void> lastBatch = COMPLETED;

        OrderedStage(Consumer<List<Input>> step) {
            this.step = step;
        }
    }
}

package io.callswitch.history;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.FeedReplica;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the index at the end of the feed, from the core thread. It passes live batches to the worker a few times a
 * second, and reads from the event store only the events that it has missed.
 */
final class IndexUpdater implements FeedListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexUpdater.class);
    private static final long UPDATE_INTERVAL_MICROS = 100_000;
    private static final long WAIT_TIMEOUT_MICROS = 3_000_000;
    private static final int MAX_PENDING_BYTES = 64 << 20;
    private static final int READ_BYTES = 1 << 20;

    private final Scheduler core;
    private final FeedReplica feed;
    private final Worker worker;

    /** Only tasks on the worker use this. */
    private final HistoryIndex index;

    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private List<EventBatch> pendingBatches = new ArrayList<>();
    private long pendingBytes;
    private Generation generation = Generation.INITIAL;

    /** Negative until the index has adopted {@code generation}. */
    private long indexedOffset = -1;

    private long indexedFloorOffset;
    private long fileBytes;
    private boolean updating;

    private record Waiter(long offset, long deadlineMicros, Runnable callback) {}

    private record Outcome<T>(Result<T> result, long lastOffset, long fileBytes) {}

    IndexUpdater(Environment environment, FeedReplica feed, int runPostingCount) {
        this.feed = feed;
        core = environment.scheduler();
        worker = core.createWorker("history");
        index = new HistoryIndex(environment.disk(), runPostingCount);
        core.scheduleRepeating(UPDATE_INTERVAL_MICROS, this::startUpdate);
        Metrics metrics = environment.metrics();
        metrics.registerGauge(
                "history_unindexed_events",
                "Retained events that the call history has yet to index.",
                this::countUnindexedEvents);
        metrics.registerGauge("history_index_bytes", "The size of the call history's files.", () -> fileBytes);
    }

    @Override
    public void onEvents(EventBatch batch) {
        if (feed.isAvailable() && pendingBytes < MAX_PENDING_BYTES) {
            adoptGeneration();
            pendingBatches.add(feed.getOffsets().toStoredBatch(batch));
            pendingBytes += batch.countBytes();
        }
    }

    long getEndOffset() {
        return feed.getOffsets().toStored(feed.getEndOffset());
    }

    long getFloorOffset() {
        return feed.getOffsets().toStored(feed.getFloorOffset());
    }

    /**
     * Runs {@code callback} once the index has reached the current end offset, or after a timeout. Its argument supplies the
     * offset that a search must cover: the awaited one, or the latest end offset if a recovery or expiry has invalidated that.
     */
    void waitForIndex(Consumer<LongSupplier> callback) {
        long awaitedOffset = getEndOffset();
        OffsetMap offsets = feed.getOffsets();
        boolean available = feed.isAvailable();
        LongSupplier endOffset =
                () -> available && offsets.equals(feed.getOffsets()) && awaitedOffset >= getFloorOffset()
                        ? awaitedOffset
                        : getEndOffset();
        waiters.add(new Waiter(
                awaitedOffset, core.getMonotonicMicros() + WAIT_TIMEOUT_MICROS, () -> callback.accept(endOffset)));
        startUpdate();
    }

    /** Runs {@code task} on the worker. The feed must be available. */
    <T> void submitTask(Function<HistoryIndex, Result<T>> task, Consumer<Result<T>> callback) {
        adoptGeneration();
        Generation taskGeneration = generation;
        long floorOffset = getFloorOffset();
        worker.submit(() -> runTask(taskGeneration, floorOffset, task), outcome -> {
            if (taskGeneration.equals(generation)) {
                indexedOffset = outcome.lastOffset();
                indexedFloorOffset = floorOffset;
                fileBytes = outcome.fileBytes();
            }
            callback.accept(outcome.result());
        });
    }

    void readEvents(long afterOffset, int maxBytes, Consumer<Result<EventBatch>> callback) {
        OffsetMap offsets = feed.getOffsets();
        feed.readEvents(
                offsets.toPublic(afterOffset), maxBytes, result -> callback.accept(result.map(offsets::toStoredBatch)));
    }

    private long countUnindexedEvents() {
        return Math.max(0, getEndOffset() - Math.max(indexedOffset, getFloorOffset()));
    }

    private void adoptGeneration() {
        Generation feedGeneration = feed.getOffsets().getGeneration();
        if (!generation.equals(feedGeneration)) {
            generation = feedGeneration;
            indexedOffset = -1;
            var _ = takePendingBatches();
        }
    }

    private List<EventBatch> takePendingBatches() {
        List<EventBatch> batches = pendingBatches;
        pendingBatches = new ArrayList<>();
        pendingBytes = 0;
        return batches;
    }

    private void startUpdate() {
        adoptGeneration();
        releaseWaiters();
        if (updating
                || !feed.isAvailable()
                || (indexedOffset >= getEndOffset() && indexedFloorOffset == getFloorOffset())) {
            return;
        }
        updating = true;
        long nextLiveOffset = pendingBatches.isEmpty()
                ? getEndOffset() + 1
                : pendingBatches.getFirst().getFirstOffset();
        if (indexedOffset >= getFloorOffset() && indexedOffset + 1 < nextLiveOffset) {
            indexStoredEvents();
        } else {
            indexBatches(takePendingBatches(), () -> finishUpdate(/* behind= */ false));
        }
    }

    /** Uses at most half of a core, unless a search is waiting. */
    private void indexStoredEvents() {
        long startMicros = core.getMonotonicMicros();
        Generation readGeneration = generation;
        readEvents(indexedOffset, READ_BYTES, result -> {
            adoptGeneration();
            if (result instanceof Result.Success<EventBatch>(EventBatch batch) && readGeneration.equals(generation)) {
                List<EventBatch> batches = takePendingBatches();
                batches.addFirst(batch);
                indexBatches(
                        batches,
                        () -> core.schedule(
                                waiters.isEmpty()
                                        ? Math.min(core.getMonotonicMicros() - startMicros, UPDATE_INTERVAL_MICROS)
                                        : 0,
                                () -> finishUpdate(/* behind= */ true)));
            } else {
                updating = false;
            }
        });
    }

    private void indexBatches(List<EventBatch> batches, Runnable callback) {
        submitTask(
                history -> {
                    batches.forEach(history::addEvents);
                    return Result.of(true);
                },
                _ -> callback.run());
    }

    private void finishUpdate(boolean behind) {
        updating = false;
        if (behind || !waiters.isEmpty()) {
            startUpdate();
        }
    }

    private void releaseWaiters() {
        while (!waiters.isEmpty()
                && (waiters.element().offset() <= indexedOffset
                        || waiters.element().deadlineMicros() <= core.getMonotonicMicros())) {
            core.execute(waiters.remove().callback());
        }
    }

    /** Runs on the worker. */
    private <T> Outcome<T> runTask(
            Generation taskGeneration, long floorOffset, Function<HistoryIndex, Result<T>> task) {
        Result<T> result;
        try {
            index.updateBounds(taskGeneration, floorOffset);
            result = task.apply(index);
        } catch (IndexFiles.CorruptIndexException exception) {
            result = discardIndex(exception);
        } catch (UncheckedIOException exception) {
            if (index.hasDirectory()) {
                throw exception;
            }
            result = discardIndex(exception);
        }
        return new Outcome<>(result, index.getLastOffset(), index.estimateFileBytes());
    }

    private <T> Result<T> discardIndex(RuntimeException cause) {
        LOGGER.warn("{}; indexing the call history again", cause.getMessage());
        index.clear();
        return Result.ofError(ErrorCode.UNAVAILABLE, "This gateway found a corrupt index and is rebuilding it.");
    }
}

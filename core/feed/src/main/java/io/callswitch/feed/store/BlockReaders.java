package io.callswitch.feed.store;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.segment.BlockRead;
import io.callswitch.feed.segment.CorruptSegmentException;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads the stored events of streams that are behind. The store's worker only plans each read, so neither a long replay nor the writes delay the other. */
final class BlockReaders {
    /** One decompresses about 400 MB/s. */
    private static final int WORKER_COUNT = 3;

    private static final int BLOCKS_PER_WORKER = 32;

    private final EventStore store;
    private final List<Worker> workers;
    private final int bytesPerWorker;
    private int nextWorkerIndex;

    BlockReaders(Scheduler scheduler, EventStore store, FeedSettings settings) {
        this.store = store;
        bytesPerWorker = BLOCKS_PER_WORKER * settings.blockBytes();
        workers = Stream.generate(() -> scheduler.createWorker("event-reader"))
                .limit(WORKER_COUNT)
                .toList();
    }

    void readBlocks(long afterOffset, long lastOffset, int maxBytes, Consumer<Result<List<EventBatch>>> callback) {
        store.read(log -> log.planRead(afterOffset, lastOffset, maxBytes), result -> {
            switch (result) {
                case Result.Success<BlockRead>(BlockRead read) ->
                    runRead(read, Math.clamp(maxBytes / bytesPerWorker, 1, WORKER_COUNT), callback);
                case Result.Failure<BlockRead>(Problem problem) -> callback.accept(new Result.Failure<>(problem));
            }
        });
    }

    private void runRead(BlockRead read, int workerCount, Consumer<Result<List<EventBatch>>> callback) {
        var runningCount = new AtomicInteger(workerCount);
        for (int count = 0; count < workerCount; count++) {
            nextWorkerIndex = (nextWorkerIndex + 1) % WORKER_COUNT;
            workers.get(nextWorkerIndex)
                    .submit(
                            () -> {
                                read.readBlocks();
                                boolean last = runningCount.decrementAndGet() == 0;
                                if (last) {
                                    read.closeFile();
                                }
                                return last;
                            },
                            last -> {
                                if (last) {
                                    finishRead(read, callback);
                                }
                            });
        }
    }

    private void finishRead(BlockRead read, Consumer<Result<List<EventBatch>>> callback) {
        CorruptSegmentException damage = read.getDamage();
        if (damage == null) {
            callback.accept(Result.of(read.listBatches()));
        } else {
            store.update(
                    log -> log.handleDamage(read, damage),
                    () -> callback.accept(new Result.Failure<>(EventStore.DAMAGE_PROBLEM)));
        }
    }
}

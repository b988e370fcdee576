package io.callswitch.transport;

import io.callswitch.transport.affinity.ThreadPinning;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares the parts of one large task between the calling thread and helper threads. Each thread claims the next part when
 * it is free, so a helper that wakes late delays nothing. Helpers start on first use. See journal/decisions/parallel-stages.md.
 */
final class ParallelRunner implements AutoCloseable {
    private static final long PART_MICROS = 250;

    /** Work of fewer parts is not divided, because waking a helper takes up to a fifth of one part. */
    private static final int MIN_PART_COUNT = 5;

    private static final int MIN_PARTS_PER_THREAD = 2;
    private static final int MAX_PARTS_PER_THREAD = 4;

    /** With more threads, the work that only the calling thread can do is the limit. */
    private static final int MAX_THREAD_COUNT = 8;

    private final int threadCount;
    private final ForkJoinPool helpers;
    private final HelperPermits permits;
    private volatile long lastRunNanos = System.nanoTime() - Long.MAX_VALUE / 2;

    ParallelRunner(String name, HelperPermits permits) {
        this.permits = permits;
        threadCount = Math.min(permits.getCoreCount(), MAX_THREAD_COUNT);
        helpers = new ForkJoinPool(
                Math.max(1, threadCount - 1),
                pool -> {
                    var thread = new ForkJoinWorkerThread(pool) {
                        @Override
                        protected void onStart() {
                            ThreadPinning.resetCurrentThread();
                        }

                        // An idle helper ends, and its thread-local values must release their native memory.
                        @Override
                        protected void onTermination(@Nullable Throwable failure) {
                            FastThreadLocal.removeAll();
                        }
                    };
                    thread.setName(name);
                    return thread;
                },
                /* handler= */ null,
                /* asyncMode= */ false);
        permits.addRunner(this);
    }

    boolean hasRunSince(long startNanos) {
        return lastRunNanos - startNanos > 0;
    }

    int countParts(long estimatedMicros) {
        long partCount = Math.min(estimatedMicros / PART_MICROS, (long) MAX_PARTS_PER_THREAD * threadCount);
        return partCount < MIN_PART_COUNT ? 1 : (int) partCount;
    }

    /** Returns when every part has finished. {@code part} must not throw. */
    void runParts(int partCount, IntConsumer part) {
        var nextIndex = new AtomicInteger();
        var finishedParts = new Semaphore(0);
        Runnable claimParts = () -> {
            int claimedCount = 0;
            for (int index = nextIndex.getAndIncrement(); index < partCount; index = nextIndex.getAndIncrement()) {
                part.accept(index);
                claimedCount++;
            }
            finishedParts.release(claimedCount);
        };
        lastRunNanos = System.nanoTime();
        int maxHelperCount = Math.min(partCount / MIN_PARTS_PER_THREAD, threadCount) - 1;
        startHelpers(maxHelperCount > 0 ? permits.acquirePermits(maxHelperCount, lastRunNanos) : 0, claimParts);
        claimParts.run();
        finishedParts.acquireUninterruptibly(partCount);
    }

    /** The first helper wakes the others, so that the calling thread makes only one system call. */
    private void startHelpers(int helperCount, Runnable task) {
        if (helperCount == 0) {
            return;
        }
        Runnable helperTask = () -> {
            task.run();
            permits.releasePermit();
        };
        helpers.execute(() -> {
            for (int startedCount = 1; startedCount < helperCount; startedCount++) {
                helpers.execute(helperTask);
            }
            helperTask.run();
        });
    }

    @Override
    public void close() {
        permits.removeRunner(this);
        helpers.close();
    }
}

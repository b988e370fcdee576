package io.callswitch.transport;

import io.callswitch.transport.affinity.ThreadPinning;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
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

    /** The other helpers stay free for {@link #runParts}, whose caller waits. */
    private static final int MAX_OFFERED_TASK_THREADS = 3;

    private static final int MAX_OFFERED_TASK_COUNT = 256;

    private final Queue<Runnable> offeredTasks = new ArrayBlockingQueue<>(MAX_OFFERED_TASK_COUNT);
    private final AtomicInteger offeredTaskThreadCount = new AtomicInteger();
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
        return partCount < MIN_PART_COUNT || ThreadPinning.lacksCpus() ? 1 : (int) partCount;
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

    /** Runs {@code tasks} on helpers, and returns at once. It drops them if no helper is free. They must not throw. */
    void offerTasks(List<Runnable> tasks) {
        tasks.forEach(offeredTasks::offer);
        lastRunNanos = System.nanoTime();
        int maxHelperCount = Math.min(
                tasks.size(), Math.min(MAX_OFFERED_TASK_THREADS, threadCount - 1) - offeredTaskThreadCount.get());
        int helperCount = maxHelperCount > 0 ? permits.acquirePermits(maxHelperCount, lastRunNanos) : 0;
        if (offeredTaskThreadCount.addAndGet(helperCount) == 0) {
            offeredTasks.clear();
        }
        startHelpers(helperCount, () -> {
            for (Runnable task = offeredTasks.poll(); task != null; task = offeredTasks.poll()) {
                task.run();
            }
            offeredTaskThreadCount.decrementAndGet();
        });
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

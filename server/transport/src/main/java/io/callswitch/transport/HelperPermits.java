package io.callswitch.transport;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Limits the helper threads that run at once, for all {@link ParallelRunner}s of a process. One core stays free for the core
 * thread, and one for each event loop that uses a runner. With more runnable threads than cores, the core thread would get only an
 * equal share, and its replica would fall behind. Thread-safe.
 */
final class HelperPermits {
    static final HelperPermits PROCESS = new HelperPermits(Runtime.getRuntime().availableProcessors());

    private static final long ACTIVE_NANOS = 100_000_000;

    private final int coreCount;
    private final List<ParallelRunner> runners = new CopyOnWriteArrayList<>();
    private int usedCount;

    HelperPermits(int coreCount) {
        this.coreCount = coreCount;
    }

    int getCoreCount() {
        return coreCount;
    }

    void addRunner(ParallelRunner runner) {
        runners.add(runner);
    }

    void removeRunner(ParallelRunner runner) {
        runners.remove(runner);
    }

    /** Takes up to {@code maxCount} permits, and returns their number. The process has at least one. */
    synchronized int acquirePermits(int maxCount, long nowNanos) {
        int freeCoreCount = coreCount - 1;
        for (ParallelRunner runner : runners) {
            freeCoreCount -= runner.hasRunSince(nowNanos - ACTIVE_NANOS) ? 1 : 0;
        }
        int count = Math.clamp(Math.max(1, freeCoreCount) - usedCount, 0, maxCount);
        usedCount += count;
        return count;
    }

    synchronized void releasePermit() {
        usedCount--;
    }
}

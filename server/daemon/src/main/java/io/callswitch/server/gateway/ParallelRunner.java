package io.callswitch.server.gateway;

import io.callswitch.runtime.Worker;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** Runs independent tasks on the calling thread, and wakes one more worker for each interval that they take. */
record ParallelRunner(List<Worker> workers, LongSupplier clockMicros) {
    /** Long enough that a wake-up is a small part of the work that it shares. */
    static final long WORKER_INTERVAL_MICROS = 1000;

    /** Returns when all {@code tasks} have finished. It never waits for a worker that has not started one. */
    void runTasks(List<? extends Runnable> tasks) {
        var run = new TaskRun(tasks, new AtomicInteger(), new Semaphore(0));
        long previousStartMicros = clockMicros.getAsLong();
        int workerCount = 0;
        while (run.runNextTask()) {
            long nowMicros = clockMicros.getAsLong();
            if (nowMicros - previousStartMicros >= WORKER_INTERVAL_MICROS
                    && workerCount < workers.size()
                    && run.nextIndex.get() + 1 < tasks.size()) {
                previousStartMicros = nowMicros;
                workers.get(workerCount++).execute(run::runRemainingTasks, () -> {});
            }
        }
        run.finishedTasks.acquireUninterruptibly(tasks.size());
    }

    private record TaskRun(List<? extends Runnable> tasks, AtomicInteger nextIndex, Semaphore finishedTasks) {
        boolean runNextTask() {
            int index = nextIndex.getAndIncrement();
            if (index >= tasks.size()) {
                return false;
            }
            try {
                tasks.get(index).run();
            } finally {
                finishedTasks.release();
            }
            return true;
        }

        void runRemainingTasks() {
            while (nextIndex.get() < tasks.size()) {
                runNextTask();
            }
        }
    }
}

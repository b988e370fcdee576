package io.callswitch.feed;

import io.callswitch.runtime.Worker;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Records the highest number of a node's workers that have a task at once. */
final class BusyWorkerCounter implements WorkerWrapper {
    private int busyCount;
    private int maxBusyCount;

    @Override
    public Worker wrapWorker(Worker worker) {
        return new CountedWorker(worker);
    }

    /** Returns the highest count since the previous call. */
    int takeMaxBusyCount() {
        int count = maxBusyCount;
        maxBusyCount = busyCount;
        return count;
    }

    private final class CountedWorker implements Worker {
        private final Worker delegate;
        private int taskCount;

        CountedWorker(Worker delegate) {
            this.delegate = delegate;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            if (taskCount++ == 0) {
                maxBusyCount = Math.max(maxBusyCount, ++busyCount);
            }
            delegate.submit(task, result -> {
                if (--taskCount == 0) {
                    busyCount--;
                }
                callback.accept(result);
            });
        }
    }
}

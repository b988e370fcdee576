package io.callswitch.transport;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import io.callswitch.transport.affinity.ThreadPinning;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A {@link Worker} on its own platform thread. */
final class ThreadWorker implements Worker, AutoCloseable {
    private final EventLoopScheduler scheduler;
    private final Scheduler callbackScheduler;
    private final ExecutorService executor;

    /** The callbacks run on {@code callbackScheduler}, and {@code scheduler} handles a task's failure. */
    ThreadWorker(String name, EventLoopScheduler scheduler, Scheduler callbackScheduler) {
        this.scheduler = scheduler;
        this.callbackScheduler = callbackScheduler;
        this.executor = createExecutor(name);
    }

    /** Its thread starts with the first task. */
    static ExecutorService createExecutor(String name) {
        return Executors.newSingleThreadExecutor(
                task -> Thread.ofPlatform().name(name).daemon().unstarted(() -> runThread(task)));
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
        executor.execute(() -> scheduler.runGuarded(() -> {
            T result = task.get();
            callbackScheduler.execute(() -> callback.accept(result));
        }));
    }

    @Override
    public void close() {
        executor.close();
    }

    /** As on an event loop, a thread-local value can release its native memory when the thread ends. */
    private static void runThread(Runnable task) {
        ThreadPinning.resetCurrentThread();
        try {
            task.run();
        } finally {
            FastThreadLocal.removeAll();
        }
    }
}

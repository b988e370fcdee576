package io.callswitch.storage;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs tasks and workers on the calling thread. The clock is constant, and a timer fires once no other task is queued. */
final class OfflineScheduler implements Scheduler, Worker {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private final RandomGenerator random;

    OfflineScheduler(RandomGenerator random) {
        this.random = random;
    }

    void runUntilIdle() {
        while (!tasks.isEmpty() || !timers.isEmpty()) {
            (tasks.isEmpty() ? timers : tasks).remove().run();
        }
    }

    @Override
    public long getMonotonicMicros() {
        return 0;
    }

    @Override
    public long getWallMicros() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public void runAtCycleEnd(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Worker createWorker(String name) {
        return this;
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
        tasks.add(() -> callback.accept(task.get()));
    }
}

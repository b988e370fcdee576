package io.callswitch.transport;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * A logical thread with no sockets. Each of its cycles runs on the thread that its {@link ChildLoops} selects at that time, which may be
 * the parent's. {@link #active} admits one cycle at a time, and orders the memory of each before the next.
 */
final class ChildLoop implements Scheduler {
    private final EventLoopScheduler parent;
    private final ChildLoops group;
    private final int index;
    private final RandomGenerator random;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong submittedCount = new AtomicLong();
    private final AtomicBoolean active = new AtomicBoolean();
    private final Queue<Runnable> cycleEndTasks = new ArrayDeque<>();
    private final Queue<Runnable> afterFlushTasks = new ArrayDeque<>();
    private final Queue<Runnable> roundEndTasks = new ArrayDeque<>();
    private long startedCount;
    /** The tasks whose output the parent has received. Belongs to the parent's thread. */
    private long finishedCount;

    ChildLoop(EventLoopScheduler parent, ChildLoops group, int index) {
        this.parent = parent;
        this.group = group;
        this.index = index;
        this.random = new SplittableRandom(parent.getRandom().nextLong());
    }

    long getSubmittedCount() {
        return submittedCount.get();
    }

    long getFinishedCount() {
        return finishedCount;
    }

    @Override
    public long getMonotonicMicros() {
        return parent.getMonotonicMicros();
    }

    @Override
    public long getWallMicros() {
        return parent.getWallMicros();
    }

    @Override
    public long getRoundIntervalMicros() {
        return parent.getRoundIntervalMicros();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        submittedCount.incrementAndGet();
        requestCycle();
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        var cancelled = new AtomicBoolean();
        Runnable runUnlessCancelled = () -> {
            if (!cancelled.get()) {
                task.run();
            }
        };
        parent.executeInline(() -> parent.schedule(delayMicros, () -> execute(runUnlessCancelled)));
        return () -> cancelled.set(true);
    }

    /** {@inheritDoc} A loop that is behind skips runs, so that its own delay counts as one tick. */
    @Override
    public void scheduleRepeating(long intervalMicros, Runnable task) {
        var queued = new AtomicBoolean();
        parent.scheduleRepeating(intervalMicros, () -> {
            if (queued.compareAndSet(false, true)) {
                execute(() -> {
                    task.run();
                    queued.set(false);
                });
            }
        });
    }

    @Override
    public void runAtCycleEnd(Runnable task) {
        cycleEndTasks.add(task);
    }

    @Override
    public void runAfterFlush(Runnable task) {
        afterFlushTasks.add(task);
    }

    @Override
    public void runAtRoundEnd(Runnable task) {
        if (roundEndTasks.isEmpty()) {
            parent.executeInline(() -> parent.runAtRoundEnd(() -> execute(this::endRound)));
        }
        roundEndTasks.add(task);
    }

    @Override
    public Worker createWorker(String name) {
        return parent.createWorker(name, this);
    }

    private void endRound() {
        cycleEndTasks.addAll(roundEndTasks);
        roundEndTasks.clear();
    }

    private void requestCycle() {
        if (active.compareAndSet(false, true)) {
            group.runOnSelectedThread(index, this::runCycle);
        }
    }

    private void runCycle() {
        long startNanos = System.nanoTime();
        long count = submittedCount.get();
        for (; startedCount < count; startedCount++) {
            parent.runGuarded(tasks.remove());
        }
        parent.runAll(cycleEndTasks);
        parent.executeInline(() -> finishedCount = Math.max(finishedCount, count));
        if (!afterFlushTasks.isEmpty() && parent.getEventLoop().inEventLoop()) {
            group.addBusyTime(index, startNanos);
            parent.runAfterFlush(() -> finishCycle(System.nanoTime()));
        } else {
            finishCycle(startNanos);
        }
    }

    private void finishCycle(long startNanos) {
        while (!afterFlushTasks.isEmpty()) {
            parent.runGuarded(afterFlushTasks.remove());
            parent.runAll(cycleEndTasks);
        }
        group.addBusyTime(index, startNanos);
        long count = startedCount;
        active.set(false);
        if (submittedCount.get() != count) {
            requestCycle();
        }
    }
}

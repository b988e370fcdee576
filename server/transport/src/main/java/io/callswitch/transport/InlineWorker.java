package io.callswitch.transport;

import io.callswitch.runtime.Worker;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Worker} whose tasks run on the event loop's thread, between cycles, which saves two wake-ups for each. A
 * standby thread keeps a slow task from delaying anything else: it runs the tasks while they are slow on average, or several child loops wait for this one, or
 * a loop with no child loops would otherwise be occupied for most of the time, and
 * it runs the event loop while the loop's own thread is blocked in one.
 */
final class InlineWorker implements Worker, AutoCloseable {
    private static final long MAX_INLINE_MEAN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final int MEAN_SAMPLE_COUNT = 16;
    private static final long BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long OCCUPANCY_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Above this, most input would wait for the loop, which costs more than two wake-ups. */
    private static final double MAX_INLINE_OCCUPANCY = 0.5;

    private static final long NOT_RUNNING = Long.MAX_VALUE;

    private final EventLoopScheduler scheduler;
    private final CycleRunner cycles;
    private final CycleLoop loop;

    /** Has a permit while the loop's thread is in a task and the standby has not taken the loop. */
    private final Semaphore loopPermit = new Semaphore(0);

    /** Each task returns its callback. */
    private final Queue<Supplier<Runnable>> tasks = new ArrayDeque<>();

    private final AtomicReference<@Nullable Supplier<Runnable>> standbyTask = new AtomicReference<>();
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private final Thread standby;
    private boolean taskRunning;
    private long taskNanos;
    private long windowStartNanos = System.nanoTime();
    private long windowStartOccupiedNanos;
    private boolean occupied;
    private volatile long meanNanos;
    private volatile long inlineStartNanos = NOT_RUNNING;
    private volatile boolean closed;

    InlineWorker(String name, EventLoopScheduler scheduler, CycleRunner cycles) {
        this.scheduler = scheduler;
        this.cycles = cycles;
        this.loop = cycles.getLoop();
        this.standby = Thread.ofPlatform().name(name).daemon().start(() -> scheduler.runGuarded(this::runStandby));
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
        tasks.add(() -> {
            long startNanos = System.nanoTime();
            T result = task.get();
            long elapsedNanos = System.nanoTime() - startNanos;
            long previousMeanNanos = meanNanos;
            meanNanos = previousMeanNanos + (elapsedNanos - previousMeanNanos) / MEAN_SAMPLE_COUNT;
            return () -> {
                taskNanos += elapsedNanos;
                taskRunning = false;
                callback.accept(result);
            };
        });
    }

    /** Returns the mean duration of the latest tasks. */
    long getMeanNanos() {
        return meanNanos;
    }

    boolean canStartTask() {
        return !taskRunning && !tasks.isEmpty();
    }

    /** Starts the next task. The caller is the event loop, outside any cycle, because other cycles may run meanwhile. */
    void startTask() {
        taskRunning = true;
        Supplier<Runnable> task = tasks.remove();
        if (meanNanos > MAX_INLINE_MEAN_NANOS
                || scheduler.getChildThreadCount() > 1
                || (scheduler.getChildLoops() == null && sampleOccupancy())) {
            standbyTask.set(task);
            LockSupport.unpark(standby);
        } else {
            runInline(task).run();
        }
    }

    /** Waits for the standby's task, if any. The event loop must have ended. */
    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(standby);
        termination.join();
    }

    /** Returns whether the loop's own work and the tasks together recently exceeded {@link #MAX_INLINE_OCCUPANCY}. */
    private boolean sampleOccupancy() {
        long nowNanos = System.nanoTime();
        if (nowNanos - windowStartNanos >= OCCUPANCY_WINDOW_NANOS) {
            long occupiedNanos = loop.getBusyTimer().getBusyNanos() + taskNanos;
            occupied = occupiedNanos - windowStartOccupiedNanos
                    > MAX_INLINE_OCCUPANCY * (double) (nowNanos - windowStartNanos);
            windowStartNanos = nowNanos;
            windowStartOccupiedNanos = occupiedNanos;
        }
        return occupied;
    }

    private Runnable runInline(Supplier<Runnable> task) {
        loop.getBusyTimer().stop();
        inlineStartNanos = System.nanoTime();
        loopPermit.release();
        try {
            return task.get();
        } finally {
            inlineStartNanos = NOT_RUNNING;
            if (!loopPermit.tryAcquire()) {
                // A standby that has not taken the ownership yet will see NOT_RUNNING, and needs no wake-up.
                if (!loop.inEventLoop()) {
                    scheduler.execute(() -> {});
                }
                loopPermit.acquireUninterruptibly();
            }
            // Even if tryAcquire succeeded, the standby may have owned the loop and returned loopPermit since.
            loop.takeOwnership();
            loop.getBusyTimer().start();
        }
    }

    private void runStandby() {
        try {
            while (!closed) {
                Supplier<Runnable> task = standbyTask.getAndSet(null);
                if (task != null) {
                    scheduler.runGuarded(() -> scheduler.execute(task.get()));
                } else if (inlineStartNanos < System.nanoTime() - BLOCKED_NANOS && loopPermit.tryAcquire()) {
                    runLoopWhileBlocked();
                } else {
                    LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
                }
            }
        } finally {
            FastThreadLocal.removeAll();
            termination.complete(true);
        }
    }

    private void runLoopWhileBlocked() {
        loop.takeOwnership();
        try {
            while (inlineStartNanos != NOT_RUNNING) {
                cycles.runCycle();
            }
        } finally {
            loopPermit.release();
        }
    }
}

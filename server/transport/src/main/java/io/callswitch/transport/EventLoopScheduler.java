package io.callswitch.transport;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.TokenBucket;
import io.callswitch.runtime.Worker;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A {@link Scheduler} on one thread that also serves sockets. Each cycle reads the ready sockets, runs the due timers
 * and submitted tasks, runs the end-of-cycle tasks and flushes each written socket once.
 */
public final class EventLoopScheduler implements Scheduler, AutoCloseable {
    /** Bounds a cycle, so that tasks which keep submitting tasks cannot starve the sockets. */
    private static final long MAX_TASK_NANOS_PER_CYCLE = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long BLOCK_INDEFINITELY = 0;
    private static final long NON_BLOCKING = -1;
    private static final int BURST_CYCLE_COUNT = 16;

    private final Thread thread;
    private final ManualIoEventLoop eventLoop;

    /**
     * An idle thread has a full bucket and handles each input at once. A busy thread runs one cycle per interval, so its
     * wake-ups and system calls are shared by all inputs of that interval.
     */
    private final TokenBucket cycleTokens;

    private final RoundPacer rounds;
    private final Consumer<Throwable> fatalErrorHandler;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Queue<Runnable> cycleEndTasks = new ArrayDeque<>();
    private final Queue<Runnable> flushTasks = new ArrayDeque<>();
    private final List<ThreadWorker> workers = new CopyOnWriteArrayList<>();
    private volatile long cycleCount;

    private EventLoopScheduler(
            String name, long cycleIntervalMicros, long roundIntervalMicros, Consumer<Throwable> fatalErrorHandler) {
        this.cycleTokens = new TokenBucket(BURST_CYCLE_COUNT, TimeUnit.MICROSECONDS.toNanos(cycleIntervalMicros));
        this.rounds = new RoundPacer(this, roundIntervalMicros);
        this.fatalErrorHandler = fatalErrorHandler;
        this.thread = new FastThreadLocalThread(() -> runGuarded(this::runCycles), name);
        this.eventLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
    }

    /**
     * Starts the thread.
     *
     * @param cycleIntervalMicros the minimum mean interval between cycles under load; 0 disables pacing
     * @param fatalErrorHandler receives any exception that escapes a task of this scheduler or of its workers
     */
    public static EventLoopScheduler start(
            String name, long cycleIntervalMicros, Consumer<Throwable> fatalErrorHandler) {
        return start(name, cycleIntervalMicros, 0, fatalErrorHandler);
    }

    /** Starts a thread that runs at most one round per {@code roundIntervalMicros}. With 0, every cycle is a round. */
    public static EventLoopScheduler start(
            String name, long cycleIntervalMicros, long roundIntervalMicros, Consumer<Throwable> fatalErrorHandler) {
        var scheduler = new EventLoopScheduler(name, cycleIntervalMicros, roundIntervalMicros, fatalErrorHandler);
        scheduler.thread.setDaemon(true);
        scheduler.thread.start();
        return scheduler;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    public String getName() {
        return thread.getName();
    }

    public long getCycleCount() {
        return cycleCount;
    }

    @Override
    public long getMonotonicMicros() {
        return System.nanoTime() / 1000;
    }

    @Override
    public long getWallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    /** {@inheritDoc} A closed scheduler drops the task. */
    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException exception) {
            if (!eventLoop.isShuttingDown()) {
                throw exception;
            }
        }
    }

    /** Runs {@code task} on this scheduler, blocks the calling thread, and returns its result or rethrows its failure. */
    public <T> T callAndWait(Supplier<T> task) {
        try {
            return CompletableFuture.supplyAsync(task, eventLoop).join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    /** The same as {@link #callAndWait} for a task with no result. */
    public void runAndWait(Runnable task) {
        callAndWait(() -> {
            task.run();
            return true;
        });
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        Future<?> future = eventLoop.schedule(() -> runGuarded(task), delayMicros, TimeUnit.MICROSECONDS);
        return () -> future.cancel(false);
    }

    /** {@inheritDoc} Runs are aligned on the wall clock, so timers and peers' heartbeats share wake-ups. */
    @Override
    public void scheduleRepeating(long intervalMicros, Runnable task) {
        long minDelayMicros = intervalMicros / 2;
        schedule(minDelayMicros + Math.floorMod(-getWallMicros() - minDelayMicros, intervalMicros), () -> {
            task.run();
            scheduleRepeating(intervalMicros, task);
        });
    }

    @Override
    public void runAtCycleEnd(Runnable task) {
        cycleEndTasks.add(task);
    }

    @Override
    public void runAtRoundEnd(Runnable task) {
        (hasRounds() ? rounds.endTasks : cycleEndTasks).add(task);
    }

    /** Runs {@code task} at the start of the next round, which is inside this call if every cycle is one. */
    public void runAtRoundStart(Runnable task) {
        if (hasRounds()) {
            rounds.startTasks.add(task);
        } else {
            runGuarded(task);
        }
    }

    /** Runs the tasks of {@link #runAtRoundStart} now. */
    public void runRoundStartTasks() {
        runAll(rounds.startTasks);
    }

    /** Runs {@code task}, which resumes a socket's reads, before the next round polls the sockets. */
    void runBeforeRoundReads(Runnable task) {
        rounds.readTasks.add(task);
    }

    boolean hasRounds() {
        return rounds.isEnabled();
    }

    /** Runs {@code task} once, after all end-of-cycle tasks of the current cycle. */
    void runAtFlush(Runnable task) {
        flushTasks.add(task);
    }

    @Override
    public Worker createWorker(String name) {
        var worker = new ThreadWorker(name, this);
        workers.add(worker);
        return worker;
    }

    /** Closes this thread's sockets and waits for the thread and its workers to end. Call it from another thread. */
    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        workers.forEach(ThreadWorker::close);
    }

    /** Runs {@code task} now, and passes an exception that escapes it to the fatal error handler. */
    public void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error error) {
            fatalErrorHandler.accept(error);
        }
    }

    private void runCycles() {
        for (long cycle = 1; !eventLoop.isTerminated(); cycle++) {
            eventLoop.run(getWaitNanos(), MAX_TASK_NANOS_PER_CYCLE);
            finishCycle();
            if (rounds.hasTasks() && rounds.getDelayNanos() <= 0) {
                runRound();
            }
            cycleCount = cycle;
            // A parked thread is not in epoll_wait, so neither packets nor submitted tasks cost a wake-up.
            LockSupport.parkNanos(cycleTokens.reserveToken(System.nanoTime()));
        }
    }

    private long getWaitNanos() {
        if (!rounds.hasTasks()) {
            return BLOCK_INDEFINITELY;
        }
        long delayNanos = rounds.getDelayNanos();
        return delayNanos > 0 ? delayNanos : NON_BLOCKING;
    }

    private void runRound() {
        long intervalEndMicros = rounds.getIntervalEndMicros();
        if (!rounds.readTasks.isEmpty()) {
            runAll(rounds.readTasks);
            eventLoop.runNow(MAX_TASK_NANOS_PER_CYCLE);
        }
        runAll(rounds.startTasks);
        runAll(cycleEndTasks);
        // A round with no output delays nothing, so that the next input of an idle thread is handled at once.
        if (!rounds.endTasks.isEmpty()) {
            rounds.delayNextRound(intervalEndMicros);
        }
        for (int remaining = rounds.endTasks.size(); remaining > 0; remaining--) {
            runGuarded(rounds.endTasks.remove());
        }
        finishCycle();
    }

    private void finishCycle() {
        // A flush can close a socket or make it writable, and the listeners can request more work.
        while (!cycleEndTasks.isEmpty() || !flushTasks.isEmpty()) {
            runAll(cycleEndTasks);
            runAll(flushTasks);
        }
    }

    private void runAll(Queue<Runnable> tasks) {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            runGuarded(task);
        }
    }
}

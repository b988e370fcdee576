package io.callswitch.transport;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import io.callswitch.transport.affinity.ThreadPinning;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link Scheduler} on one thread that also serves sockets. {@link CycleRunner} orders the work of each cycle. */
public final class EventLoopScheduler implements Scheduler, AutoCloseable {
    private static final RoundIntervals UNPACED = RoundIntervals.createFixed(0);
    private static final double UPSTREAM_LEAD_FRACTION = 0.25;
    private static final long MAX_GAP_DELAY_MICROS = 15_000;

    private final String name;
    private final CycleLoop eventLoop;
    private final RoundClock roundClock;
    private final CycleRunner cycles;
    private final RoundBarrier barrier;
    private final RoundGaps gaps;
    private final Consumer<Throwable> fatalErrorHandler;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final ParallelRunner parallelRunner;
    private final List<ThreadWorker> workers = new CopyOnWriteArrayList<>();
    private volatile @Nullable InlineWorker inlineWorker;
    private @Nullable CpuTicks cpuTicks;
    private volatile @Nullable ChildLoops childLoops;
    private volatile int childLoopCount = 1;

    private EventLoopScheduler(
            String name,
            Runnable cycleListener,
            RoundIntervals intervals,
            @Nullable RoundClock coreClock,
            Consumer<Throwable> fatalErrorHandler) {
        this.name = name;
        this.roundClock = coreClock != null
                ? coreClock
                : new RoundClock(this::getMonotonicMicros, this::getWallMicros, intervals);
        var pacer = new RoundPacer(roundClock, coreClock != null ? UPSTREAM_LEAD_FRACTION : 0);
        this.barrier = new RoundBarrier(roundClock, pacer);
        this.gaps = new RoundGaps(roundClock);
        this.fatalErrorHandler = fatalErrorHandler;
        this.parallelRunner = new ParallelRunner(name + "-helper", HelperPermits.PROCESS);
        this.cycles = new CycleRunner(this, pacer, barrier, gaps, cycleListener);
        this.eventLoop = cycles.getLoop();
        // The first task starts the thread.
        eventLoop.execute(() -> {});
    }

    /**
     * Starts a thread on which every cycle is a round.
     *
     * @param fatalErrorHandler receives any exception that escapes a task of this scheduler or of its workers
     */
    public static EventLoopScheduler start(String name, Consumer<Throwable> fatalErrorHandler) {
        return startWithCycleListener(name, () -> {}, fatalErrorHandler);
    }

    /** Like {@link #start}. {@code cycleListener} runs on the thread after each cycle, when its sockets are flushed. */
    public static EventLoopScheduler startWithCycleListener(
            String name, Runnable cycleListener, Consumer<Throwable> fatalErrorHandler) {
        return new EventLoopScheduler(name, cycleListener, UNPACED, null, fatalErrorHandler);
    }

    /** Starts a thread that runs one round per interval while it is busy. */
    public static EventLoopScheduler startWithRounds(
            String name, RoundIntervals intervals, Consumer<Throwable> fatalErrorHandler) {
        return new EventLoopScheduler(name, () -> {}, intervals, null, fatalErrorHandler);
    }

    /** Starts a thread whose rounds precede this one's by a quarter of the interval, so that the requests which it forwards join them. */
    public EventLoopScheduler startUpstreamThread(String threadName) {
        return new EventLoopScheduler(threadName, () -> {}, UNPACED, roundClock, fatalErrorHandler);
    }

    public RoundClock getRoundClock() {
        return roundClock;
    }

    public RoundBarrier getRoundBarrier() {
        return barrier;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    public String getName() {
        return name;
    }

    public long getCycleCount() {
        return cycles.getCycleCount();
    }

    @Override
    public long getMonotonicMicros() {
        return System.nanoTime() / 1000;
    }

    @Override
    public long getWallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }

    @Override
    public double sampleStealFraction() {
        CpuTicks previousTicks = cpuTicks;
        cpuTicks = CpuTicks.readTicks();
        return previousTicks == null ? 0 : cpuTicks.getStolenPartOfDemand(previousTicks);
    }

    /** {@inheritDoc} With child loops, it is the time of the busiest of all their threads and this one. */
    @Override
    public long getBusyMicros() {
        ChildLoops loops = childLoops;
        return loops == null ? getOwnBusyMicros() : loops.getBusiestMicros(getOwnBusyMicros());
    }

    long getMeanSyncMicros() {
        InlineWorker worker = inlineWorker;
        return worker == null ? 0 : worker.getMeanNanos() / 1000;
    }

    long getOwnBusyMicros() {
        return eventLoop.getBusyTimer().getBusyNanos() / 1000;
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

    @Override
    public void executeInline(Runnable task) {
        if (eventLoop.inEventLoop()) {
            runGuarded(task);
        } else {
            execute(task);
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

    /** {@inheritDoc} Runs are aligned on the wall clock, so timers and peers' heartbeats share wake-ups. A busy thread moves them between its rounds. */
    @Override
    public void scheduleRepeating(long intervalMicros, Runnable task) {
        long minDelayMicros = intervalMicros / 2;
        schedule(minDelayMicros + Math.floorMod(-getWallMicros() - minDelayMicros, intervalMicros), () -> {
            runBetweenRounds(task);
            scheduleRepeating(intervalMicros, task);
        });
    }

    @Override
    public void runBetweenRounds(Runnable task) {
        long delayMicros = gaps.reserveGap(MAX_GAP_DELAY_MICROS);
        if (delayMicros == 0) {
            task.run();
        } else {
            schedule(delayMicros, task);
        }
    }

    @Override
    public void runAtCycleEnd(Runnable task) {
        cycles.runAtCycleEnd(task);
    }

    @Override
    public void runAtRoundEnd(Runnable task) {
        cycles.runAtRoundEnd(task);
    }

    @Override
    public void runAtRoundSync(Runnable task) {
        cycles.runAtRoundSync(task);
    }

    @Override
    public void runAfterFlush(Runnable task) {
        cycles.runAfterFlush(task);
    }

    @Override
    public int countParallelParts(long estimatedMicros) {
        return parallelRunner.countParts(estimatedMicros);
    }

    @Override
    public void runInParallel(int partCount, IntConsumer part) {
        parallelRunner.runParts(partCount, index -> runGuarded(() -> part.accept(index)));
    }

    @Override
    public void offerToHelpers(List<Runnable> tasks) {
        parallelRunner.offerTasks(
                tasks.stream().<Runnable>map(task -> () -> runGuarded(task)).toList());
    }

    @Override
    public long getMinRoundIntervalMicros() {
        return roundClock.getMinIntervalMicros();
    }

    @Override
    public long getRoundIntervalMicros() {
        return roundClock.getIntervalMicros();
    }

    /** From now on, a busy thread reads {@code channel} only in its rounds. Call it on this thread. Idempotent. */
    public void paceReads(Channel channel) {
        cycles.paceReads(channel);
    }

    /** Runs {@code task} once, after all end-of-cycle tasks of the current cycle. */
    void runAtFlush(Runnable task) {
        cycles.runAtFlush(task);
    }

    /** Sets the size of the result of {@link #createChildLoops}. */
    public void setChildLoopCount(int count) {
        childLoopCount = count;
    }

    @Override
    public boolean lacksCpus() {
        return ThreadPinning.lacksCpus();
    }

    @Override
    public int getChildThreadCount() {
        ChildLoops loops = childLoops;
        return loops == null ? 0 : loops.getThreadCount();
    }

    /** {@inheritDoc} The loops must exist. */
    @Override
    public void runOnHelperLoop(Runnable work, Runnable callback) {
        Objects.requireNonNull(childLoops).getHelperLoop().execute(() -> {
            work.run();
            executeInline(() -> {
                cycles.markLateInput();
                callback.run();
            });
        });
    }

    /** {@inheritDoc} Call it once, on this thread. */
    @Override
    public void expectBurst() {
        ChildLoops loops = childLoops;
        if (loops != null) {
            loops.useAllThreads();
        }
    }

    @Override
    public List<Scheduler> createChildLoops(String name) {
        if (childLoops != null) {
            throw new IllegalStateException("Scheduler " + this.name + " already has child loops");
        }
        var loops = new ChildLoops(this, name, childLoopCount);
        childLoops = loops;
        return loops.getLoops();
    }

    @Override
    public Worker createWorker(String name) {
        return createWorker(name, this);
    }

    Worker createWorker(String name, Scheduler callbackScheduler) {
        var worker = new ThreadWorker(name, this, callbackScheduler);
        workers.add(worker);
        return worker;
    }

    /** {@inheritDoc} Only a scheduler's first one runs its tasks inline. */
    @Override
    public Worker createInlineWorker(String name) {
        if (inlineWorker != null) {
            return createWorker(name);
        }
        var worker = new InlineWorker(name, this, cycles);
        inlineWorker = worker;
        return worker;
    }

    /** Closes this thread's sockets and waits for the thread and its workers to end. Call it from another thread. */
    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        ChildLoops loops = childLoops;
        if (loops != null) {
            loops.close();
        }
        workers.forEach(ThreadWorker::close);
        parallelRunner.close();
        InlineWorker worker = inlineWorker;
        if (worker != null) {
            worker.close();
        }
    }

    /** Runs {@code task} now, and passes an exception that escapes it to the fatal error handler. */
    public void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error error) {
            fatalErrorHandler.accept(error);
        }
    }

    @Nullable
    ChildLoops getChildLoops() {
        return childLoops;
    }

    @Nullable
    InlineWorker getInlineWorker() {
        return inlineWorker;
    }

    void runAll(Queue<Runnable> tasks) {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            runGuarded(task);
        }
    }
}

package io.callswitch.transport;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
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

/**
 * A {@link Scheduler} on one thread that also serves sockets. A cycle first handles the peers' messages, timers and
 * submitted tasks, and flushes their output. Only then does it take new work from clients, if a round is due. A sync
 * comes last, when every socket has been flushed.
 */
public final class EventLoopScheduler implements Scheduler, AutoCloseable {
    private static final String PACING_HANDLER_NAME = "pacing";
    private static final RoundIntervals UNPACED = RoundIntervals.createFixed(0);
    private static final double UPSTREAM_LEAD_FRACTION = 0.25;
    private static final long MAX_GAP_DELAY_MICROS = 15_000;

    private final String name;
    private final CycleLoop eventLoop;
    private final Runnable cycleListener;
    private final RoundClock roundClock;
    private final RoundPacer pacer;
    private final RoundBarrier barrier;
    private final RoundGaps gaps;
    private final Consumer<Throwable> fatalErrorHandler;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Queue<Runnable> cycleEndTasks = new ArrayDeque<>();
    private final Queue<Runnable> roundEndTasks = new ArrayDeque<>();
    private final Queue<Runnable> roundSyncTasks = new ArrayDeque<>();
    private final Queue<Runnable> flushTasks = new ArrayDeque<>();
    private final Queue<Runnable> afterFlushTasks = new ArrayDeque<>();
    private final ParallelRunner parallelRunner;
    private final List<ThreadWorker> workers = new CopyOnWriteArrayList<>();
    private volatile @Nullable InlineWorker inlineWorker;
    private volatile @Nullable ChildLoops childLoops;
    private volatile int childLoopCount = 1;
    private volatile long cycleCount;
    private Release pendingRelease = Release.NONE;
    private long releaseDeadlineMicros;
    private boolean hasLateInput;

    /** The output that waits for the child loops. */
    private enum Release {
        NONE,
        ROUND,
        LATE
    }

    private EventLoopScheduler(
            String name,
            Runnable cycleListener,
            RoundIntervals intervals,
            @Nullable RoundClock coreClock,
            Consumer<Throwable> fatalErrorHandler) {
        this.name = name;
        this.cycleListener = cycleListener;
        this.roundClock = coreClock != null
                ? coreClock
                : new RoundClock(this::getMonotonicMicros, this::getWallMicros, intervals);
        this.pacer = new RoundPacer(roundClock, coreClock != null ? UPSTREAM_LEAD_FRACTION : 0);
        this.barrier = new RoundBarrier(roundClock, pacer);
        this.gaps = new RoundGaps(roundClock);
        this.fatalErrorHandler = fatalErrorHandler;
        this.parallelRunner =
                new ParallelRunner(name + "-helper", Runtime.getRuntime().availableProcessors());
        Runnable iteration = this::runIteration;
        this.eventLoop = new CycleLoop(name, () -> runGuarded(iteration));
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
        return cycleCount;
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
        cycleEndTasks.add(task);
    }

    @Override
    public void runAtRoundEnd(Runnable task) {
        roundEndTasks.add(task);
        pacer.requestRound();
    }

    @Override
    public void runAtRoundSync(Runnable task) {
        roundSyncTasks.add(task);
    }

    @Override
    public void runAfterFlush(Runnable task) {
        afterFlushTasks.add(task);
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
    public long getMinRoundIntervalMicros() {
        return roundClock.getMinIntervalMicros();
    }

    @Override
    public long getRoundIntervalMicros() {
        return roundClock.getIntervalMicros();
    }

    /** From now on, a busy thread reads {@code channel} only in its rounds. Call it on this thread. Idempotent. */
    public void paceReads(Channel channel) {
        if (channel.pipeline().get(PACING_HANDLER_NAME) != null) {
            return;
        }
        Sockets.limitReadsPerRound(channel);
        channel.closeFuture().addListener(_ -> eventLoop.getPoller().onClosed(channel));
        channel.pipeline().addFirst(PACING_HANDLER_NAME, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                context.fireChannelReadComplete();
                pacer.requestRound();
                if (pacer.isPaced()) {
                    eventLoop.getPoller().moveToPacedSet(channel);
                }
            }
        });
    }

    /** Runs {@code task} once, after all end-of-cycle tasks of the current cycle. */
    void runAtFlush(Runnable task) {
        flushTasks.add(task);
    }

    /** Sets the size of the result of {@link #createChildLoops}. */
    public void setChildLoopCount(int count) {
        childLoopCount = count;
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
                hasLateInput = true;
                callback.run();
            });
        });
    }

    /** {@inheritDoc} Call it once, on this thread. */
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
        var worker = new InlineWorker(name, this, eventLoop);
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

    boolean hasChildLoops() {
        return childLoops != null;
    }

    private void runIteration() {
        runCycle();
        InlineWorker worker = inlineWorker;
        if (worker != null && worker.canStartTask()) {
            worker.startTask();
            gaps.onSyncEnded();
            finishCycle();
        }
        cycleListener.run();
    }

    void runCycle() {
        eventLoop.pollSockets(getWaitDeadlineMicros());
        eventLoop.runTasks();
        runAll(cycleEndTasks);
        if (hasLateInput && pendingRelease != Release.NONE) {
            Objects.requireNonNull(childLoops).markInput();
        }
        hasLateInput = false;
        if (pendingRelease == Release.NONE) {
            if (pacer.tryStartRound()) {
                readClients();
                startRelease(Release.ROUND);
            } else if (barrier.needsLateRelease()) {
                startRelease(Release.LATE);
            }
        }
        if (pendingRelease != Release.NONE && canRelease()) {
            releaseOutput();
        }
        if (pendingRelease == Release.NONE && barrier.tryPass()) {
            finishCycle();
            runAll(roundSyncTasks);
        }
        finishCycle();
        long previousCycleCount = cycleCount;
        cycleCount = previousCycleCount + 1;
    }

    private long getWaitDeadlineMicros() {
        InlineWorker worker = inlineWorker;
        if (worker != null && worker.canStartTask()) {
            return getMonotonicMicros();
        }
        if (pendingRelease != Release.NONE) {
            return canRelease() ? getMonotonicMicros() : releaseDeadlineMicros;
        }
        if (!roundSyncTasks.isEmpty() && barrier.isOpen()) {
            return getMonotonicMicros();
        }
        return Math.min(pacer.getDeadlineMicros(), barrier.getDeadlineMicros());
    }

    private void readClients() {
        if (pacer.isPaced()) {
            finishCycle();
            barrier.setPhase(RoundBarrier.Phase.READING);
            ChildLoops loops = childLoops;
            if (loops == null || loops.tryStartRead()) {
                eventLoop.getPoller().pollPacedSet();
            } else {
                pacer.requestRound();
            }
            eventLoop.runTasks();
            runAll(cycleEndTasks);
        }
    }

    /** A loop that takes longer than half of the interval delays only its own output, to the next round. */
    private void startRelease(Release release) {
        pendingRelease = release;
        releaseDeadlineMicros = getMonotonicMicros() + roundClock.getIntervalMicros() / 2;
        ChildLoops loops = childLoops;
        if (loops != null) {
            loops.markInput();
        }
    }

    private boolean canRelease() {
        ChildLoops loops = childLoops;
        return loops == null || loops.hasFinishedInput() || getMonotonicMicros() >= releaseDeadlineMicros;
    }

    private void releaseOutput() {
        boolean late = pendingRelease == Release.LATE;
        pendingRelease = Release.NONE;
        if (!late) {
            pacer.closeRound();
            if (!pacer.isPaced()) {
                eventLoop.getPoller().clearPacedSet();
            }
        }
        barrier.setPhase(RoundBarrier.Phase.RELEASING);
        for (int remaining = roundEndTasks.size(); remaining > 0; remaining--) {
            runGuarded(roundEndTasks.remove());
        }
        runAll(cycleEndTasks);
        barrier.sendMarkers(late);
    }

    private void finishCycle() {
        // A flush can close a socket or make it writable, and the listeners can request more work.
        while (!cycleEndTasks.isEmpty() || !flushTasks.isEmpty() || !afterFlushTasks.isEmpty()) {
            runAll(cycleEndTasks);
            runAll(flushTasks);
            for (int remaining = afterFlushTasks.size(); remaining > 0; remaining--) {
                runGuarded(afterFlushTasks.remove());
            }
        }
    }

    void runAll(Queue<Runnable> tasks) {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            runGuarded(task);
        }
    }
}

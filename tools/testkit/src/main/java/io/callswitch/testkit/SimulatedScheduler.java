package io.callswitch.testkit;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A simulated thread. It is busy for a random time after each cycle, so that inputs also arrive in batches. */
final class SimulatedScheduler implements Scheduler {
    private static final DelayRange CYCLE_DURATION = new DelayRange(1, 64);
    private static final long MAX_ROUND_INTERVAL_MICROS = 2_000;
    private static final int MAX_PART_COUNT = 3;
    private static final int MAX_CHILD_LOOP_COUNT = 3;
    private static final DelayRange ROUND_INTERVAL = new DelayRange(100, MAX_ROUND_INTERVAL_MICROS);
    private static final DelayRange ROUND_SYNC_DELAY = new DelayRange(1, MAX_ROUND_INTERVAL_MICROS);

    private final Simulation simulation;
    private final SimulatedProcess process;
    private final RandomGenerator random;
    private final RandomGenerator partRandom = new SplittableRandom(0);
    private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> cycleEndTasks = new ArrayDeque<>();
    private final Runnable cycleTask = this::runCycle;
    private Runnable flushTask = () -> {};
    private boolean cycleScheduledOrRunning;
    private long busyUntilMicros;
    private long roundMicros;
    private boolean paused;
    private boolean endingRound;
    private boolean runningParts;

    SimulatedScheduler(Simulation simulation, SimulatedProcess process) {
        this.simulation = simulation;
        this.process = process;
        random = simulation.splitRandom();
    }

    @Override
    public long getMonotonicMicros() {
        return process.getMonotonicMicros();
    }

    @Override
    public boolean lacksCpus() {
        return process.getMachine().lacksCpus();
    }

    @Override
    public double sampleStealFraction() {
        return process.getMachine().getStealFraction();
    }

    @Override
    public long getBusyMicros() {
        return process.getMachine().getSaturatedMicros();
    }

    @Override
    public long getWallMicros() {
        return process.getMachine().getWallMicros();
    }

    @Override
    public RandomGenerator getRandom() {
        requireOwnThread();
        return random;
    }

    @Override
    public void execute(Runnable task) {
        requireOwnThread();
        readyTasks.add(task);
        requestCycle();
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        requireOwnThread();
        return new ScheduledTask(delayMicros, task);
    }

    @Override
    public void runAtCycleEnd(Runnable task) {
        requireOwnThread();
        cycleEndTasks.add(task);
        requestCycle();
    }

    @Override
    public void runAtRoundEnd(Runnable task) {
        long nowMicros = simulation.getNowMicros();
        if (nowMicros > roundMicros) {
            roundMicros = Math.max(nowMicros, roundMicros + ROUND_INTERVAL.drawMicros(random));
        }
        if (roundMicros == nowMicros && !endingRound) {
            runAtCycleEnd(() -> runRoundTask(task));
        } else {
            schedule(Math.max(1, roundMicros - nowMicros), () -> runAtCycleEnd(() -> runRoundTask(task)));
        }
    }

    @Override
    public void runAtRoundSync(Runnable task) {
        if (random.nextBoolean()) {
            runAtCycleEnd(task);
        } else {
            schedule(ROUND_SYNC_DELAY.drawMicros(random), () -> runAtCycleEnd(task));
        }
    }

    @Override
    public void runAfterFlush(Runnable task) {
        if (partRandom.nextBoolean()) {
            runAtCycleEnd(task);
        } else {
            execute(task);
        }
    }

    /** Ignores the estimate, so that light traffic runs both undivided and divided. */
    @Override
    public int countParallelParts(long estimatedMicros) {
        return partRandom.nextInt(1, MAX_PART_COUNT + 1);
    }

    @Override
    public void runInParallel(int partCount, IntConsumer part) {
        runningParts = true;
        int firstIndex = partRandom.nextInt(partCount);
        for (int offset = 0; offset < partCount; offset++) {
            part.accept((firstIndex + offset) % partCount);
        }
        runningParts = false;
    }

    private void requireOwnThread() {
        if (runningParts) {
            throw new IllegalStateException("A part of runInParallel used its scheduler, which is not thread-safe");
        }
    }

    @Override
    public long getRoundIntervalMicros() {
        return MAX_ROUND_INTERVAL_MICROS;
    }

    private void runRoundTask(Runnable task) {
        endingRound = true;
        task.run();
        endingRound = false;
    }

    /** Draws the count for each process, so that it differs between nodes and between restarts. */
    @Override
    public List<Scheduler> createChildLoops(String name) {
        return Stream.generate(process::createChildLoop)
                .limit(random.nextInt(1, MAX_CHILD_LOOP_COUNT + 1))
                .toList();
    }

    @Override
    public Worker createWorker(String name) {
        return process.createWorker(this);
    }

    void setFlushTask(Runnable task) {
        flushTask = task;
    }

    void setPaused(boolean newPaused) {
        paused = newPaused;
        requestCycle();
    }

    private boolean isRunnable() {
        return !paused && process.isRunnable();
    }

    int getReadyTaskCount() {
        return readyTasks.size();
    }

    /** Like {@link #execute}, but an idle thread runs the cycle inside this call. The caller is not in any cycle. */
    void handleInput(Runnable task) {
        readyTasks.add(task);
        if (!cycleScheduledOrRunning && simulation.getNowMicros() >= busyUntilMicros) {
            cycleScheduledOrRunning = true;
            runCycle();
        } else {
            requestCycle();
        }
    }

    void requestCycle() {
        if (!cycleScheduledOrRunning && isRunnable()) {
            cycleScheduledOrRunning = true;
            simulation.schedule(busyUntilMicros - simulation.getNowMicros(), cycleTask);
        }
    }

    private void runCycle() {
        try {
            for (int taskCount = readyTasks.size(); taskCount > 0 && isRunnable(); taskCount--) {
                readyTasks.remove().run();
            }
            while (!cycleEndTasks.isEmpty() && isRunnable()) {
                cycleEndTasks.remove().run();
            }
        } catch (RuntimeException | PowerLossError cause) {
            process.handleFailure(cause);
        }
        busyUntilMicros = simulation.getNowMicros() + CYCLE_DURATION.drawMicros(random);
        cycleScheduledOrRunning = false;
        if (isRunnable()) {
            flushTask.run();
        }
        if (!readyTasks.isEmpty()) {
            requestCycle();
        }
    }

    /** A timer that can still be cancelled while it waits among the ready tasks. */
    private final class ScheduledTask implements Timer, Runnable {
        private final Runnable task;
        private final Timer event;
        private boolean cancelled;

        ScheduledTask(long delayMicros, Runnable task) {
            this.task = task;
            event = simulation.schedule(delayMicros, () -> handleInput(this));
        }

        @Override
        public void run() {
            if (!cancelled) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
            event.cancel();
        }
    }
}

package io.callswitch.runtime;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One logical thread with its time and randomness. The thread runs in cycles: it handles the inputs that are ready,
 * runs the end-of-cycle tasks and then flushes its sockets. Only {@link #execute} and {@link #getMonotonicMicros} may be called from another thread.
 *
 * <p>An exception that escapes a task stops the node and keeps its data.
 */
public interface Scheduler {
    /** Returns a time that never decreases. Its origin is arbitrary and differs between processes. */
    long getMonotonicMicros();

    /** Returns the time since the Unix epoch, which may jump in either direction. */
    long getWallMicros();

    /** Returns the total time in which this thread was not waiting for input or for a sync, or 0 if that is not measured. */
    default long getBusyMicros() {
        return 0;
    }

    /** Returns the part of the machine's demand for CPU time that its host has withheld since the previous call, or 0 if that is not measured. */
    default double sampleStealFraction() {
        return 0;
    }

    RandomGenerator getRandom();

    /** Runs {@code task} on this thread, after the tasks that the calling thread submitted earlier. */
    void execute(Runnable task);

    /** Like {@link #execute}, but may run {@code task} inside this call if the caller is on this thread. */
    default void executeInline(Runnable task) {
        execute(task);
    }

    /** Runs {@code task} once, no sooner than {@code delayMicros} from now. */
    Timer schedule(long delayMicros, Runnable task);

    /**
     * Runs {@code task} once at the end of the current cycle, which is where batches are closed. A task that is added
     * by an end-of-cycle task runs in the same cycle.
     */
    void runAtCycleEnd(Runnable task);

    /**
     * Runs {@code task} once at the end of the next round. A round is a cycle in which the thread takes new work from
     * clients. An idle thread starts one at once, and a busy one at a fixed interval. A task that is added by an
     * end-of-round task waits for the following round.
     */
    default void runAtRoundEnd(Runnable task) {
        runAtCycleEnd(task);
    }

    /**
     * Runs {@code task} once, when a round has ended and the peers' entries of the same round have arrived, so that one
     * sync covers them all. An idle thread does not wait for a round.
     */
    default void runAtRoundSync(Runnable task) {
        runAtCycleEnd(task);
    }

    /** Runs {@code task} once, after the output of the end-of-cycle tasks has left, for work that must not delay it. */
    default void runAfterFlush(Runnable task) {
        runAtCycleEnd(task);
    }

    /** Returns into how many parts to divide work of {@code estimatedMicros}, or 1 if other threads would not pay. */
    default int countParallelParts(long estimatedMicros) {
        return 1;
    }

    /**
     * Runs {@code part} for each index below {@code partCount}, in any order and on any threads, and returns when all have
     * finished. A part may read this thread's state, but must not change anything that another part uses.
     */
    default void runInParallel(int partCount, IntConsumer part) {
        IntStream.range(0, partCount).forEach(part);
    }

    /**
     * Offers {@code tasks} to idle threads, and need not wait for them. They may run in any order, at any later time or never, so
     * they may only compute thread-safe results that this thread would otherwise compute itself.
     */
    default void offerToHelpers(List<Runnable> tasks) {
        tasks.forEach(Runnable::run);
    }

    /** Runs {@code task}, which is not urgent, at once on an idle thread, and otherwise within a few rounds, between two of them. */
    default void runBetweenRounds(Runnable task) {
        task.run();
    }

    /** Returns the lowest result of {@link #getRoundIntervalMicros}. */
    default long getMinRoundIntervalMicros() {
        return getRoundIntervalMicros();
    }

    /** Returns the interval between this thread's rounds while it is busy, which may follow its load. */
    default long getRoundIntervalMicros() {
        return 0;
    }

    /**
     * Like {@link #createWorker}, for tasks that normally block for less than a round. They may run on this thread,
     * between two cycles. Cycles continue during a task that takes much longer.
     */
    default Worker createInlineWorker(String name) {
        return createWorker(name);
    }

    /**
     * Creates as many logical threads as this process devotes to work that divides into independent parts. They have no sockets, and
     * may run at the same time as this thread and as each other. A round of this thread waits briefly for the tasks that it gave them.
     */
    default List<Scheduler> createChildLoops(String name) {
        return List.of(this);
    }

    /** Announces work for the child loops that would be over before their measured load showed it. */
    default void expectBurst() {}

    /** Returns whether other processes leave this one about one CPU or less. Any thread may call this. */
    default boolean lacksCpus() {
        return false;
    }

    /** Returns how many other threads now run this one's child loops. */
    default int getChildThreadCount() {
        return 0;
    }

    /** Runs {@code work} on a thread beside the child loops, and then {@code callback} on this thread. A round waits for both, and for what the callback gives the loops. */
    default void runOnHelperLoop(Runnable work, Runnable callback) {
        work.run();
        execute(callback);
    }

    /** Creates a thread for blocking or long work, whose callbacks run on this scheduler. */
    Worker createWorker(String name);

    /** Runs {@code task} repeatedly, {@code intervalMicros} apart, for the life of the process. */
    default void scheduleRepeating(long intervalMicros, Runnable task) {
        schedule(intervalMicros, () -> {
            task.run();
            scheduleRepeating(intervalMicros, task);
        });
    }

    /** A scheduled task. */
    interface Timer {
        /** Prevents the task from running. Has no effect once it has run. */
        void cancel();
    }
}

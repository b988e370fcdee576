package io.callswitch.transport;

import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Holds the work that waits for a thread's next round, and allows one round per interval. Intervals start at multiples
 * of their length on the wall clock, so the rounds of different nodes share their followers' wake-ups and syncs. Only
 * efficiency depends on that clock.
 */
final class RoundPacer {
    final Queue<Runnable> readTasks = new ArrayDeque<>();
    final Queue<Runnable> startTasks = new ArrayDeque<>();
    final Queue<Runnable> endTasks = new ArrayDeque<>();

    private final Scheduler scheduler;
    private final long intervalMicros;
    private long nextRoundMicros;

    RoundPacer(Scheduler scheduler, long intervalMicros) {
        this.scheduler = scheduler;
        this.intervalMicros = intervalMicros;
        this.nextRoundMicros = scheduler.getMonotonicMicros();
    }

    boolean isEnabled() {
        return intervalMicros > 0;
    }

    boolean hasTasks() {
        return !readTasks.isEmpty() || !startTasks.isEmpty() || !endTasks.isEmpty();
    }

    /** Returns the time until the next round may start, which is not positive if it may start now. */
    long getDelayNanos() {
        return TimeUnit.MICROSECONDS.toNanos(nextRoundMicros - scheduler.getMonotonicMicros());
    }

    /** Returns the monotonic time at which the current interval ends. */
    long getIntervalEndMicros() {
        long elapsedMicros = Math.floorMod(scheduler.getWallMicros(), intervalMicros);
        return scheduler.getMonotonicMicros() + intervalMicros - elapsedMicros;
    }

    void delayNextRound(long monotonicMicros) {
        nextRoundMicros = monotonicMicros;
    }
}

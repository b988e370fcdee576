package io.callswitch.bench.traffic;

import io.callswitch.bench.measurement.RunClock;
import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Runs one generator thread's tasks at times on the run's clock, until it is stopped. */
final class Timers {
    private static final long BUCKET_MICROS = 10_000;

    private final Scheduler scheduler;
    private final RunClock clock;
    /** Each live call has a timer. They enter the scheduler's heap only when they are nearly due, so that it fits in the cache. */
    private final Long2ObjectMap<List<Timer>> laterTimersByBucket = new Long2ObjectOpenHashMap<>();

    private long firstLaterBucket;
    private boolean stopped;

    private record Timer(long micros, Runnable task) {}

    Timers(Scheduler scheduler, RunClock clock) {
        this.scheduler = scheduler;
        this.clock = clock;
        scheduleNearTimers();
    }

    long getMicros() {
        return clock.getMicros();
    }

    void scheduleAt(long micros, Runnable task) {
        if (micros >= firstLaterBucket * BUCKET_MICROS) {
            laterTimersByBucket
                    .computeIfAbsent(micros / BUCKET_MICROS, _ -> new ArrayList<>())
                    .add(new Timer(micros, task));
            return;
        }
        Runnable guarded = () -> {
            // An action of the measurement is sent however late this thread is.
            if (!stopped || clock.isMeasured(micros)) {
                task.run();
            }
        };
        long delayMicros = micros - clock.getMicros();
        if (delayMicros > 0) {
            scheduler.schedule(delayMicros, guarded);
        } else {
            scheduler.execute(guarded);
        }
    }

    void stop() {
        stopped = true;
    }

    private void scheduleNearTimers() {
        while (firstLaterBucket <= clock.getMicros() / BUCKET_MICROS + 2) {
            Objects.requireNonNullElse(laterTimersByBucket.remove(firstLaterBucket++), List.<Timer>of())
                    .forEach(timer -> scheduleAt(timer.micros(), timer.task()));
        }
        scheduler.schedule(BUCKET_MICROS, this::scheduleNearTimers);
    }
}

package io.callswitch.bench.traffic;

import io.callswitch.bench.measurement.RunClock;
import io.callswitch.runtime.Scheduler;

/** Runs one generator thread's tasks at times on the run's clock, until it is stopped. */
final class Timers {
    private final Scheduler scheduler;
    private final RunClock clock;
    private boolean stopped;

    Timers(Scheduler scheduler, RunClock clock) {
        this.scheduler = scheduler;
        this.clock = clock;
    }

    long getMicros() {
        return clock.getMicros();
    }

    void scheduleAt(long micros, Runnable task) {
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
}

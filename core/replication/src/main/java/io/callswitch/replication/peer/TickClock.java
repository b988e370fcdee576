package io.callswitch.replication.peer;

import io.callswitch.runtime.Scheduler;

/** A clock that stops while a tick is overdue, so that a local pause of any length counts as at most one tick. */
final class TickClock {
    private final Scheduler scheduler;
    private final long tickMicros;
    private long lastTickMonotonicMicros;
    private long lastTickMicros;

    TickClock(Scheduler scheduler, long tickMicros) {
        this.scheduler = scheduler;
        this.tickMicros = tickMicros;
        this.lastTickMonotonicMicros = scheduler.getMonotonicMicros();
    }

    long getMicros() {
        return lastTickMicros + Math.min(scheduler.getMonotonicMicros() - lastTickMonotonicMicros, tickMicros);
    }

    /** Returns the time at which the clock stops until the next tick. */
    long getLimitMicros() {
        return lastTickMicros + tickMicros;
    }

    void onTick() {
        lastTickMicros = getMicros();
        lastTickMonotonicMicros = scheduler.getMonotonicMicros();
    }
}

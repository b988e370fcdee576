package io.callswitch.delivery.stream;

import io.callswitch.runtime.Scheduler;

/** Runs a task whenever a stream has sent nothing for an interval. */
final class HeartbeatTimer {
    private final Scheduler scheduler;
    private final long intervalMicros;
    private final Runnable onIdle;
    private Scheduler.Timer timer = () -> {};
    private long lastSendMicros;

    HeartbeatTimer(Scheduler scheduler, long intervalMicros, Runnable onIdle) {
        this.scheduler = scheduler;
        this.intervalMicros = intervalMicros;
        this.onIdle = onIdle;
    }

    void restart() {
        cancel();
        lastSendMicros = scheduler.getMonotonicMicros();
        scheduleCheck();
    }

    void cancel() {
        timer.cancel();
    }

    void recordSend(long nowMicros) {
        lastSendMicros = nowMicros;
    }

    /** Deadlines are rounded up to a tenth of the interval, so that idle streams share wake-ups. */
    private void scheduleCheck() {
        long stepMicros = Math.ceilDiv(intervalMicros, 10);
        long deadlineMicros = Math.ceilDiv(lastSendMicros + intervalMicros, stepMicros) * stepMicros;
        timer = scheduler.schedule(Math.max(0, deadlineMicros - scheduler.getMonotonicMicros()), this::checkIdleness);
    }

    private void checkIdleness() {
        long nowMicros = scheduler.getMonotonicMicros();
        if (nowMicros - lastSendMicros >= intervalMicros) {
            lastSendMicros = nowMicros;
            onIdle.run();
        }
        scheduleCheck();
    }
}

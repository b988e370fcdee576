package io.callswitch.launcher;

import io.callswitch.runtime.TokenBucket;
import io.callswitch.server.ProcessLifecycle;
import io.callswitch.transport.EventLoopScheduler;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Starts the event loops of trunks and load generators, which have no rounds. */
public final class ClientSchedulers {
    static final long DEFAULT_CYCLE_INTERVAL_MICROS = 500;

    private static final int BURST_CYCLE_COUNT = 16;

    private ClientSchedulers() {}

    /** Starts an event loop that batches its wake-ups under load. An exception that escapes a task ends the process. */
    public static EventLoopScheduler startScheduler(String name) {
        return startScheduler(name, DEFAULT_CYCLE_INTERVAL_MICROS);
    }

    public static EventLoopScheduler startScheduler(String name, long cycleIntervalMicros) {
        var cycleTokens = new TokenBucket(BURST_CYCLE_COUNT, TimeUnit.MICROSECONDS.toNanos(cycleIntervalMicros));
        // A parked thread is not in epoll_wait, so neither packets nor submitted tasks cost a wake-up.
        return EventLoopScheduler.startWithCycleListener(
                name,
                () -> LockSupport.parkNanos(cycleTokens.reserveToken(System.nanoTime())),
                ProcessLifecycle::haltAfterFatalError);
    }
}

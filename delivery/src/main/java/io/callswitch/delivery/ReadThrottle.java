package io.callswitch.delivery;

import io.callswitch.runtime.FairQueue;
import io.callswitch.runtime.Scheduler;

/**
 * Limits the rate at which one loop handles its consumers' input. Past the limit, reads wait, and applications take turns.
 * A socket is not read while one of its reads waits, so a flood of acknowledgments stays with its sender.
 */
public final class ReadThrottle {
    /** About 70,000 acknowledgments a second. */
    static final int BYTES_PER_MICROSECOND = 4;

    /** A system call costs about as much as parsing this many bytes. */
    private static final int READ_OVERHEAD_BYTES = 128;

    private static final int TOTAL_TO_INPUT_TIME_RATIO = 3;
    private static final long MAX_CHARGE_MICROS = 200_000;
    private static final long BURST_MICROS = 10_000;
    private static final long MIN_DELAY_MICROS = 1000;

    private final Scheduler scheduler;
    private final FairQueue<Read> waitingReads = new FairQueue<>();
    private boolean timerScheduled;

    /** The time by which the reads so far are within the rate. */
    private long nextReadMicros = Long.MIN_VALUE;

    private record Read(int byteCount, Runnable handler) {}

    ReadThrottle(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs {@code handler} in its turn, which may be before this method returns. */
    public void submitRead(String application, int byteCount, Runnable handler) {
        waitingReads.addLast(application, new Read(byteCount, handler));
        handleReads();
    }

    private void handleReads() {
        long nowMicros = scheduler.getMonotonicMicros();
        while (!timerScheduled && !waitingReads.isEmpty()) {
            if (nextReadMicros <= nowMicros) {
                Read read = waitingReads.removeNext();
                nextReadMicros = Math.max(nextReadMicros, nowMicros - BURST_MICROS);
                long startMicros = scheduler.getMonotonicMicros();
                read.handler().run();
                // A thread that is slower than the rate, as before its code is compiled, would otherwise never pause.
                nextReadMicros += Math.max(
                        (read.byteCount() + READ_OVERHEAD_BYTES) / BYTES_PER_MICROSECOND,
                        Math.min(
                                MAX_CHARGE_MICROS,
                                TOTAL_TO_INPUT_TIME_RATIO * (scheduler.getMonotonicMicros() - startMicros)));
            } else {
                timerScheduled = true;
                scheduler.schedule(Math.max(MIN_DELAY_MICROS, nextReadMicros - nowMicros), () -> {
                    timerScheduled = false;
                    handleReads();
                });
            }
        }
    }
}

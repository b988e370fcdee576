package io.callswitch.delivery;

import io.callswitch.runtime.FairQueue;
import io.callswitch.runtime.Scheduler;
import java.util.function.IntSupplier;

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
    private final FairQueue<IntSupplier> waitingReads = new FairQueue<>();
    private boolean timerScheduled;

    /** The time by which the reads so far are within the rate. */
    private long nextReadMicros = Long.MIN_VALUE;

    ReadThrottle(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs {@code handler} in its turn, which may be before this method returns. It returns the number of bytes handled, which is 0 if its socket has closed. */
    public void submitRead(String application, IntSupplier handler) {
        waitingReads.addLast(application, handler);
        handleReads();
    }

    private void handleReads() {
        long nowMicros = scheduler.getMonotonicMicros();
        while (!timerScheduled && !waitingReads.isEmpty()) {
            if (nextReadMicros <= nowMicros) {
                nextReadMicros =
                        Math.max(nextReadMicros, nowMicros - BURST_MICROS) + runHandler(waitingReads.removeNext());
            } else {
                timerScheduled = true;
                scheduler.schedule(Math.max(MIN_DELAY_MICROS, nextReadMicros - nowMicros), () -> {
                    timerScheduled = false;
                    handleReads();
                });
            }
        }
    }

    /** Returns the read's cost in microseconds. */
    private long runHandler(IntSupplier handler) {
        long startMicros = scheduler.getMonotonicMicros();
        int byteCount = handler.getAsInt();
        // A thread that is slower than the rate, as before its code is compiled, would otherwise never pause.
        long timeChargeMicros = TOTAL_TO_INPUT_TIME_RATIO * (scheduler.getMonotonicMicros() - startMicros);
        return Math.max(
                (byteCount + READ_OVERHEAD_BYTES) / BYTES_PER_MICROSECOND,
                Math.min(timeChargeMicros, MAX_CHARGE_MICROS));
    }
}

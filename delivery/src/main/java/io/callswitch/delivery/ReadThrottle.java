package io.callswitch.delivery;

import io.callswitch.runtime.FairQueue;
import io.callswitch.runtime.Scheduler;

/**
 * Limits the rate at which one loop reads its consumers' sockets. Past the limit, a socket pauses after each read, and
 * applications resume theirs in turn. A flood of acknowledgments then waits in the sender's socket.
 */
public final class ReadThrottle {
    /** About 90,000 acknowledgments a second, which take a fifth of a core to parse. */
    static final int BYTES_PER_MICROSECOND = 4;

    /** A system call costs about as much as parsing this many bytes. */
    private static final int READ_OVERHEAD_BYTES = 128;

    private static final long BURST_MICROS = 50_000;
    private static final long MAX_DELAY_MICROS = 250_000;
    private static final int MIN_DISCARDED_BYTES = 4096;
    private static final int SOCKETS_PER_STEP = 8;
    private static final long STEP_INTERVAL_MICROS = 500;

    private final Scheduler scheduler;
    private final FairQueue<Input> pausedSockets = new FairQueue<>();

    /** The time by which the reads so far are within the rate. */
    private long nextReadMicros;

    ReadThrottle(Scheduler scheduler) {
        this.scheduler = scheduler;
        nextReadMicros = scheduler.getMonotonicMicros() - BURST_MICROS;
    }

    /** {@code onChanged} runs whenever the result of {@link Input#isPaused} has changed. */
    public Input addInput(String application, Runnable onChanged) {
        return new Input(application, onChanged);
    }

    private long getDelayMicros() {
        return nextReadMicros - scheduler.getMonotonicMicros();
    }

    private void scheduleStep() {
        scheduler.schedule(Math.max(STEP_INTERVAL_MICROS, getDelayMicros()), this::resumeSockets);
    }

    private void resumeSockets() {
        for (int count = 0; count < SOCKETS_PER_STEP && !pausedSockets.isEmpty() && getDelayMicros() <= 0; count++) {
            pausedSockets.removeNext().setPaused(false);
        }
        if (!pausedSockets.isEmpty()) {
            scheduleStep();
        }
    }

    /** The input of one consumer. */
    public final class Input {
        private final String application;
        private final Runnable onChanged;
        private boolean paused;

        private Input(String application, Runnable onChanged) {
            this.application = application;
            this.onChanged = onChanged;
        }

        public boolean isPaused() {
            return paused;
        }

        /**
         * Counts a read. Returns false if the caller must discard it and close the socket: a socket that either side has
         * closed is read to its end even while paused, and thousands may close at once.
         */
        public boolean admitRead(int byteCount) {
            if (paused && byteCount >= MIN_DISCARDED_BYTES && getDelayMicros() > MAX_DELAY_MICROS / 2) {
                return false;
            }
            nextReadMicros = scheduler.getMonotonicMicros()
                    + Math.clamp(getDelayMicros(), -BURST_MICROS, MAX_DELAY_MICROS)
                    + (byteCount + READ_OVERHEAD_BYTES) / BYTES_PER_MICROSECOND;
            if (!paused && getDelayMicros() > 0) {
                if (pausedSockets.isEmpty()) {
                    scheduleStep();
                }
                pausedSockets.addLast(application, this);
                setPaused(true);
            }
            return true;
        }

        private void setPaused(boolean paused) {
            this.paused = paused;
            onChanged.run();
        }
    }
}

package io.callswitch.bench.measurement;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The one clock of a run, in microseconds from its start, and the interval that is measured. Thread-safe. */
public final class RunClock {
    public static final long MICROS_PER_SECOND = 1_000_000;

    /** Small enough that a difference from it cannot overflow. */
    private static final long NEVER_MICROS = Long.MAX_VALUE / 2;

    private final long startNanos;
    private final ActionTagCodec tagCodec = new ActionTagCodec((char) new SecureRandom().nextInt());
    private volatile long measurementStartMicros = NEVER_MICROS;
    private volatile long measurementEndMicros = NEVER_MICROS;

    public RunClock() {
        this(Instant.now());
    }

    /** The clock is negative before {@code startTime}. */
    public RunClock(Instant startTime) {
        startNanos =
                System.nanoTime() + Duration.between(Instant.now(), startTime).toNanos();
    }

    public static long toMicros(double seconds) {
        return (long) (seconds * MICROS_PER_SECOND);
    }

    public static int toSecondIndex(long micros) {
        return (int) (micros / MICROS_PER_SECOND);
    }

    public long getMicros() {
        return (System.nanoTime() - startNanos) / 1_000;
    }

    public ActionTagCodec getTagCodec() {
        return tagCodec;
    }

    public void startMeasurement() {
        measurementStartMicros = getMicros();
    }

    public void endMeasurement() {
        measurementEndMicros = getMicros();
    }

    public boolean isMeasured(long micros) {
        return countIfMeasured(micros) == 1;
    }

    /** Returns 1 or 0, with no branch; see {@link MeasuredOnly}. */
    public int countIfMeasured(long micros) {
        return (int) ((~(micros - measurementStartMicros) & (micros - measurementEndMicros)) >>> (Long.SIZE - 1));
    }

    /** Returns the length of the measurement, which must have ended. */
    public double getMeasuredSeconds() {
        return (double) (measurementEndMicros - measurementStartMicros) / MICROS_PER_SECOND;
    }

    public void sleepUntil(long micros) {
        while (getMicros() < micros) {
            if (Thread.currentThread().isInterrupted()) {
                throw new CancellationException("The run was interrupted");
            }
            LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(micros - getMicros()));
        }
    }

    public void sleepFor(double seconds) {
        sleepUntil(getMicros() + toMicros(seconds));
    }
}

package io.callswitch.launcher;

import java.time.Duration;

/** One direction of a node's link, which all its connections share. Thread-safe. */
final class SlowLink {
    // Unused time up to this length stays available, so that late timers do not lower the rate.
    private static final long BURST_NANOS = 2_000_000;

    final long delayNanos;
    private final double nanosPerByte;
    private long busyUntilNanos = Long.MIN_VALUE;

    /** {@code mbitPerSecond} may be infinite. */
    SlowLink(double mbitPerSecond, Duration delay) {
        nanosPerByte = Byte.SIZE * 1e3 / mbitPerSecond;
        delayNanos = delay.toNanos();
    }

    /** Queues {@code byteCount} bytes, and returns the nanoseconds from {@code nowNanos} until they are transmitted. */
    synchronized long reserveBytes(int byteCount, long nowNanos) {
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos - BURST_NANOS) + (long) (byteCount * nanosPerByte);
        return Math.max(0, busyUntilNanos - nowNanos);
    }
}

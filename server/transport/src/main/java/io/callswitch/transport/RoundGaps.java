package io.callswitch.transport;

/**
 * Predicts when a busy thread is between two rounds, so that periodic work delays no event. A round's last work follows its
 * sync, at a phase that differs between the roles.
 */
final class RoundGaps {
    /** The acknowledgments and the output that follow a sync take about this fraction of the interval. */
    private static final double OUTPUT_FRACTION = 1.0 / 6;

    private final RoundClock clock;
    private long syncEndMicros = Long.MIN_VALUE / 2;
    private long reservedMicros = Long.MIN_VALUE / 2;

    RoundGaps(RoundClock clock) {
        this.clock = clock;
    }

    void onSyncEnded() {
        syncEndMicros = clock.getMonotonicMicros();
    }

    /** Returns the delay until the next gap that has no work yet, at most {@code maxDelayMicros}, or 0 if the thread is not busy. */
    long reserveGap(long maxDelayMicros) {
        long nowMicros = clock.getMonotonicMicros();
        long intervalMicros = clock.getIntervalMicros();
        if (nowMicros - syncEndMicros >= 2 * intervalMicros) {
            return 0;
        }
        long earliestMicros = Math.max(nowMicros, reservedMicros + intervalMicros / 2);
        long gapMicros = syncEndMicros + (long) (OUTPUT_FRACTION * intervalMicros);
        reservedMicros = Math.min(
                earliestMicros + Math.floorMod(gapMicros - earliestMicros, intervalMicros), nowMicros + maxDelayMicros);
        return reservedMicros - nowMicros;
    }
}

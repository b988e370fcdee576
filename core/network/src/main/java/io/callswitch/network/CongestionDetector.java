package io.callswitch.network;

/**
 * Detects a link that still delivers, but behind a long queue, as does one between sites that is short of bandwidth. It times one probe
 * at a time.
 */
final class CongestionDetector {
    private static final int PROBE_INTERVAL_TICKS = 5;
    private static final int CONGESTED_TICKS = 4;

    /** The first probe that has no answer, or 0. */
    private long probeNumber;

    private int elapsedTicks;

    /** Returns whether a probe is due. A late one is repeated on each tick, so that its loss does not count as a queue. */
    boolean onTick() {
        elapsedTicks++;
        return elapsedTicks >= (probeNumber == 0 ? PROBE_INTERVAL_TICKS : 2);
    }

    void recordProbe(long number) {
        if (probeNumber == 0) {
            probeNumber = number;
            elapsedTicks = 0;
        }
    }

    void recordAnswer(long number) {
        if (probeNumber != 0 && number >= probeNumber) {
            reset();
        }
    }

    void reset() {
        probeNumber = 0;
        elapsedTicks = 0;
    }

    boolean isCongested() {
        return probeNumber != 0 && elapsedTicks >= CONGESTED_TICKS;
    }
}

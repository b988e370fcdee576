package io.callswitch.transport;

import io.callswitch.runtime.TokenBucket;

/**
 * Decides when a thread's rounds start. While they are rare, each starts as soon as it has work. Otherwise the thread is
 * paced: they start at multiples of the interval on the {@link RoundClock}, so that the rounds of different nodes share their
 * wake-ups and syncs.
 */
final class RoundPacer {
    private static final int BURST_ROUND_COUNT = 8;
    private static final int INTERVALS_PER_UNPACED_ROUND = 4;
    private static final int MAX_EMPTY_ROUND_COUNT = 4;

    private final RoundClock clock;
    private final double leadFraction;
    private final TokenBucket unpacedRounds;
    private boolean paced;
    private boolean requested;
    private int emptyRoundCount;
    private long roundTime;
    private long nextRoundTime;
    private long deadlineMicros;

    /** Paced rounds start {@code leadFraction} of the interval before its multiples. */
    RoundPacer(RoundClock clock, double leadFraction) {
        this.clock = clock;
        this.leadFraction = leadFraction;
        this.unpacedRounds =
                new TokenBucket(BURST_ROUND_COUNT, INTERVALS_PER_UNPACED_ROUND * clock.getIntervalMicros());
    }

    boolean isPaced() {
        return paced;
    }

    /** Returns the nominal time of the latest round, in microseconds. It is equal on all nodes for a paced round. */
    long getRoundTime() {
        return roundTime;
    }

    /** Returns the nominal time of the next round, or 0 if the thread is not paced. */
    long getNextRoundTime() {
        return paced ? nextRoundTime : 0;
    }

    /** Returns the monotonic time at which {@link #tryStartRound} must be called again. */
    long getDeadlineMicros() {
        if (paced) {
            return deadlineMicros;
        }
        return requested ? clock.getMonotonicMicros() : CycleLoop.NO_DEADLINE;
    }

    /** Records that the current round, or else the next one, has work. */
    void requestRound() {
        requested = true;
    }

    boolean tryStartRound() {
        if (!paced && !requested) {
            return false;
        }
        long nowMicros = clock.getMonotonicMicros();
        if (paced) {
            if (nowMicros < deadlineMicros) {
                return false;
            }
            scheduleNextRound(nowMicros);
        } else if (unpacedRounds.tryAcquire(nowMicros)) {
            roundTime = clock.getTimeMicros();
        } else {
            paced = true;
            scheduleNextRound(nowMicros);
        }
        return true;
    }

    /** Ends the current round's input. */
    void closeRound() {
        emptyRoundCount = requested ? 0 : emptyRoundCount + 1;
        requested = false;
        paced &= emptyRoundCount < MAX_EMPTY_ROUND_COUNT;
    }

    private void scheduleNextRound(long nowMicros) {
        long intervalMicros = clock.getIntervalMicros();
        long wallMicros = clock.getTimeMicros() + (long) (leadFraction * intervalMicros);
        // The two clocks are not read at the same instant, so a round can start just before its time.
        roundTime = Math.floorDiv(wallMicros + intervalMicros / 8, intervalMicros) * intervalMicros;
        nextRoundTime = roundTime + intervalMicros;
        deadlineMicros = nowMicros + nextRoundTime - wallMicros;
    }
}

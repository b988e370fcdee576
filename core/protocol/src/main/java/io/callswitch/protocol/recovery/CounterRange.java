package io.callswitch.protocol.recovery;

import java.util.random.RandomGenerator;

/**
 * Chooses the base above which a counter continues in a new cluster or generation. Nothing that survives records the
 * values that a deleted cluster or a lost replica has used, so the base follows the wall clock: a counter that takes
 * less than one value per clock tick on average never passes the clock, and a later base is above all of its values.
 *
 * <p>A counter that has jumped ahead of the clock stores that distance as its <em>lead</em>. The invariant is
 * {@code value <= ticks + lead}.
 */
public enum CounterRange {
    /** Below 2^53, which every JSON parser reads exactly. */
    OFFSETS(1, 1L << 53),
    /** Below 2^46, so that a shard and a call number fit in one {@code long}. */
    CALL_NUMBERS(100, 1L << 46);

    /** More than 5 days at the highest average rate. */
    private static final long MARGIN_MICROS = 500_000_000_000L;

    private final long tickMicros;
    /** Leaves room for two margins in each of {@link Generation#MAX_RECOVERY_COUNT} recoveries. */
    private final long maxClockBase;

    CounterRange(long tickMicros, long limit) {
        this.tickMicros = tickMicros;
        this.maxClockBase = limit / 4 * 3;
    }

    /**
     * Returns a base above {@code highestValue}, the highest value that is known to be used. A clock that contradicts
     * the invariant is wrong. The base is then a margin above {@code highestValue}, plus a random distance that
     * separates two restores of one copy.
     */
    public long chooseBase(long highestValue, long lead, long wallMicros, RandomGenerator random) {
        long clockBase = wallMicros / tickMicros + lead;
        if (clockBase > highestValue && clockBase <= maxClockBase) {
            return clockBase;
        }
        long margin = MARGIN_MICROS / tickMicros;
        return highestValue + margin + random.nextLong(margin);
    }

    /** Returns the lead of a counter that has {@code value} at {@code wallMicros}. */
    public long computeLead(long value, long wallMicros) {
        return Math.max(0, value - wallMicros / tickMicros);
    }
}

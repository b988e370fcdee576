package io.callswitch.controller.health;

import io.callswitch.protocol.Health;

/** Derives one node's {@link Health} from a sample of its delay on each tick, with hysteresis. See {@code journal/decisions/gray-failures.md}. */
final class HealthTracker {
    /** An event passes a node two or three times, so a shorter delay leaves it within 200 ms. */
    private static final long MIN_SLOW_DELAY_MICROS = 50_000;

    private static final int MIN_SLOW_RATIO = 3;

    private static final int MIN_SLOW_TICKS = 7;

    /** A starved thread misses ticks, which count too. The cap keeps one long pause from being a degradation. */
    private static final int MAX_TICKS_PER_SAMPLE = 3;

    private static final int RECOVERY_TICKS = 5;
    private static final long MIN_HOLD_MICROS = 15_000_000;
    private static final long MAX_HOLD_MICROS = 900_000_000;
    private static final int HOLD_FACTOR = 3;
    private static final long STARVED_HOLD_MICROS = 5_000_000;

    private Health health = Health.HEALTHY;

    /** One bit for each of the last 32 ticks, set if it was slow. */
    private int slowTicks;

    private int degradedTicks;
    private long holdMicros = MIN_HOLD_MICROS;
    private long holdEndMicros = Long.MIN_VALUE;
    private long degradedMicros;

    /** {@code baselineMicros} is the delay of the node's alternatives. The sample covers {@code tickCount} ticks. */
    void addSample(long delayMicros, long baselineMicros, int tickCount, long nowMicros) {
        boolean slow = delayMicros >= MIN_SLOW_DELAY_MICROS && delayMicros / MIN_SLOW_RATIO >= baselineMicros;
        if (!slow && baselineMicros >= MIN_SLOW_DELAY_MICROS && health != Health.DEGRADED) {
            // The alternatives are slow too, so the earlier slow ticks were the start of a common overload.
            slowTicks = 0;
        }
        for (int count = 0; count < (slow ? Math.min(tickCount, MAX_TICKS_PER_SAMPLE) : 1); count++) {
            slowTicks = (slowTicks << 1) | (slow ? 1 : 0);
        }
        boolean degraded = Integer.bitCount(slowTicks) >= MIN_SLOW_TICKS
                && Integer.numberOfTrailingZeros(slowTicks) < RECOVERY_TICKS;
        if (degraded && health == Health.HEALTHY) {
            // An idle node looks fast, so the return of its work is a trial. Each failed one delays the next.
            boolean recurring = nowMicros < holdEndMicros + 2 * MIN_HOLD_MICROS;
            holdMicros = recurring ? Math.min(HOLD_FACTOR * holdMicros, MAX_HOLD_MICROS) : MIN_HOLD_MICROS;
        }
        if (degraded) {
            health = Health.DEGRADED;
            degradedTicks += tickCount;
            degradedMicros = nowMicros;
            holdEndMicros = nowMicros + holdMicros;
        } else {
            health = nowMicros < holdEndMicros ? Health.RECOVERING : Health.HEALTHY;
            degradedTicks = 0;
        }
    }

    /** Extends a recovery, because the returning work would find the node as slow as before. */
    void onHostStarved(long nowMicros) {
        if (health == Health.RECOVERING) {
            holdEndMicros = Math.max(
                    holdEndMicros, Math.min(nowMicros + STARVED_HOLD_MICROS, degradedMicros + MAX_HOLD_MICROS));
        }
    }

    Health getHealth() {
        return health;
    }

    /** Returns whether the node has been degraded for {@code tickCount} ticks, and its latest sample was slow. */
    boolean isStillSlowAfter(int tickCount) {
        return degradedTicks > tickCount && (slowTicks & 1) == 1;
    }
}

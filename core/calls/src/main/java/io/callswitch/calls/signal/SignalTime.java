package io.callswitch.calls.signal;

import io.callswitch.calls.CallLimits;
import io.callswitch.calls.WireLeg;

/**
 * The time at which a signal counts, for bills and timeouts. A signal occurs after its leg's creation and previous signal, and before its
 * receipt. Any {@code occurred_at} in that interval is used, because an outage can delay a signal. One outside it shows that
 * its sender's clock is wrong, so the time of receipt replaces it.
 *
 * @param clockCorrectionMicros what to add to the leg's later signals, which preserves the intervals between them
 */
public record SignalTime(long billedMicros, long clockCorrectionMicros) {
    public static final long MAX_CLOCK_SKEW_MICROS = 1_000_000;

    public static SignalTime resolveTime(WireLeg leg, long occurredAtMicros, long receivedAtMicros) {
        long earliestMicros = leg.getLastActivityMicros();
        long correctionMicros = leg.getClockCorrectionMicros();
        long reportedMicros = occurredAtMicros + correctionMicros;
        long minMicros = earliestMicros - MAX_CLOCK_SKEW_MICROS;
        boolean possible = minMicros <= reportedMicros && reportedMicros <= receivedAtMicros + MAX_CLOCK_SKEW_MICROS;
        boolean ownerClockMovedBack = receivedAtMicros < minMicros;
        if (!possible && !ownerClockMovedBack) {
            correctionMicros = receivedAtMicros - occurredAtMicros;
        }
        return new SignalTime(
                Math.clamp(occurredAtMicros + correctionMicros, earliestMicros, CallLimits.MAX_TIME_MICROS),
                correctionMicros);
    }

    /** Returns the {@code occurred_at} that {@link #resolveTime} bills as the owner's time {@code ownerMicros}. */
    public static long toTrunkMicros(WireLeg leg, long ownerMicros) {
        return Math.clamp(ownerMicros - leg.getClockCorrectionMicros(), 1, CallLimits.MAX_TIME_MICROS);
    }
}

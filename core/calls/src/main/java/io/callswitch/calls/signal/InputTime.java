package io.callswitch.calls.signal;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.proto.Signal;

/**
 * The times by which gathers and masking order a signal.
 *
 * @param occurredAtMicros when it occurred, on its trunk's clock
 * @param clusterMicros the same on the cluster's clock, or 0 if that is unknown
 */
public record InputTime(long occurredAtMicros, long clusterMicros, long receivedAtMicros) {
    /** The delay that is assumed for a signal whose time is impossible. It equals the default trunk timeout. */
    private static final long MAX_UNKNOWN_DELAY_MICROS = 60_000_000;

    /** Ignores a cluster time in the future, which shows that the cluster's clock has moved back. */
    static InputTime ofSignal(WireLeg leg, Signal signal, long occurredAtMicros, CallContext context) {
        long nowMicros = context.getNowMicros();
        long maskingEndMicros = findOvertakingMaskingEnd(leg, signal, context);
        if (maskingEndMicros != 0) {
            // The event must have the earlier time, so that its reducer counts no key.
            return new InputTime(occurredAtMicros, maskingEndMicros - 1, nowMicros);
        }
        long clusterMicros = signal.getClusterTimeMicros();
        boolean usable = clusterMicros > 0 && clusterMicros <= nowMicros + SignalTime.MAX_CLOCK_SKEW_MICROS;
        return new InputTime(occurredAtMicros, usable ? Math.min(clusterMicros, nowMicros) : 0, nowMicros);
    }

    /** Returns the end of a masking that a key or speech without {@code occurred_at} may precede, or 0 if there is none. */
    private static long findOvertakingMaskingEnd(WireLeg leg, Signal signal, CallContext context) {
        if (signal.getOccurredAtMicros() != 0 || signal.getClusterTimeMicros() != 0) {
            return 0;
        }
        long endMicros = Math.max(leg.getUnmaskedAtMicros(), leg.getMaskingEndedAtMicros());
        long ageMicros = context.getNowMicros() - endMicros;
        if (endMicros == 0 || ageMicros < -SignalTime.MAX_CLOCK_SKEW_MICROS || ageMicros >= MAX_UNKNOWN_DELAY_MICROS) {
            return 0;
        }
        // Keys arrive in order, so none precedes a key that ended the masking or that a later gather has counted.
        boolean followsLaterKey = endMicros != leg.getUnmaskedAtMicros()
                || !leg.getCountingGather().getDigits().isEmpty();
        boolean maskable =
                signal.getType() == Signal.Type.SPEECH || (signal.getType() == Signal.Type.DTMF && !followsLaterKey);
        return maskable && context.mayHaveBeenPostedBefore(leg, endMicros) ? endMicros : 0;
    }

    /** Returns the best estimate of the signal's time on the cluster's clock. */
    public long resolveMicros(WireLeg leg) {
        return clusterMicros != 0
                ? clusterMicros
                : SignalTime.resolveTime(leg, occurredAtMicros, receivedAtMicros)
                        .billedMicros();
    }

    /** Returns whether the signal may have occurred before {@code limitMicros}, given the error of the clocks. */
    public boolean mayPrecede(WireLeg leg, long limitMicros) {
        if (limitMicros == 0 || limitMicros > receivedAtMicros + SignalTime.MAX_CLOCK_SKEW_MICROS) {
            return false;
        }
        if (clusterMicros != 0) {
            return clusterMicros < limitMicros + SignalTime.MAX_CLOCK_SKEW_MICROS;
        }
        SignalTime time = SignalTime.resolveTime(leg, occurredAtMicros, receivedAtMicros);
        boolean mayBeDelayed = receivedAtMicros < limitMicros + MAX_UNKNOWN_DELAY_MICROS;
        if (time.clockCorrectionMicros() != leg.getClockCorrectionMicros()) {
            return mayBeDelayed;
        }
        if (leg.hasUnreliableClock() && mayBeDelayed) {
            return true;
        }
        boolean timedByOwner = occurredAtMicros == SignalTime.toTrunkMicros(leg, receivedAtMicros);
        return time.billedMicros() < limitMicros + (timedByOwner ? 0 : SignalTime.MAX_CLOCK_SKEW_MICROS);
    }
}

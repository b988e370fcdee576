package io.callswitch.calls.legacy;

import static io.callswitch.calls.signal.SignalTime.MAX_CLOCK_SKEW_MICROS;

import io.callswitch.calls.WireEvent;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.encoding.LegPatch;
import io.callswitch.calls.signal.SignalTime;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Signal;

/**
 * Orders a key or speech by its time against a gather that has no {@code start_version}, as formats 1 to 3 do. Stored events
 * and the gateways of release 0.3.0 depend on the exact results, so the methods that a reducer reaches must never change.
 *
 * @param occurredAtMicros when the input occurred, on its trunk's clock
 * @param clusterMicros the same on the cluster's clock, or 0 if that is unknown
 */
public record TimedInput(long occurredAtMicros, long clusterMicros, long receivedAtMicros) {
    /** The delay that is assumed for a signal whose time is absent or impossible. It equals the default trunk timeout. */
    private static final long MAX_UNKNOWN_DELAY_MICROS = 60_000_000;

    /** Ignores a cluster time in the future, which shows that the cluster's clock has moved back. */
    public static TimedInput ofSignal(WireLeg leg, Signal signal, long occurredAtMicros, long nowMicros) {
        long maskingEndMicros = findOvertakingMaskingEnd(leg, signal, nowMicros);
        long clusterMicros = maskingEndMicros != 0 ? maskingEndMicros - 1 : signal.getClusterTimeMicros();
        boolean usable = clusterMicros > 0 && clusterMicros <= nowMicros + MAX_CLOCK_SKEW_MICROS;
        return new TimedInput(occurredAtMicros, usable ? Math.min(clusterMicros, nowMicros) : 0, nowMicros);
    }

    public static TimedInput ofEvent(WireEvent event) {
        return new TimedInput(
                event.getOccurredAtMicros(), event.getLong(Event.TYPED_AT_MICROS_FIELD_NUMBER), event.getTimeMicros());
    }

    /** Sets the fields of format 3 in a new {@code gather}. A plain gather on the manual trunk counts its keys by arrival. */
    public static void startGather(Gather.Builder gather, WireLeg leg, long nowMicros) {
        gather.setStartedAtMicros(nowMicros)
                .setEarlierKeysApplied(!gather.getSensitive() && leg.hasTrunk(Trunks.MANUAL));
    }

    /** Returns the payload of the event in which a key at {@code keyMicros} completes {@code gather}. */
    public static Gather completeGather(Gather gather, long keyMicros, long nowMicros) {
        return gather.getSensitive() && gather.getStartedAtMicros() != 0
                ? gather.toBuilder()
                        .setLastKeyMicros(Math.min(Math.max(keyMicros, gather.getStartedAtMicros()), nowMicros))
                        .build()
                : gather;
    }

    /** Applies {@code event}, which closes a gather or its masking. */
    public static void recordUnmasking(WireEvent event, LegPatch changes) {
        Gather gather = event.getGather();
        if (!gather.getSensitive() || gather.getStartVersion() != 0) {
            return;
        }
        if (gather.getStartedAtMicros() != 0) {
            changes.setMaskingEndedAtMicros(
                    gather.getLastKeyMicros() != 0 ? gather.getLastKeyMicros() : event.getTimeMicros());
        }
        if (event.hasReason(Reason.STOPPED)) {
            changes.setUnmaskedAtMicros(event.getTimeMicros());
        }
    }

    /** Marks {@code leg} if {@code event} has its first signal with an impossible time since a gather of format 3. */
    public static void recordClockError(WireLeg leg, WireEvent event, LegPatch changes) {
        if (!leg.hasUnreliableClock()
                && (leg.getMaskingEndedAtMicros() != 0
                        || leg.getCountingGather().getStartedAtMicros() != 0)
                && ofEvent(event).isImpossible(leg)) {
            changes.markClockUnreliable();
        }
    }

    /** Returns the best estimate of the input's time on the cluster's clock. */
    public long resolveMicros(WireLeg leg) {
        return clusterMicros != 0
                ? clusterMicros
                : SignalTime.resolveTime(leg, occurredAtMicros, receivedAtMicros)
                        .billedMicros();
    }

    /** Returns whether a key belongs to the gather or masking that {@code leg} has. */
    public boolean isCounted(WireLeg leg) {
        return !precedesUnmasking(leg) && !precedesGather(leg);
    }

    /** Returns whether the input may have occurred before a command ended the masking of {@code leg}. */
    public boolean precedesUnmasking(WireLeg leg) {
        long unmaskedAtMicros = leg.getUnmaskedAtMicros();
        if (leg.getMaskingEndedAtMicros() != 0) {
            return mayPrecede(leg, unmaskedAtMicros);
        }
        return unmaskedAtMicros != 0
                && unmaskedAtMicros <= receivedAtMicros + MAX_CLOCK_SKEW_MICROS
                && resolveMicros(leg) < unmaskedAtMicros;
    }

    /** Unlike a key, a transcript can follow the key that ended the masking although it occurred earlier. */
    public boolean masksSpeech(WireLeg leg) {
        return precedesUnmasking(leg) || mayPrecede(leg, leg.getMaskingEndedAtMicros());
    }

    /** Returns the end of a masking that a key or speech without {@code occurred_at} may precede, or 0 if there is none. */
    private static long findOvertakingMaskingEnd(WireLeg leg, Signal signal, long nowMicros) {
        long endMicros = Math.max(leg.getUnmaskedAtMicros(), leg.getMaskingEndedAtMicros());
        if (signal.getOccurredAtMicros() != 0 || nowMicros - endMicros >= MAX_UNKNOWN_DELAY_MICROS) {
            return 0;
        }
        // Keys arrive in order, so none precedes a key that ended the masking or that a later gather has counted.
        boolean followsLaterKey = endMicros != leg.getUnmaskedAtMicros()
                || !leg.getCountingGather().getDigits().isEmpty();
        return signal.getType() == Signal.Type.DTMF && followsLaterKey ? 0 : endMicros;
    }

    private boolean precedesGather(WireLeg leg) {
        Gather gather = leg.getCountingGather();
        if (gather.getStartedAtMicros() > receivedAtMicros
                || !gather.getDigits().isEmpty()) {
            return false;
        }
        long leadMicros = gather.getStartedAtMicros() - resolveMicros(leg);
        return leadMicros > MAX_CLOCK_SKEW_MICROS
                ? !gather.getEarlierKeysApplied()
                : leadMicros > 0 && gather.getSensitive();
    }

    private boolean mayPrecede(WireLeg leg, long limitMicros) {
        if (limitMicros == 0 || limitMicros > receivedAtMicros + MAX_CLOCK_SKEW_MICROS) {
            return false;
        }
        if (clusterMicros != 0) {
            return clusterMicros < limitMicros + MAX_CLOCK_SKEW_MICROS;
        }
        boolean mayBeDelayed = receivedAtMicros < limitMicros + MAX_UNKNOWN_DELAY_MICROS;
        if (isImpossible(leg) || (leg.hasUnreliableClock() && mayBeDelayed)) {
            return mayBeDelayed;
        }
        boolean timedByOwner = occurredAtMicros == SignalTime.toTrunkMicros(leg, receivedAtMicros);
        return resolveMicros(leg) < limitMicros + (timedByOwner ? 0 : MAX_CLOCK_SKEW_MICROS);
    }

    private boolean isImpossible(WireLeg leg) {
        return SignalTime.resolveTime(leg, occurredAtMicros, receivedAtMicros).clockCorrectionMicros()
                != leg.getClockCorrectionMicros();
    }
}

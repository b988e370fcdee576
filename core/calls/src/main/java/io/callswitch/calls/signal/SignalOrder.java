package io.callswitch.calls.signal;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Signal;

/**
 * Orders a signal against the commands of its leg by directive version. No clock is involved.
 *
 * <p><b>A version states what the phone had received.</b> Every event has a version, which rises for each leg through joins and
 * splits. A directive has the version of its call's latest event and the leg's whole state. So a phone had received the effect
 * of an event if and only if {@code applied_version} is at least that event's version.
 *
 * <p><b>No input from a masking is saved in clear.</b> Input that began while the phone had received the start of a masking, and
 * not its end, has a version below that end. When it is applied, either {@code leg.isMasked()} still holds, or {@code
 * unmasked_version} is at least that end, because it only rises. Input that states no version is masked once the leg has one.
 *
 * <p><b>A version that is too low is safe.</b> It masks more, counts toward fewer gathers and undoes no command.
 */
public final class SignalOrder {
    private SignalOrder() {}

    /** Returns {@code signal} with the version of its {@code call_sequence}, if it has one and names {@code call}. */
    public static Signal resolveVersion(WireCall call, Signal signal) {
        return signal.getCallSequence() == 0 || !signal.getCallId().equals(call.getCallId())
                ? signal
                : signal.toBuilder()
                        .setAppliedVersion(call.getDirectiveVersion() - call.getSequence() + signal.getCallSequence())
                        .build();
    }

    /** Returns whether the phone may have sent {@code signal} before it received the end of the latest masking of {@code leg}. */
    static boolean precedesUnmasking(WireLeg leg, Signal signal) {
        return getVersion(signal) < leg.getUnmaskedVersion();
    }

    /** Returns whether the key {@code signal} counts toward {@code gather}. A key that states no version goes by its arrival. */
    static boolean isCounted(WireLeg leg, Gather gather, Signal signal) {
        return hasVersion(signal)
                ? getVersion(signal) >= gather.getStartVersion()
                : gather.getSensitive() || !precedesUnmasking(leg, signal);
    }

    /** Returns whether the phone sent {@code signal} before it received the latest hold or unhold command of {@code leg}. */
    static boolean precedesHoldCommand(WireLeg leg, Signal signal) {
        return hasVersion(signal) && getVersion(signal) < leg.getHoldCommandVersion();
    }

    private static boolean hasVersion(Signal signal) {
        return signal.hasAppliedVersion() || signal.getCallSequence() != 0;
    }

    /** A sequence is a lower bound of its version, for a call that has expired. */
    private static long getVersion(Signal signal) {
        return signal.hasAppliedVersion() ? signal.getAppliedVersion() : signal.getCallSequence();
    }
}

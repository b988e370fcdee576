package io.callswitch.calls.signal;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.QueueStays;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Signal;

/**
 * An answer, hold or unhold that a later command has overtaken. It has no event and leaves the leg's state to that command, but
 * counts from its own time in the bill. It changes only fields that no read shows, because gateways never learn of it.
 */
final class LateSignals {
    private static final long MAX_VERIFIED_CLOCK_ERROR_MICROS = 500_000;

    private LateSignals() {}

    /** Returns whether {@code signal}, which occurred at {@code timeMicros}, precedes the last change of the state of {@code leg}. */
    static boolean isOvertaken(WireLeg leg, Signal signal, long timeMicros, CallContext context) {
        long nowMicros = context.getNowMicros();
        // A shorter delay is a race with the command, or the error of a clock.
        if (!leg.isAnswered() || timeMicros >= nowMicros - SignalTime.MAX_CLOCK_SKEW_MICROS) {
            return false;
        }
        long changeMicros = getLastChangeMicros(leg, signal);
        return timeMicros < changeMicros && changeMicros <= nowMicros;
    }

    /**
     * Returns whether a signal for which {@link #isOvertaken} holds applies all the same: it fits the state of {@code leg}, and the
     * owner knows of no delay, so {@code timeMicros} may come from a slow clock.
     */
    static boolean mayBePrompt(WireLeg leg, Signal signal, long timeMicros, CallContext context) {
        Signal.Type applicableType = leg.getState() == Leg.State.HELD ? Signal.Type.UNHOLD : Signal.Type.HOLD;
        return signal.getType() == applicableType
                && !leg.hasVerifiedClock()
                && !context.mayHaveOvertaken(leg, timeMicros, getLastChangeMicros(leg, signal));
    }

    /** Returns whether {@code signal} shows that the clock of a leg on the manual trunk, which reports no delays, is not slow. */
    static boolean verifiesClock(WireLeg leg, Signal signal, long nowMicros) {
        return signal.getClusterTimeMicros() == 0
                && signal.getType() != Signal.Type.HANGUP
                && Math.abs(nowMicros - signal.getOccurredAtMicros()) <= MAX_VERIFIED_CLOCK_ERROR_MICROS
                && !leg.hasVerifiedClock()
                && leg.hasTrunk(Trunks.MANUAL);
    }

    private static long getLastChangeMicros(WireLeg leg, Signal signal) {
        return switch (signal.getType()) {
            case ANSWER -> leg.getAnsweredAtMicros();
            case HOLD, UNHOLD -> Math.max(getEarliestHoldMicros(leg), Holds.getLastChangeMicros(leg));
            default -> 0;
        };
    }

    /**
     * Returns the time from which the phone of {@code leg} may have been answered. The state lacks an answer signal that raced with
     * an {@code answer} command.
     */
    private static long getEarliestHoldMicros(WireLeg leg) {
        return leg.getAnsweredAtMicros() - SignalTime.MAX_CLOCK_SKEW_MICROS;
    }

    /** Consumes the number of a signal for which {@link #isOvertaken} holds. */
    static void applySignal(CallEditor editor, WireLeg leg, Signal signal, long timeMicros) {
        boolean answer = signal.getType() == Signal.Type.ANSWER;

        editor.skipSignal(leg, signal.getSignalSequence(), changes -> {
            if (answer) {
                changes.setSignaledAnswerMicros(timeMicros);
            } else if (timeMicros < getEarliestHoldMicros(leg)) {
                return;
            } else if (!Holds.precedesRetainedHolds(leg, timeMicros)) {
                Holds.insertChange(leg, signal.getType() == Signal.Type.HOLD, timeMicros, changes);
            } else {
                changes.markHoldsIncomplete();
            }
        });
        if (answer) {
            shortenWait(editor, leg.getLegId(), timeMicros);
        }
    }

    /** Lets the answer of {@code legId} at {@code timeMicros} end a wait that a later answer has ended already. */
    static void shortenWait(CallEditor editor, String legId, long timeMicros) {
        WireCall call = editor.getCall();
        if (!call.hasQueueStay() || !Calls.requireLeg(call, legId).isParty()) {
            return;
        }
        QueueStay stay = call.getQueueStay();
        // Before call.getConnectedThroughMicros(), the leg may have been in another call.
        boolean inThisCall = Calls.hasCreatedLeg(call, legId) || timeMicros >= call.getConnectedThroughMicros();
        if (inThisCall
                && !legId.equals(QueueStays.getLegId(call))
                && stay.getEnqueuedAtMicros() <= timeMicros
                && timeMicros < QueueStays.getAnsweredAtMicros(stay)) {
            editor.replaceQueueStay(
                    stay.toBuilder().setSignaledAnswerMicros(timeMicros).build());
        }
    }
}

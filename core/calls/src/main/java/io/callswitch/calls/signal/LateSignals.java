package io.callswitch.calls.signal;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.QueueStays;
import io.callswitch.calls.encoding.LegPatch;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Signal;

/**
 * An answer, hold or unhold that a later command has overtaken. It has no event and leaves the leg's state to that command, but
 * counts from its own time in the bill. It changes only fields that no read shows, because gateways never learn of it.
 */
final class LateSignals {

    private LateSignals() {}

    /** Returns whether {@code signal}, which occurred at {@code timeMicros}, loses to a command of {@code leg}. */
    static boolean isOvertaken(WireLeg leg, Signal signal, long timeMicros, CallContext context) {
        return switch (signal.getType()) {
            case ANSWER -> isLate(timeMicros, leg.getAnsweredAtMicros(), context);
            case HOLD, UNHOLD ->
                SignalOrder.precedesHoldCommand(leg, signal)
                        // A command of format 3 stores no version, so the time of a connected trunk decides.
                        || (leg.getHoldCommandVersion() == 0
                                && !leg.hasTrunk(Trunks.MANUAL)
                                && isLate(timeMicros, Holds.getLastChangeMicros(leg), context));
            default -> false;
        };
    }

    /**
     * Returns whether a hold or unhold that is not overtaken makes the bill of {@code leg} uncertain, because it is dated over 1 s
     * before the last change of the hold, or {@code hasEvent} and is dated that long before the answer.
     */
    static boolean hasUnknownOrder(WireLeg leg, Signal signal, long timeMicros, boolean hasEvent, CallContext context) {
        if (signal.getType() != Signal.Type.HOLD && signal.getType() != Signal.Type.UNHOLD) {
            return false;
        }
        long changeMicros = Math.max(hasEvent ? leg.getAnsweredAtMicros() : 0, Holds.getLastChangeMicros(leg));
        return isLate(timeMicros, changeMicros - SignalTime.MAX_CLOCK_SKEW_MICROS, context);
    }

    /** A shorter delay is a race with the change, or the error of a clock. A change in the future precedes a backward step of the clock. */
    private static boolean isLate(long timeMicros, long changeMicros, CallContext context) {
        long nowMicros = context.getNowMicros();
        return timeMicros < changeMicros
                && changeMicros <= nowMicros
                && timeMicros < nowMicros - SignalTime.MAX_CLOCK_SKEW_MICROS;
    }

    /** Consumes the number of a signal for which {@link #isOvertaken} holds. */
    static void applySignal(CallEditor editor, WireLeg leg, Signal signal, long timeMicros) {
        boolean answer = signal.getType() == Signal.Type.ANSWER;
        editor.skipSignal(leg, signal.getSignalSequence(), changes -> {
            if (answer) {
                changes.setSignaledAnswerMicros(timeMicros);
            } else {
                billHold(leg, signal.getType() == Signal.Type.HOLD, timeMicros, changes);
            }
        });
        if (answer) {
            shortenWait(editor, leg.getLegId(), timeMicros);
        }
    }

    /** The state lacks an answer signal that raced with an {@code answer} command, so a hold may precede the answer by that race. */
    private static void billHold(WireLeg leg, boolean held, long timeMicros, LegPatch changes) {
        if (timeMicros >= Holds.getLastChangeMicros(leg)
                || timeMicros < leg.getAnsweredAtMicros() - SignalTime.MAX_CLOCK_SKEW_MICROS) {
            return;
        }
        if (Holds.precedesRetainedHolds(leg, timeMicros)) {
            changes.markHoldsIncomplete();
        } else {
            Holds.insertChange(leg, held, timeMicros, changes);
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

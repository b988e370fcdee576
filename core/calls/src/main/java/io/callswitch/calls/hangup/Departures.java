package io.callswitch.calls.hangup;

import io.callswitch.calls.CallEditor;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.signal.SignalTime;
import io.callswitch.protocol.proto.Event.Reason;
import java.util.List;

/** Keeps a delayed hangup from releasing legs at a time when they still had another party. */
final class Departures {
    private Departures() {}

    /** Returns whether the call's state keeps {@code end}. An end that was moved to the set-up of {@code leg} shows no other leg's presence. */
    static boolean isRecorded(CallEditor editor, WireLeg leg, EndTime end, Reason reason) {
        return reason != Reason.PEER_HANGUP
                && leg.isParty()
                && editor.getCall().getLegs().size() > 1
                && end.micros() > leg.getLastSetUpMicros();
    }

    /** Returns the time from which the legs of the call are alone, now that {@code departedLegs} have hung up. */
    static EndTime resolvePeerCause(CallEditor editor, List<WireLeg> departedLegs) {
        WireCall call = editor.getCall();
        boolean unanswered = departedLegs.stream().noneMatch(WireLeg::isAnswered);
        long earliestMicros =
                Math.max(call.getConnectedThroughMicros(), unanswered ? call.getRingingThroughMicros() : 0);
        EndTime cause = editor.getReleaseCause();
        long aloneMicros = Math.max(cause.micros(), Math.min(earliestMicros, editor.getNowMicros()));
        // The state does not show whether a target that failed after aloneMicros already rang then.
        boolean mayHaveWaited = call.getRingingThroughMicros() > aloneMicros + SignalTime.MAX_CLOCK_SKEW_MICROS
                && call.listParties().stream().anyMatch(leg -> Releases.canWaitForTarget(call, leg, leg.isAnswered()));
        if (mayHaveWaited && editor.isReplay()) {
            // Like a later join, that target's dial and failure ran with these legs connected.
            return new EndTime(call.getRingingThroughMicros(), cause.estimated());
        }
        return new EndTime(aloneMicros, cause.estimated() || mayHaveWaited);
    }
}

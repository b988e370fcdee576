package io.callswitch.calls.legacy;

import io.callswitch.calls.CallEditor;
import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.QueueStays;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.QueueStay;

/** Infers the fields that release 0.1.0 did not store, for calls that are live across the upgrade. */
public final class LegacyCalls {
    private LegacyCalls() {}

    /** Only {@code dial} adds a leg to an existing call. */
    public static boolean isDialed(WireCall call, WireLeg leg) {
        return leg.isDialed()
                || (Calls.hasCreatedLeg(call, leg.getLegId()) && !leg.hasId(CallIds.formatLegId(call.getCallId(), 1)));
    }

    /** A stay of that release names no leg. The first later answer of another party ended its wait. */
    public static void restoreStayAnswer(CallEditor editor) {
        WireCall call = editor.getCall();
        if (!call.hasQueueStay() || call.getSequence() == 0) {
            return;
        }
        QueueStay stay = call.getQueueStay();
        if (!stay.getLegId().isEmpty() || stay.getAnsweredAtMicros() != 0) {
            return;
        }
        String legId = QueueStays.getLegId(call);
        call.listParties().stream()
                .filter(party -> !party.hasId(legId))
                .mapToLong(WireLeg::getAnsweredAtMicros)
                .filter(answerMicros -> answerMicros >= stay.getEnqueuedAtMicros())
                .min()
                .ifPresent(answerMicros -> editor.replaceQueueStay(stay.toBuilder()
                        .setLegId(legId)
                        .setAnsweredAtMicros(answerMicros)
                        .build()));
    }
}

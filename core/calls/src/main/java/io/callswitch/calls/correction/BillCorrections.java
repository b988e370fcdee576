package io.callswitch.calls.correction;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.LegRecord;
import io.callswitch.protocol.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Corrects the estimated bills of one action. A corrected bill is the one that the leg would have had if the action had waited
 * for the trunk, so the call engine computes it, from the call before the action and the signals that were missing.
 */
public final class BillCorrections {
    private BillCorrections() {}

    /** Returns the id of the first leg that the action ended. A leg has one hangup, so no two estimates have the same key. */
    public static String getKey(Estimate estimate) {
        return estimate.getEndings(0).getLegId();
    }

    /** Returns the legs whose records {@link #correctBills} needs, as they were before the action. */
    public static List<Leg> listUnconfirmedLegs(Estimate estimate) {
        Set<String> legIds = Set.copyOf(estimate.getUnconfirmedLegIdsList());
        return estimate.getCallsList().stream()
                .flatMap(call -> call.getLegsList().stream())
                .filter(leg -> legIds.contains(leg.getLegId()))
                .toList();
    }

    /** Returns false while the phone of the lost leg {@code legId} is still live. Any other record covers the action. */
    public static boolean isComplete(Estimate estimate, String legId, LegRecord legRecord) {
        return hasEnded(legRecord)
                || estimate.getEndingsList().stream()
                        .noneMatch(
                                ending -> ending.getLegId().equals(legId) && ending.getReason() == Reason.TRUNK_LOST);
    }

    /**
     * Returns a {@code bill.corrected} in a new, closed call for each bill that is now exact.
     *
     * @param recordsByLegId the record of each unconfirmed leg, which is empty if the leg never had a phone
     */
    public static Transition correctBills(
            Estimate estimate, Map<String, LegRecord> recordsByLegId, CallContext context) {
        Set<String> correctableLegIds = estimate.getEndingsList().stream()
                .filter(ending -> ending.getCorrectable()
                        && isComplete(
                                estimate,
                                ending.getLegId(),
                                recordsByLegId.getOrDefault(ending.getLegId(), LegRecord.getDefaultInstance())))
                .map(Estimate.Ending::getLegId)
                .collect(Collectors.toSet());
        Transition corrections = Transition.EMPTY;
        var journals = new ArrayList<ChangedCall>();
        for (CallState call : estimate.getCallsList()) {
            for (Event hangup : ActionReplay.replayCall(call, estimate, recordsByLegId, context.getNowMicros())) {
                if (correctableLegIds.contains(hangup.getLegId())
                        && !hangup.getBill().getEstimated()) {
                    Event correction = createCorrection(estimate.getHangupHeader(), hangup, context);
                    corrections = Transition.ofEvents(corrections, correction);
                    journals.add(createJournal(correction));
                }
            }
        }
        return corrections.withChanges(journals);
    }

    private static boolean hasEnded(LegRecord legRecord) {
        return legRecord.getReleasedAtMicros() != 0
                || legRecord.getSignalsList().stream().anyMatch(signal -> signal.getType() == Signal.Type.HANGUP);
    }

    private static Event createCorrection(Event header, Event hangup, CallContext context) {
        return header.toBuilder()
                .setCallId(context.allocateCallId())
                .setSequence(1)
                .setEpoch(context.getEpoch())
                .setOwner(context.getOwner())
                .setType(EventType.BILL_CORRECTED)
                .setTimeMicros(context.getNowMicros())
                .setLegId(hangup.getLegId())
                .setReason(hangup.getReason())
                .setBill(hangup.getBill().toBuilder()
                        .clearRecordsDeparture()
                        .clearRecordsRelease()
                        .clearEstimatesStay())
                .setSourceCallId(header.getCallId())
                .build();
    }

    private static ChangedCall createJournal(Event correction) {
        return new ChangedCall(
                WireCall.encodeState(describeJournal(correction)),
                /* patch= */ null,
                /* created= */ true,
                /* deadlineChanged= */ false,
                /* hasDirectives= */ false);
    }

    /** Returns the state of the call whose only event is {@code correction}. */
    public static CallState describeJournal(Event correction) {
        return CallState.newBuilder()
                .setCallId(correction.getCallId())
                .setSequence(correction.getSequence())
                .setStatus(CallState.Status.ENDED)
                .setTenant(correction.getTenant())
                .setInteractionId(correction.getInteractionId())
                .setClosedAtMicros(correction.getTimeMicros())
                .build();
    }
}

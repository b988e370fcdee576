package io.callswitch.calls;

import static io.callswitch.calls.CallEditor.createEvent;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import java.util.List;

/** Merges two calls into a new one: {@code bridge}, {@code attended_transfer} and {@code conference}. */
final class Joins {
    private Joins() {}

    static void joinCalls(
            TransitionBuilder transition, CallState addressed, CallState other, long otherEventIndex, Command command) {
        validateSources(addressed, other, command.getDropLegIdsList());
        List<Attribute> attributes = Attributes.mergeChanges(other.getAttributesList(), addressed.getAttributesList());
        Attributes.requireWithinLimit(attributes, ErrorCode.INVALID_STATE);

        CallState.Builder builder = transition.allocateCall().addAllAttributes(attributes);
        mergeLegs(builder, addressed, other, command);
        mergeContext(builder, addressed, other);
        CallState target = builder.build();
        for (CallState source : List.of(addressed, other)) {
            transition.editCall(CallReducer.supersedeByJoin(source, target.getCallId(), transition.getNowMicros()));
        }
        CallEditor editor = transition.editCall(target);
        var event = createEvent(EventType.CALL_JOINED)
                .setReason(Reason.valueOf(command.getType().name()))
                .addSources(RelatedCalls.describeSource(addressed, addressed.getSequence()))
                .addSources(
                        RelatedCalls.describeSource(other, other.getSequence()).setLastEventIndex(otherEventIndex))
                .addTargets(RelatedCalls.describeTarget(target));
        editor.emitResult(command, event).setConferenceId(target.getConferenceId());
        Hangups.releaseLegs(
                editor,
                leg -> command.getDropLegIdsList().contains(leg.getLegId()),
                HangupCause.NORMAL_CLEARING,
                Reason.ATTENDED_TRANSFER);

        // Otherwise a leg that left one of the sources and now returns would hear such a playback twice.
        Playbacks.finishPlaybacks(editor, "", Reason.JOINED);

        // A source emits nothing after the join, so the target closes what lost a conflict.
        if (other.hasRecording() && !other.getRecording().equals(target.getRecording())) {
            editor.emitEvent(Recordings.createStoppedEvent(other.getRecording(), Reason.JOINED));
        }
        if (other.hasQueueStay() && !other.getQueueStay().equals(target.getQueueStay())) {
            editor.emitEvent(RoutingCommands.createDequeuedEvent(other.getQueueStay(), Reason.JOINED));
        }
    }

    private static void validateSources(CallState addressed, CallState other, List<String> dropLegIds) {
        Calls.requireActive(addressed);
        if (addressed.getCallId().equals(other.getCallId())) {
            throw new ProblemException(
                    ErrorCode.INVALID_REQUEST, "other_call_id names the addressed call " + addressed.getCallId() + ".");
        }
        Calls.requireActive(other);
        LegCommands.requireLegCount(addressed.getLegsCount() + other.getLegsCount());
        Playbacks.requireCapacity(addressed, other.getPlaybacksList());
        for (String legId : dropLegIds) {
            if (Calls.findLeg(addressed, legId) == null && Calls.findLeg(other, legId) == null) {
                throw Calls.createInvalidState("Leg " + legId + " of drop_leg_ids has hung up or is in neither "
                        + addressed.getCallId() + " nor " + other.getCallId() + ".");
            }
        }
        for (CallState source : List.of(addressed, other)) {
            if (!dropLegIds.isEmpty() && dropLegIds.containsAll(Calls.getLegIds(source))) {
                throw Calls.createInvalidState(
                        "Call " + source.getCallId() + " has no leg besides those in drop_leg_ids.");
            }
        }
    }

    private static void mergeLegs(CallState.Builder target, CallState addressed, CallState other, Command command) {
        target.addAllLegs(addressed.getLegsList());
        for (Leg leg : other.getLegsList()) {
            // Without an explicit role, a monitor of a merged conference must not become audible.
            boolean keepsRole = command.getRoleValue() == 0;
            target.addLegs(
                    keepsRole ? leg : leg.toBuilder().setRole(command.getRole()).build());
        }
        if (!addressed.getConferenceId().isEmpty()) {
            target.setConferenceId(addressed.getConferenceId());
        } else if (command.getType() == Command.Type.CONFERENCE
                || !other.getConferenceId().isEmpty()) {
            target.setConferenceId(CallIds.formatConferenceId(target.getCallId()));
        } else {
            target.setReleasePolicy(Hangups.selectReleasePolicy(command));
        }
    }

    private static void mergeContext(CallState.Builder target, CallState addressed, CallState other) {
        CallState callerSide = hasInboundLeg(other) && !hasInboundLeg(addressed) ? other : addressed;
        target.setInteractionId(addressed.getInteractionId())
                .setDirectiveVersionBase(Math.max(Directives.getVersion(addressed), Directives.getVersion(other)))
                .setFrom(callerSide.getFrom())
                .setTo(callerSide.getTo())
                .setQueue(addressed.getQueue().isEmpty() ? other.getQueue() : addressed.getQueue())
                .setEndDeadlineMicros(
                        Calls.selectEarlierDeadline(addressed.getEndDeadlineMicros(), other.getEndDeadlineMicros()))
                .addAllPlaybacks(addressed.getPlaybacksList())
                .addAllPlaybacks(other.getPlaybacksList());
        // The addressed call comes last, so it wins.
        for (CallState source : List.of(other, addressed)) {
            if (source.hasRecording()) {
                target.setRecording(source.getRecording());
            }
            if (source.hasQueueStay() && source.getQueue().equals(target.getQueue())) {
                target.setQueueStay(source.getQueueStay());
            }
        }
    }

    private static boolean hasInboundLeg(CallState call) {
        return call.getLegsList().stream().anyMatch(Leg::getInbound);
    }
}

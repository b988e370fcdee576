package io.callswitch.calls.join;

import static io.callswitch.calls.encoding.EventDraft.createEvent;

import io.callswitch.calls.Attributes;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.CallReducer;
import io.callswitch.calls.CallSize;
import io.callswitch.calls.Calls;
import io.callswitch.calls.Commands;
import io.callswitch.calls.HangupCause;
import io.callswitch.calls.TransitionBuilder;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.LegCommands;
import io.callswitch.calls.command.Playbacks;
import io.callswitch.calls.command.QueueStays;
import io.callswitch.calls.command.Recordings;
import io.callswitch.calls.command.RoutingCommands;
import io.callswitch.calls.encoding.CallPatch;
import io.callswitch.calls.encoding.CallWriter;
import io.callswitch.calls.encoding.RelatedCallDraft;
import io.callswitch.calls.fallback.Fallbacks;
import io.callswitch.calls.hangup.Hangups;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.CallState.ReleasePolicy;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges two calls into a new one: {@code bridge}, {@code attended_transfer} and {@code conference}. */
public final class Joins {
    private Joins() {}

    public static void joinCalls(
            TransitionBuilder transition, WireCall addressed, WireCall other, long otherEventIndex, Command command) {
        requireSenderAgent(addressed, command);
        requireSenderAgent(other, command);
        validateSources(addressed, other, command.getDropLegIdsList());
        requireUnexpired(addressed, transition.getNowMicros());
        requireUnexpired(other, transition.getNowMicros());
        var merger = new CallPatch(other, new WireWriter(0));
        merger.mergeAttributes(addressed);
        WireCall attributeSource = merger.toCall();
        Attributes.requireWithinLimit(attributeSource, ErrorCode.INVALID_STATE);

        transition.setJoinSources(addressed, other);
        String targetId = transition.allocateCallId();
        WireCall target =
                createTarget(targetId, addressed, assignRole(other, command), attributeSource, command, transition);
        for (WireCall source : List.of(addressed, other)) {
            transition.editCall(CallReducer.supersedeByJoin(source, targetId, transition.getNowMicros()));
        }

        CallEditor editor = transition.editCall(target);
        var relatedCalls = List.of(
                RelatedCallDraft.ofSource(addressed, addressed.getSequence(), /* lastEventIndex= */ 0),
                RelatedCallDraft.ofSource(other, other.getSequence(), otherEventIndex),
                RelatedCallDraft.ofTarget(target));
        var event = createEvent(EventType.CALL_JOINED)
                .setReason(Reason.valueOf(command.getType().name()))
                .setRelatedCalls(relatedCalls);
        editor.emitResult(command, event).setConferenceId(target.getConferenceId());
        for (WireLeg leg : target.getLegs()) {
            if (command.getDropLegIdsList().contains(leg.getLegId())) {
                Hangups.releaseLeg(editor, leg, HangupCause.NORMAL_CLEARING, Reason.ATTENDED_TRANSFER);
            }
        }

        // Otherwise a leg that left one of the sources and now returns would hear such a playback twice.
        Playbacks.finishPlaybacks(editor, "", Reason.JOINED);
        // A source emits nothing after the join, so the target closes the recording, queue stay and playbacks that it
        // does not continue.
        if (other.hasRecording() && !other.getRecording().equals(target.getRecording())) {
            editor.emitEvent(Recordings.createStoppedEvent(editor, other.getRecording(), Reason.JOINED));
            if (other.getRecording().getPaused() && !target.getRecording().getPaused()) {
                editor.emitEvent(Recordings.createPauseEvent(target.getRecording(), /* paused= */ true)
                        .setReason(Reason.JOINED));
            }
        }
        WireCall displaced = QueueStays.prefersOther(addressed, other) ? addressed : other;
        if (displaced.hasQueueStay()) {
            editor.emitEvent(RoutingCommands.createDequeuedEvent(editor, displaced.getQueueStay(), Reason.JOINED));
        }
    }

    private static void requireSenderAgent(WireCall source, Command command) {
        Problem rejection = Commands.checkSenderAgent(command, source);
        if (rejection != null) {
            throw new ProblemException(rejection);
        }
    }

    private static void validateSources(WireCall addressed, WireCall other, List<String> dropLegIds) {
        if (!other.isVisibleTo(addressed.getTenant())) {
            throw new IllegalStateException(
                    "The sources " + addressed.getCallId() + " and " + other.getCallId() + " have different tenants");
        }
        Calls.requireActive(addressed);
        if (addressed.getCallId().equals(other.getCallId())) {
            throw new ProblemException(
                    ErrorCode.INVALID_REQUEST, "other_call_id names the addressed call " + addressed.getCallId() + ".");
        }
        Calls.requireActive(other);
        LegCommands.requireLegCount(addressed.getLegs().size() + other.getLegs().size());
        Playbacks.requireCapacity(addressed, other.getPlaybacks());
        CallSize.requireWithinLimits(addressed, other);
        for (String legId : dropLegIds) {
            if (addressed.findLeg(legId) == null && other.findLeg(legId) == null) {
                throw Calls.createInvalidState("Leg " + legId + " of drop_leg_ids has hung up or is in neither "
                        + addressed.getCallId() + " nor " + other.getCallId() + ".");
            }
        }
        for (WireCall source : List.of(addressed, other)) {
            List<WireLeg> legs = source.listParties();
            if (!dropLegIds.isEmpty() && legs.stream().allMatch(leg -> dropLegIds.contains(leg.getLegId()))) {
                throw Calls.createInvalidState(
                        "Call " + source.getCallId() + " has no party besides those in drop_leg_ids.");
            }
        }
    }

    /** The target takes the deadline of {@code source}, whose timer waits for a trunk, so it would end the other legs in the past. */
    private static void requireUnexpired(WireCall source, long nowMicros) {
        if (CallEngine.isDue(source.getEndDeadlineMicros(), nowMicros)) {
            throw Calls.createInvalidState("Call " + source.getCallId() + " has reached its max_duration_ms.");
        }
    }

    private static WireCall createTarget(
            String targetId,
            WireCall addressed,
            WireCall other,
            WireCall attributeSource,
            Command command,
            TransitionBuilder transition) {
        long nowMicros = transition.getNowMicros();
        String conferenceId = addressed.getConferenceId();
        if (conferenceId.isEmpty()
                && (command.getType() == Command.Type.CONFERENCE
                        || !other.getConferenceId().isEmpty())) {
            conferenceId = CallIds.formatConferenceId(targetId);
        }
        CallWriter target = new CallWriter(addressed.getSizeBytes() + other.getSizeBytes())
                .setCallId(targetId)
                .setInteractionId(addressed.getInteractionId())
                .setConferenceId(conferenceId)
                .setDirectiveVersionBase(Math.max(addressed.getDirectiveVersion(), other.getDirectiveVersion()))
                .copyLegs(addressed)
                .copyLegs(other)
                .copyAttributes(attributeSource);
        var keptLegs = new ArrayList<>(addressed.getLegs());
        keptLegs.addAll(other.getLegs());
        keptLegs.removeIf(leg -> command.getDropLegIdsList().contains(leg.getLegId()));
        WireCall callerSide = selectCallerSide(addressed, other);
        // Without a transfer or an agent, nothing tells which party is the customer.
        String caller = command.getDropLegIdsCount() > 0 || keptLegs.stream().anyMatch(WireLeg::hasAgent)
                ? Customers.selectNumber(keptLegs, callerSide.getCaller())
                : callerSide.getCaller();
        WireCall peerSide = callerSide.getCallId().equals(addressed.getCallId()) ? other : addressed;
        if (caller.isEmpty() && !callerSide.getFrom().isEmpty() && peerSide.isFromCustomer()) {
            // The target gets no from, so it needs the called number once that customer has left.
            callerSide = peerSide;
        }
        // An absent caller reads as from, so a withheld number needs both to be absent.
        String from = caller.isEmpty() ? "" : callerSide.getFrom();
        target.setAddresses(from, callerSide.getTo());
        if (QueueStays.prefersOther(addressed, other)) {
            writeQueue(target, other, addressed, keptLegs, nowMicros);
        } else {
            writeQueue(target, addressed, other, keptLegs, nowMicros);
        }
        target.copyRecording(addressed.hasRecording() ? addressed : other)
                .copyPlaybacks(addressed)
                .copyPlaybacks(other)
                .setEndDeadlineMicros(
                        Calls.selectEarlierDeadline(addressed.getEndDeadlineMicros(), other.getEndDeadlineMicros()));
        WireCall supervisedSource = findSupervisedSource(addressed, other);
        boolean partyConference = supervisedSource == null
                ? command.getType() == Command.Type.CONFERENCE
                        || addressed.isPartyConference()
                        || other.isPartyConference()
                : supervisedSource.isPartyConference();
        ReleasePolicy newPolicy = partyConference ? ReleasePolicy.KEEP : Hangups.selectReleasePolicy(command);
        Fallback fallback = Fallbacks.findInheritable(addressed);
        return target.setReleasePolicy(supervisedSource == null ? newPolicy : supervisedSource.getReleasePolicy())
                .setCaller(caller.equals(from) ? "" : caller)
                .setFromCustomer(callerSide.isFromCustomer())
                .setSupervised(!conferenceId.isEmpty() && !partyConference)
                .setConnectedThroughMicros(nowMicros)
                .setFallback(fallback == null ? Fallbacks.findInheritable(other) : fallback, nowMicros)
                .setTenant(addressed.getTenant())
                .toCall(CallIds.parseCallNumber(targetId));
    }

    /** Returns the source to which the join adds only monitors and whisperers, and whose release rules therefore continue. */
    private static @Nullable WireCall findSupervisedSource(WireCall addressed, WireCall other) {
        if (other.listParties().isEmpty()) {
            return addressed;
        }
        return addressed.listParties().isEmpty() ? other : null;
    }

    /** Returns the source whose addresses the target takes. */
    private static WireCall selectCallerSide(WireCall addressed, WireCall other) {
        WireCall supervisedSource = findSupervisedSource(addressed, other);
        if (supervisedSource != null) {
            return supervisedSource;
        }
        boolean addressedOutdated = Customers.isFromDepartedCustomer(addressed);
        if (addressedOutdated != Customers.isFromDepartedCustomer(other)) {
            return addressedOutdated ? other : addressed;
        }
        return hasInboundParty(other) && !hasInboundParty(addressed) ? other : addressed;
    }

    private static WireCall assignRole(WireCall other, Command command) {
        // Without an explicit role, a monitor of a merged conference must not become audible.
        if (command.getRoleValue() == 0) {
            return other;
        }
        CallState.Builder call = other.decodeState().toBuilder();
        call.getLegsBuilderList().forEach(leg -> leg.setRole(command.getRole()));
        return WireCall.encodeState(call.build());
    }

    private static void writeQueue(
            CallWriter target, WireCall preferred, WireCall peer, List<WireLeg> keptLegs, long nowMicros) {
        target.setQueue((preferred.getQueue().isEmpty() ? peer : preferred).getQueue());
        if (preferred.hasQueueStay()) {
            target.setQueueStay(QueueStays.continueStay(preferred, peer, keptLegs, nowMicros));
        }
    }

    private static boolean hasInboundParty(WireCall call) {
        return !Calls.filterLegs(call.listParties(), WireLeg::isInbound).isEmpty();
    }
}

package io.callswitch.calls.join;

import static io.callswitch.calls.encoding.EventDraft.createEvent;
import static io.callswitch.calls.encoding.EventDraft.createLegEvent;

import io.callswitch.calls.CallEditor;
import io.callswitch.calls.Calls;
import io.callswitch.calls.Directives;
import io.callswitch.calls.HangupCause;
import io.callswitch.calls.TransitionBuilder;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.LegCommands;
import io.callswitch.calls.command.QueueStays;
import io.callswitch.calls.command.Recordings;
import io.callswitch.calls.command.RoutingCommands;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.RelatedCallDraft;
import io.callswitch.calls.fallback.Fallbacks;
import io.callswitch.calls.hangup.Hangups;
import io.callswitch.calls.hangup.Releases;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.CallState.ReleasePolicy;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Playback;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One split: {@code blind_transfer}, {@code leave_conference} or {@code park}. The first target has the leg that moves. The second,
 * if any leg remains, has the others.
 */
public final class Splits {
    private final TransitionBuilder transition;
    private final CallEditor sourceEditor;
    private final CallState source;
    private final Command command;
    private final Reason reason;
    private final boolean movesParty;
    private final boolean movesTarget;
    private final CallState.Builder moved;
    private final CallState.@Nullable Builder remainder;

    private Splits(TransitionBuilder transition, CallEditor sourceEditor, Command command, WireLeg leg) {
        this.transition = transition;
        this.sourceEditor = sourceEditor;
        this.source = sourceEditor.getCall().decodeState();
        this.command = command;
        this.movesParty = leg.isParty();
        this.movesTarget = leg.isUnansweredTarget();
        this.reason = Reason.valueOf(command.getType().name());
        this.moved = createTarget(
                transition,
                source,
                List.of(leg.decodeLeg().toBuilder().clearRole().clearDialed().build()));
        if (Customers.isCustomer(leg) && leg.isInbound()) {
            moved.setFrom(leg.getPhoneNumber())
                    .setTo(moved.getLegs(0).getTo())
                    .clearCaller()
                    .setFromCustomer(true);
        } else if (Customers.isCustomer(leg)) {
            moved.setCaller(leg.getPhoneNumber());
        }
        Fallback fallback = Fallbacks.findInheritable(sourceEditor.getCall());
        if (fallback != null) {
            moved.setFallback(fallback)
                    .setFallbackDeadlineMicros(
                            Fallbacks.computeDeadlineMicros(fallback.getAfterMs(), transition.getNowMicros()));
        }
        List<Leg> otherLegs = source.getLegsList().stream()
                .filter(other -> !leg.hasId(other.getLegId()))
                .toList();
        this.remainder = otherLegs.isEmpty()
                ? null
                : createTarget(transition, source, otherLegs)
                        .setConferenceId(source.getConferenceId())
                        .setSupervised(source.getSupervised())
                        .setReleasePolicy(source.getReleasePolicy());
        CallState.Builder primary =
                remainder != null && !source.getConferenceId().isEmpty() ? remainder : moved;
        inheritCallActivities(source, primary);
        if (remainder != null && QueueStays.isWaiting(sourceEditor.getCall())) {
            inheritQueueStay(leg.hasId(QueueStays.getLegId(sourceEditor.getCall())) ? moved : remainder);
        } else if (source.hasQueueStay()) {
            inheritQueueStay(primary);
        }
    }

    public static void transferLeg(TransitionBuilder transition, CallEditor editor, Command command) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        var split = new Splits(transition, editor, command, leg);
        split.moved.setReleasePolicy(ReleasePolicy.RELEASE_IF_ANSWERED);
        if (split.remainder != null
                && leg.isParty()
                && !editor.getCall().isPartyConference()
                && split.remainder.getReleasePolicy() == ReleasePolicy.KEEP) {
            split.remainder.setReleasePolicy(ReleasePolicy.RELEASE_IF_ANSWERED);
        }
        String newLegId = "";
        if (!command.getTo().isEmpty()) {
            // The customer may still be in the source, but does not move with an agent.
            WireCall movedCall = WireCall.encodeState(split.moved.build());
            Leg newLeg = LegCommands.createLeg(
                            CallIds.formatLegId(split.moved.getCallId(), 1),
                            command,
                            Customers.isCustomer(leg) ? leg.getPhoneNumber() : Customers.selectDefaultFrom(movedCall),
                            leg.getTrunk(),
                            transition.getContext())
                    .toLeg();
            split.moved.addLegs(newLeg).setCreatedLegCount(1).setReleasePolicy(Hangups.selectReleasePolicy(command));
            boolean dialsCustomer =
                    !Customers.isCustomer(leg) && command.getAgentId().isEmpty();
            if (dialsCustomer && Customers.isFromDepartedCustomer(movedCall)) {
                split.moved
                        .setFrom(editor.getCall().getTo())
                        .setTo(newLeg.getTo())
                        .setCaller(newLeg.getTo())
                        .clearFromCustomer();
            } else if (dialsCustomer && Customers.hasCallerDeparted(movedCall)) {
                split.moved.setCaller(newLeg.getTo());
            }
            editor.addAgent(newLeg.getAgentId());
            newLegId = newLeg.getLegId();
        }
        split.emitEvents(newLegId);
    }

    public static void leaveConference(TransitionBuilder transition, CallEditor editor, Command command) {
        WireLeg leg = LegCommands.requireConferenceLeg(editor.getCall(), command.getLegId());
        new Splits(transition, editor, command, leg).emitEvents("");
    }

    public static void parkLeg(TransitionBuilder transition, CallEditor editor, Command command) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        if (editor.getCall().getLegs().size() == 1) {
            throw Calls.createInvalidState("Leg " + leg.getLegId() + " is already the only leg of its call.");
        }
        new Splits(transition, editor, command, leg).emitEvents("");
    }

    private static CallState.Builder createTarget(TransitionBuilder transition, CallState source, List<Leg> legs) {
        CallState.Builder target = CallState.newBuilder()
                .setCallId(transition.allocateCallId())
                .setTenant(source.getTenant())
                .setInteractionId(source.getInteractionId())
                .setDirectiveVersionBase(Directives.getVersion(source) + 1)
                .addAllLegs(legs)
                .addAllAttributes(source.getAttributesList())
                .setFrom(source.getFrom())
                .setTo(source.getTo())
                .setCaller(source.getCaller())
                .setFromCustomer(source.getFromCustomer())
                .setQueue(source.getQueue())
                .setConnectedThroughMicros(transition.getNowMicros())
                .setEndDeadlineMicros(source.getEndDeadlineMicros());
        for (Playback playback : source.getPlaybacksList()) {
            if (legs.stream().anyMatch(leg -> leg.getLegId().equals(playback.getLegId()))) {
                target.addPlaybacks(playback);
            }
        }
        return target;
    }

    /** Gives one target what belongs to the whole call, so that each activity still has one closing event. */
    private static void inheritCallActivities(CallState source, CallState.Builder target) {
        if (source.hasRecording()) {
            target.setRecording(source.getRecording());
        }
        for (Playback playback : source.getPlaybacksList()) {
            if (playback.getLegId().isEmpty()) {
                target.addPlaybacks(playback);
            }
        }
    }

    private void inheritQueueStay(CallState.Builder target) {
        target.setQueueStay(source.getQueueStay());
        List<String> legIds = target.getLegsList().stream().map(Leg::getLegId).toList();
        for (WireLeg leg : sourceEditor.getCall().getLegs()) {
            if (!legIds.contains(leg.getLegId())
                    && QueueStays.dependsOnLaterSignals(sourceEditor, leg, transition.getWatermarkMicros(leg))) {
                target.getQueueStayBuilder().setEstimated(true);
            }
        }
    }

    private void emitEvents(String newLegId) {
        List<WireCall> targets = (remainder == null ? Stream.of(moved) : Stream.of(moved, remainder))
                .map(target -> WireCall.encodeState(target.build()))
                .toList();
        var relatedCalls = new ArrayList<RelatedCallDraft>();
        relatedCalls.add(
                RelatedCallDraft.ofSource(sourceEditor.getCall(), source.getSequence() + 1, /* lastEventIndex= */ 0));
        targets.forEach(target -> relatedCalls.add(RelatedCallDraft.ofTarget(target)));
        EventDraft event = createLegEvent(EventType.CALL_SPLIT, command.getLegId())
                .setReason(reason)
                .setRelatedCalls(relatedCalls);
        CommandResult.Builder result = sourceEditor.emitResult(command, event);
        result.setLegId(newLegId).setConferenceId(targets.getLast().getConferenceId());
        targets.forEach(target -> result.addSuccessors(target.getCallId()));

        startMovedCall(transition.editCall(targets.getFirst()), newLegId);
        if (remainder != null) {
            startRemainingCall(transition.editCall(targets.getLast()));
        }
    }

    private void startMovedCall(CallEditor editor, String newLegId) {
        editor.emitEvent(createFirstEvent().setLegId(newLegId));
        editor.limitPartiesWatermarkMicros(sourceEditor.getPartiesWatermarkMicros());
        continueRecording(editor);
        if (!command.getQueue().isEmpty()) {
            editor.emitEvent(RoutingCommands.prepareEnqueue(editor, command.getQueue(), command.getLegId()));
        }
    }

    private void startRemainingCall(CallEditor editor) {
        editor.emitEvent(createFirstEvent());
        editor.limitPartiesWatermarkMicros(sourceEditor.getPartiesWatermarkMicros());
        // A leg that leaves a conference or is parked may return, so that releases nobody.
        if (reason == Reason.BLIND_TRANSFER
                && !Releases.canContinueAfterTransfer(editor.getCall(), movesParty, movesTarget)) {
            Hangups.releaseLegs(editor, leg -> !leg.isKeptAlone(), HangupCause.NORMAL_CLEARING, reason);
        }
        if (editor.getCall().isActive()) {
            continueRecording(editor);
        }
    }

    private EventDraft createFirstEvent() {
        return createEvent(EventType.CALL_CREATED).setReason(reason).setSourceCallId(source.getCallId());
    }

    /** Starts a separate recording in the target that did not inherit the source's. */
    private void continueRecording(CallEditor editor) {
        if (source.hasRecording() && !editor.getCall().hasRecording()) {
            editor.emitEvent(
                    Recordings.createStartedEvent(editor, source.getRecording().getPaused())
                            .setReason(Reason.SPLIT));
        }
    }
}

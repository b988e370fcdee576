package io.callswitch.calls.hangup;

import static io.callswitch.calls.encoding.EventDraft.createEvent;
import static io.callswitch.calls.encoding.EventDraft.createLegEvent;

import io.callswitch.calls.CallEditor;
import io.callswitch.calls.Calls;
import io.callswitch.calls.HangupCause;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.Digits;
import io.callswitch.calls.command.Playbacks;
import io.callswitch.calls.command.QueueStays;
import io.callswitch.calls.command.Recordings;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.signal.Holds;
import io.callswitch.protocol.proto.Bill.Initiator;
import io.callswitch.protocol.proto.CallState.ReleasePolicy;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import java.util.List;
import java.util.function.Predicate;

/** Ends legs and calls, after closing whatever they have open. */
public final class Hangups {

    private Hangups() {}

    public static void executeHangup(CallEditor editor, Command command) {
        if (command.getLegId().isEmpty()) {
            for (WireLeg leg : editor.getCall().getLegs()) {
                editor.emitEvent(prepareCommandHangup(editor, leg, command));
            }
            editor.emitResult(command, prepareCallEnd(editor, Reason.HANGUP));
            return;
        }
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        editor.emitResult(command, prepareCommandHangup(editor, leg, command));
        completeHangup(editor, List.of(leg), Reason.HANGUP);
    }

    /** Hangs up the legs that match {@code selector} on the switch's own initiative. */
    public static void releaseLegs(CallEditor editor, Predicate<WireLeg> selector, HangupCause cause, Reason reason) {
        List<WireLeg> legs = Calls.filterLegs(editor.getCall().getLegs(), selector);
        legs.forEach(leg -> releaseLeg(editor, leg, cause, reason));
        if (!legs.isEmpty()) {
            completeHangup(editor, legs, reason);
        }
    }

    /** Closes the gather and playbacks of {@code leg}, and returns its hangup event for the caller to emit. */
    public static EventDraft prepareHangup(CallEditor editor, WireLeg leg, Ending ending, Reason reason) {
        if (leg.hasGather()) {
            Digits.finishGatherAtHangup(editor, leg, ending.time());
        }
        Playbacks.finishPlaybacks(editor, leg.getLegId(), Reason.HANGUP);
        boolean released = ending.initiator() != Initiator.PHONE;
        // A leg whose set-up follows the cause of its release ends at that set-up, whatever occurred after the cause.
        long decidedMicros = ending.time().micros() <= leg.getLastSetUpMicros()
                ? Math.min(ending.time().micros(), editor.getReleaseCause().micros())
                : ending.time().micros();
        boolean estimated = ending.time().estimated()
                || Holds.isSumEstimated(leg, ending.time().micros())
                || (Releases.isReleasable(editor.getCall(), leg) && editor.isEstimatedThrough(decidedMicros));
        if (estimated) {
            editor.recordEstimate(leg, ending.time());
        }
        QueueStays.recordHangup(editor, leg, new EndTime(ending.time().micros(), released && estimated));
        return createLegEvent(EventType.LEG_HANGUP, leg.getLegId())
                .setPayload(EventPayload.ofBill(
                        leg,
                        ending,
                        estimated,
                        Departures.isRecorded(editor, leg, ending.time(), reason),
                        /* recordsRelease= */ released,
                        QueueStays.isEstimatedAfterHangup(editor, leg, ending.time())))
                .setReason(reason);
    }

    /** Releases the legs that have nobody left to talk to, and ends a call with no leg. */
    public static void completeHangup(CallEditor editor, List<WireLeg> departedLegs, Reason reason) {
        long departureMicros = editor.getReleaseCause().micros();
        editor.setReleaseCause(Departures.resolvePeerCause(editor, departedLegs));
        long releaseMicros = editor.getReleaseCause().micros();
        if (departureMicros < releaseMicros && departedLegs.stream().anyMatch(WireLeg::isParty)) {
            // The join, split or departure at releaseMicros ran without this hangup, which might have prevented it.
            editor.setOvertakenHangup(departureMicros);
        }
        for (WireLeg leg : Releases.selectLegs(
                editor.getCall(), departedLegs, departureMicros, editor.getReleaseCause(), editor.getNowMicros())) {
            if (departureMicros < releaseMicros && editor.hasPendingHangup(leg, releaseMicros)) {
                // That hangup ends the leg. If it follows departureMicros, it waits for this action.
                editor.requireSignals(leg, departureMicros);
            } else {
                releaseLeg(editor, leg, HangupCause.NORMAL_CLEARING, Reason.PEER_HANGUP);
            }
        }
        if (editor.getCall().getLegs().isEmpty()) {
            editor.emitEvent(prepareCallEnd(editor, reason));
        } else {
            QueueStays.closeIfAbandoned(editor);
        }
        // A leg that this departure has not released ends by a cause of its own.
        editor.setOvertakenHangup(Long.MAX_VALUE);
    }

    /** Returns the policy of the call that a bridge or transfer creates. */
    public static ReleasePolicy selectReleasePolicy(Command command) {
        return command.getKeepOnFailure() ? ReleasePolicy.RELEASE_IF_ANSWERED : ReleasePolicy.RELEASE;
    }

    /** Hangs up one leg, with no effect on the others. */
    public static void releaseLeg(CallEditor editor, WireLeg leg, HangupCause cause, Reason reason) {
        if ((reason == Reason.ATTENDED_TRANSFER || reason == Reason.BLIND_TRANSFER) && editor.hasRingTimedOut(leg)) {
            // A join locks its other source without firing that call's overdue timers.
            EndTime end = new EndTime(leg.getRingDeadlineMicros(), /* estimated= */ false).clampToSetUp(leg);
            var timeout = new Ending(Initiator.SWITCH, HangupCause.NO_ANSWER.getCode(), end);
            editor.emitEvent(prepareHangup(editor, leg, timeout, Reason.RING_TIMEOUT));
            return;
        }
        var ending = new Ending(Initiator.SWITCH, cause.getCode(), editor.resolveEnd(leg, reason));
        editor.emitEvent(prepareHangup(editor, leg, ending, reason));
    }

    private static EventDraft prepareCommandHangup(CallEditor editor, WireLeg leg, Command command) {
        boolean rejected = leg.isInbound() && !leg.isAnswered();
        HangupCause defaultCause = rejected ? HangupCause.CALL_REJECTED : HangupCause.NORMAL_CLEARING;
        int cause = command.getCause() == 0 ? defaultCause.getCode() : command.getCause();
        return prepareHangup(
                editor,
                leg,
                new Ending(Initiator.APPLICATION, cause, editor.resolveEnd(leg, Reason.HANGUP)),
                Reason.HANGUP);
    }

    /** Closes the call's playbacks, recording and queue stay, and returns its last event for the caller to emit. */
    private static EventDraft prepareCallEnd(CallEditor editor, Reason reason) {
        Playbacks.finishPlaybacks(editor, "", Reason.HANGUP);
        WireCall call = editor.getCall();
        if (call.hasRecording()) {
            editor.emitEvent(Recordings.createStoppedEvent(
                    editor,
                    call.getRecording().toBuilder()
                            .setEndedAtMicros(editor.getReleaseCause().micros())
                            .build(),
                    Reason.HANGUP));
        }
        if (call.hasQueueStay()) {
            QueueStays.closeAtHangup(editor);
        }
        return createEvent(EventType.CALL_ENDED).setReason(reason);
    }

    /** Who hung up a leg, with which Q.850 cause, and when. */
    public record Ending(Initiator initiator, int cause, EndTime time) {}
}

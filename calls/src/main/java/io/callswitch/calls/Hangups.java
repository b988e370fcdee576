package io.callswitch.calls;

import static io.callswitch.calls.CallEditor.createEvent;
import static io.callswitch.calls.CallEditor.createLegEvent;

import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.Bill.Initiator;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.CallState.ReleasePolicy;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import java.util.function.Predicate;

/** Ends legs and calls, after closing whatever they have open. */
final class Hangups {
    private Hangups() {}

    static void executeHangup(CallEditor editor, Command command) {
        if (command.getLegId().isEmpty()) {
            for (Leg leg : editor.getCall().getLegsList()) {
                editor.emitEvent(prepareCommandHangup(editor, leg, command));
            }
            editor.emitResult(command, prepareCallEnd(editor, Reason.HANGUP));
            return;
        }
        Leg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        editor.emitResult(command, prepareCommandHangup(editor, leg, command));
        completeHangup(editor, Calls.isAnswered(leg), Reason.HANGUP);
    }

    /** Hangs up the legs that match {@code selector} on the switch's own initiative. */
    static void releaseLegs(CallEditor editor, Predicate<Leg> selector, HangupCause cause, Reason reason) {
        boolean released = false;
        boolean answered = false;
        for (Leg leg : editor.getCall().getLegsList()) {
            if (selector.test(leg)) {
                releaseLeg(editor, leg, cause, reason);
                released = true;
                answered |= Calls.isAnswered(leg);
            }
        }
        if (released) {
            completeHangup(editor, answered, reason);
        }
    }

    /** Closes the gather and playbacks of {@code leg}, and returns its hangup event for the caller to emit. */
    static Event.Builder prepareHangup(CallEditor editor, Leg leg, Bill.Builder bill, Reason reason) {
        if (leg.hasGather()) {
            Digits.finishGather(editor, leg, Reason.HANGUP);
        }
        Playbacks.finishPlaybacks(editor, leg.getLegId(), Reason.HANGUP);
        bill.setLeg(leg.toBuilder().clearLegId().clearGather().clearSentDigits().clearRingDeadlineMicros());
        return createLegEvent(EventType.LEG_HANGUP, leg.getLegId())
                .setBill(bill)
                .setReason(reason);
    }

    static Bill.Builder createBill(Initiator initiator, int cause, long endedAtMicros) {
        return Bill.newBuilder().setHungUpBy(initiator).setCause(cause).setEndedAtMicros(endedAtMicros);
    }

    /**
     * Releases a last leg that cannot stay alone, and ends a call with no leg.
     *
     * @param answered whether a leg that has just hung up was answered
     */
    static void completeHangup(CallEditor editor, boolean answered, Reason reason) {
        CallState call = editor.getCall();
        ReleasePolicy policy = call.getReleasePolicy();
        boolean releasesPeer =
                policy == ReleasePolicy.RELEASE || (policy == ReleasePolicy.RELEASE_IF_ANSWERED && answered);
        if (call.getLegsCount() == 1 && releasesPeer) {
            releaseLeg(editor, call.getLegs(0), HangupCause.NORMAL_CLEARING, Reason.PEER_HANGUP);
        }
        if (editor.getCall().getLegsCount() == 0) {
            editor.emitEvent(prepareCallEnd(editor, reason));
        }
    }

    /** Returns the policy of the call that a bridge or transfer creates. */
    static ReleasePolicy selectReleasePolicy(Command command) {
        return command.getKeepOnFailure() ? ReleasePolicy.RELEASE_IF_ANSWERED : ReleasePolicy.RELEASE;
    }

    private static void releaseLeg(CallEditor editor, Leg leg, HangupCause cause, Reason reason) {
        Bill.Builder bill = createBill(Initiator.SWITCH, cause.getCode(), editor.getNowMicros());
        editor.emitEvent(prepareHangup(editor, leg, bill, reason));
    }

    private static Event.Builder prepareCommandHangup(CallEditor editor, Leg leg, Command command) {
        boolean rejected = leg.getInbound() && !Calls.isAnswered(leg);
        HangupCause defaultCause = rejected ? HangupCause.CALL_REJECTED : HangupCause.NORMAL_CLEARING;
        int cause = command.getCause() == 0 ? defaultCause.getCode() : command.getCause();
        return prepareHangup(
                editor, leg, createBill(Initiator.APPLICATION, cause, editor.getNowMicros()), Reason.HANGUP);
    }

    /** Closes the call's playbacks, recording and queue stay, and returns its last event for the caller to emit. */
    private static Event.Builder prepareCallEnd(CallEditor editor, Reason reason) {
        Playbacks.finishPlaybacks(editor, "", Reason.HANGUP);
        CallState call = editor.getCall();
        if (call.hasRecording()) {
            editor.emitEvent(Recordings.createStoppedEvent(call.getRecording(), Reason.HANGUP));
        }
        if (call.hasQueueStay()) {
            editor.emitEvent(RoutingCommands.createDequeuedEvent(call.getQueueStay(), Reason.HANGUP));
        }
        return createEvent(EventType.CALL_ENDED).setReason(reason);
    }
}

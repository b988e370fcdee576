package io.callswitch.calls;

import io.callswitch.calls.command.Digits;
import io.callswitch.calls.command.LegCommands;
import io.callswitch.calls.command.Playbacks;
import io.callswitch.calls.command.Recordings;
import io.callswitch.calls.command.RoutingCommands;
import io.callswitch.calls.fallback.Fallbacks;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.calls.hangup.Hangups;
import io.callswitch.calls.join.Joins;
import io.callswitch.calls.join.Splits;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.calls.signal.SignalTime;
import io.callswitch.calls.signal.Signals;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Turns commands, signals and timeouts into events. Every method is a pure function of its arguments. A rejected
 * command throws {@link ProblemException} and has no effect.
 */
public final class CallEngine {
    private CallEngine() {}

    /** Runs a command for which {@link Commands#isCreation} holds. */
    public static Transition createCall(String tenant, Command command, CallContext context) {
        var transition = new TransitionBuilder(context);
        LegCommands.createCall(transition, tenant, command);
        return transition.build();
    }

    /** Runs a command that is neither a creation nor a join. A split's transition has up to three calls. */
    public static Transition executeCommand(WireCall call, Command command, CallContext context) {
        Calls.requireActive(call);
        var transition = new TransitionBuilder(context);
        CallEditor editor = transition.editCall(call);
        switch (command.getType()) {
            case ANSWER -> LegCommands.answerLeg(editor, command);
            case HOLD -> LegCommands.holdLeg(editor, command);
            case UNHOLD -> LegCommands.unholdLeg(editor, command);
            case MUTE -> LegCommands.setMuted(editor, command, true);
            case UNMUTE -> LegCommands.setMuted(editor, command, false);
            case SET_ROLE -> LegCommands.setRole(editor, command);
            case UPDATE_LEG -> LegCommands.updateLeg(editor, command);
            case DIAL -> LegCommands.dialLeg(editor, command);
            case HANGUP -> Hangups.executeHangup(editor, command);
            case PLAY -> Playbacks.startPlayback(editor, command);
            case STOP_PLAYBACK -> Playbacks.stopPlayback(editor, command);
            case GATHER -> Digits.startGather(editor, command);
            case STOP_GATHER -> Digits.stopGather(editor, command);
            case SEND_DTMF -> Digits.sendDigits(editor, command);
            case START_RECORDING -> Recordings.startRecording(editor, command);
            case PAUSE_RECORDING -> Recordings.setPaused(editor, command, true);
            case RESUME_RECORDING -> Recordings.setPaused(editor, command, false);
            case STOP_RECORDING -> Recordings.stopRecording(editor, command);
            case SET_ATTRIBUTES -> RoutingCommands.setAttributes(editor, command);
            case ENQUEUE -> RoutingCommands.enqueueCall(editor, command);
            case DEQUEUE -> RoutingCommands.dequeueCall(editor, command);
            case SET_FALLBACK -> Fallbacks.setFallback(editor, command);
            case BLIND_TRANSFER -> Splits.transferLeg(transition, editor, command);
            case PARK -> Splits.parkLeg(transition, editor, command);
            case LEAVE_CONFERENCE -> Splits.leaveConference(transition, editor, command);
            case ORIGINATE, INCOMING, BRIDGE, ATTENDED_TRANSFER, CONFERENCE, TYPE_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalArgumentException(
                        "Command type " + command.getType() + " does not apply to one existing call");
        }
        return transition.build();
    }

    /**
     * Runs a command for which {@link Commands#isJoin} holds. If {@code other} is not active, the command is rejected
     * with the error of {@link Calls#requireActive} for {@code other}.
     *
     * @param other the call that {@code command.getOtherCallId()} resolves to
     * @param otherEventIndex the {@code RelatedCall.last_event_index} of {@code other}, or 0 if it is in the same shard
     */
    public static Transition joinCalls(
            WireCall addressed, WireCall other, long otherEventIndex, Command command, CallContext context) {
        var transition = new TransitionBuilder(context);
        Joins.joinCalls(transition, addressed, other, otherEventIndex, command);
        return transition.build();
    }

    /** Applies a signal to {@code call}, which may have any status. */
    public static SignalResult applySignal(WireCall call, Signal signal, CallContext context) {
        return Signals.applySignal(call, signal, context);
    }

    /** Returns the time at which {@code signal}, the next one of {@code leg}, counts. */
    public static long resolveSignalMicros(WireLeg leg, Signal signal, CallContext context) {
        long nowMicros = context.getNowMicros();
        return SignalTime.resolveTime(leg, Signals.resolveOccurredAt(leg, signal, nowMicros), nowMicros)
                .billedMicros();
    }

    /**
     * Fires every timer whose deadline is not after the context's time, and ends legs at their deadlines. With none, the
     * transition has no event.
     *
     * @param hasAllDigits false for a leg whose gather must keep running, because its trunk may hold a digit
     */
    public static Transition expireTimers(WireCall call, CallContext context, Predicate<WireLeg> hasAllDigits) {
        return expireTimersInOrder(call, context, hasAllDigits, _ -> true, /* includesEnd= */ true);
    }

    /** Fires the due timers of gathers, and the due ring timers of the legs that match {@code canExpire}. */
    public static Transition expireLegTimers(
            WireCall call, CallContext context, Predicate<WireLeg> hasAllDigits, Predicate<WireLeg> canExpire) {
        return expireTimersInOrder(call, context, hasAllDigits, canExpire, /* includesEnd= */ false);
    }

    /** A gather times out after any earlier ring timeout, which may release its leg. */
    private static Transition expireTimersInOrder(
            WireCall call,
            CallContext context,
            Predicate<WireLeg> hasAllDigits,
            Predicate<WireLeg> canExpire,
            boolean includesEnd) {
        var transition = new TransitionBuilder(context);
        CallEditor editor = transition.editCall(call);
        Predicate<WireLeg> canTimeOut = hasAllDigits.and(leg -> !EndTime.mayEndBeforeGatherTimeout(call, leg, context));
        expireGathers(editor, canTimeOut.and(leg -> !hasRingDeadlineBefore(call, leg.getGatherDeadlineMicros())));
        expireReleases(editor, context.getNowMicros(), canExpire, includesEnd);
        expireGathers(editor, canTimeOut);
        return transition.build();
    }

    /** Releases legs at their deadlines through {@code limitMicros}, earliest first. {@code canExpire} selects among due ring timers. */
    public static void expireReleases(
            CallEditor editor, long limitMicros, Predicate<WireLeg> canExpire, boolean includesEnd) {
        WireCall call = editor.getCall();
        long ringLimitMicros = Calls.selectEarlierDeadline(limitMicros, call.getEndDeadlineMicros());
        Predicate<WireLeg> isExpired =
                leg -> isDue(leg.getRingDeadlineMicros(), ringLimitMicros) && canExpire.test(leg);
        var deadlinesMicros = new TreeSet<Long>();
        Calls.filterLegs(call.getLegs(), isExpired).forEach(leg -> deadlinesMicros.add(leg.getRingDeadlineMicros()));
        for (long deadlineMicros : deadlinesMicros) {
            editor.setReleaseCause(new EndTime(deadlineMicros, false));
            Hangups.releaseLegs(
                    editor,
                    isExpired.and(leg -> leg.getRingDeadlineMicros() == deadlineMicros),
                    HangupCause.NO_ANSWER,
                    Reason.RING_TIMEOUT);
        }
        if (includesEnd && isDue(call.getEndDeadlineMicros(), limitMicros)) {
            editor.setReleaseCause(new EndTime(call.getEndDeadlineMicros(), false));
            Hangups.releaseLegs(editor, _ -> true, HangupCause.RECOVERY_ON_TIMER_EXPIRY, Reason.MAX_DURATION);
        }
    }

    public static boolean hasRingDeadlineBefore(WireCall call, long timeMicros) {
        return call.getLegs().stream().anyMatch(leg -> isDue(leg.getRingDeadlineMicros(), timeMicros - 1));
    }

    private static void expireGathers(CallEditor editor, Predicate<WireLeg> hasAllDigits) {
        for (WireLeg leg : editor.getCall().getLegs()) {
            if (isDue(leg.getGatherDeadlineMicros(), editor.getNowMicros())
                    && !Digits.outlastsCall(editor.getCall(), leg)
                    && hasAllDigits.test(leg)) {
                Digits.expireGather(editor, leg);
            }
        }
    }

    /**
     * Ends the legs whose phone is lost, because their trunk timed out or does not know them. If no leg matches {@code
     * isLost}, the transition has no event.
     */
    public static Transition endLostLegs(
            WireCall call, Predicate<WireLeg> isLost, ToLongFunction<WireLeg> getWatermarkMicros, CallContext context) {
        var transition = new TransitionBuilder(context);
        CallEditor editor = transition.editCall(call);
        editor.markEndsLostLegs();
        releaseLostLegs(editor, isLost, getWatermarkMicros, Reason.TRUNK_LOST);
        return transition.build();
    }

    /** Ends a call that cannot continue, because a recovery has lost some of its entries. */
    public static Transition endAfterDataLoss(
            WireCall call, ToLongFunction<WireLeg> getWatermarkMicros, CallContext context) {
        var transition = new TransitionBuilder(context);
        CallEditor editor = transition.editCall(call);
        if (call.getLegs().isEmpty()) {
            Hangups.completeHangup(editor, List.of(), Reason.DATA_LOSS);
        } else {
            releaseLostLegs(editor, _ -> true, getWatermarkMicros, Reason.DATA_LOSS);
        }
        return transition.build();
    }

    /** Like {@link #endAfterDataLoss}, but hangs up only the legs that match {@code isLost}, and leaves the call open. */
    public static Transition endLegsAfterDataLoss(
            WireCall call, Predicate<WireLeg> isLost, ToLongFunction<WireLeg> getWatermarkMicros, CallContext context) {
        var transition = new TransitionBuilder(context);
        CallEditor editor = transition.editCall(call);
        estimateReleaseTime(editor, isLost, getWatermarkMicros);
        for (WireLeg leg : Calls.filterLegs(call.getLegs(), isLost)) {
            Hangups.releaseLeg(editor, leg, HangupCause.NETWORK_OUT_OF_ORDER, Reason.DATA_LOSS);
        }
        return transition.build();
    }

    private static void releaseLostLegs(
            CallEditor editor, Predicate<WireLeg> isLost, ToLongFunction<WireLeg> getWatermarkMicros, Reason reason) {
        estimateReleaseTime(editor, isLost, getWatermarkMicros);
        Hangups.releaseLegs(editor, isLost, HangupCause.NETWORK_OUT_OF_ORDER, reason);
    }

    private static void estimateReleaseTime(
            CallEditor editor, Predicate<WireLeg> isLost, ToLongFunction<WireLeg> getWatermarkMicros) {
        editor.getCall().getLegs().stream()
                .filter(isLost)
                .mapToLong(leg -> Math.max(getWatermarkMicros.applyAsLong(leg), leg.getLastActivityMicros()))
                .max()
                .ifPresent(
                        micros -> editor.setReleaseCause(new EndTime(Math.min(micros, editor.getNowMicros()), true)));
    }

    /**
     * Returns the event that gives consumers a call's state, or says that it is no longer {@code live}, after the feed has
     * lost events. It is not part of the call's journal, so its sequence is 0.
     */
    public static Event createResynchronization(CallState call, boolean live, CallContext context) {
        Event.Builder event = Event.newBuilder()
                .setType(EventType.CALL_RESYNCHRONIZED)
                .setEpoch(context.getEpoch())
                .setOwner(context.getOwner())
                .setTimeMicros(context.getNowMicros())
                .setReason(Reason.DATA_LOSS)
                .setCallId(call.getCallId())
                .setInteractionId(call.getInteractionId())
                .setTenant(call.getTenant())
                .setQueue(call.getQueue())
                .addAllAgentIds(Calls.getAgentIds(call));
        return (live ? event.setCall(call) : event).build();
    }

    public static boolean isDue(long deadlineMicros, long nowMicros) {
        return deadlineMicros != 0 && deadlineMicros <= nowMicros;
    }
}

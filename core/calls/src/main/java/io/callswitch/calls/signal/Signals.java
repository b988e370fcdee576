package io.callswitch.calls.signal;

import static io.callswitch.calls.encoding.EventDraft.createEvent;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.CallLimits;
import io.callswitch.calls.Calls;
import io.callswitch.calls.HangupCause;
import io.callswitch.calls.TransitionBuilder;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.WirePlayback;
import io.callswitch.calls.command.Digits;
import io.callswitch.calls.command.LegCommands;
import io.callswitch.calls.command.Playbacks;
import io.callswitch.calls.command.Recordings;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.calls.hangup.Hangups;
import io.callswitch.calls.legacy.TimedInput;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Signal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies each of a leg's signals once, in order. A trunk's signals arrive unvalidated, so none of them throws. */
public final class Signals {
    private Signals() {}

    public static SignalResult applySignal(WireCall call, Signal signal, CallContext context) {
        WireLeg leg = call.findLeg(signal.getLegId());
        if (leg == null) {
            return locateLeg(call, signal);
        }
        SignalResult senderResult = Adoptions.checkSender(call, leg, signal, context);
        if (senderResult != null) {
            return senderResult;
        }
        long expectedSequence = leg.getLastSignalSequence() + 1;
        if (signal.getSignalSequence() != expectedSequence) {
            return signal.getSignalSequence() < expectedSequence
                    ? new SignalResult.Duplicate()
                    : new SignalResult.Early(expectedSequence);
        }
        var transition = new TransitionBuilder(context);

        CallEditor editor = transition.editCall(call);
        long occurredAtMicros = resolveOccurredAt(leg, signal, context.getNowMicros());
        long timeMicros = CallEngine.resolveSignalMicros(leg, signal, context);
        transition.setSignalingLeg(signal.getLegId(), timeMicros, signal.getType() == Signal.Type.HANGUP);
        // If the call's end precedes the timeout but waits for an unreachable trunk, a key must not count either.
        boolean afterTimeout = leg.hasGather()
                && Digits.isAfterTimeout(leg, Math.min(timeMicros, context.getNowMicros()))
                && (signal.getType() == Signal.Type.DTMF || !Digits.outlastsCall(call, leg));
        boolean changesGather = afterTimeout || (leg.hasGather() && signal.getType() == Signal.Type.DTMF);
        if (signal.getType() == Signal.Type.HANGUP
                || (changesGather
                        && followsReleaseTimer(call, signal.getLegId(), timeMicros, context)
                        && canReachOtherTrunks(call, leg, context))) {
            requireEarlierSignals(transition, call, signal.getLegId(), timeMicros);
            expireEarlierTimers(editor, signal.getLegId(), timeMicros, context);
            leg = editor.getCall().findLeg(signal.getLegId());
            if (leg == null) {
                return new SignalResult.Applied(transition.build());
            }
        }
        if (afterTimeout) {
            Digits.expireGather(editor, leg);
            leg = Calls.requireLeg(editor.getCall(), signal.getLegId());
        }
        if (LateSignals.isOvertaken(leg, signal, timeMicros, context)) {
            LateSignals.applySignal(editor, leg, signal, timeMicros);
            return new SignalResult.Skipped(transition.build());
        }
        var input =
                new PhoneInput(leg, signal, TimedInput.ofSignal(leg, signal, occurredAtMicros, context.getNowMicros()));
        EventDraft event = prepareEvent(editor, input, timeMicros);
        if (event == null) {
            editor.skipSignal(leg, expectedSequence, _ -> {});
        } else {
            editor.emitEvent(event.setLegId(signal.getLegId())
                    .setSignal(expectedSequence, occurredAtMicros, signal.getUserData()));
            completeSignal(editor, input, timeMicros);
        }
        if (LateSignals.hasUnknownOrder(leg, signal, timeMicros, event != null, context)) {
            editor.markHoldsIncomplete(signal.getLegId());
        }
        return event == null
                ? new SignalResult.Skipped(transition.build())
                : new SignalResult.Applied(transition.build());
    }

    /** Runs what follows from the event of a signal. */
    private static void completeSignal(CallEditor editor, PhoneInput input, long timeMicros) {
        String legId = input.signal().getLegId();
        switch (input.signal().getType()) {
            case HANGUP -> Hangups.completeHangup(editor, List.of(input.leg()), Reason.HANGUP);
            case ANSWER -> LateSignals.shortenWait(editor, legId, timeMicros);
            case DTMF -> {
                if (input.isCounted()) {
                    Digits.finishGatherIfComplete(
                            editor, legId, input.maskDigit(), input.timed().resolveMicros(input.leg()));
                }
            }
            default -> {}
        }
    }

    /** Returns the time of {@code signal} on its trunk's clock. A signal with no valid time occurs at {@code nowMicros}. */
    public static long resolveOccurredAt(WireLeg leg, Signal signal, long nowMicros) {
        long occurredAtMicros = signal.getOccurredAtMicros();
        return occurredAtMicros <= 0 || occurredAtMicros > CallLimits.MAX_TIME_MICROS
                ? SignalTime.toTrunkMicros(leg, nowMicros)
                : occurredAtMicros;
    }

    /**
     * Returns whether an overdue release must run before a signal of {@code legId} at {@code timeMicros}. A signal from before the call's end never waits for a
     * trunk, because a timeout or command would then overtake the leg's next keys.
     */
    private static boolean followsReleaseTimer(WireCall call, String legId, long timeMicros, CallContext context) {
        if (CallEngine.isDue(call.getEndDeadlineMicros(), timeMicros)) {
            return true;
        }
        if (!CallEngine.hasRingDeadlineBefore(call, timeMicros)) {
            return false;
        }
        var dryRun = new TransitionBuilder(context);
        dryRun.setSignalingLeg(legId, timeMicros, /* hangup= */ false);
        requireEarlierSignals(dryRun, call, legId, timeMicros);
        expireEarlierTimers(dryRun.editCall(call), legId, timeMicros, context);
        return dryRun.build().unconfirmedLegs().isEmpty();
    }

    /** A timer waits for an unreachable trunk and a signal does not, so only a hangup may fire it meanwhile. */
    private static boolean canReachOtherTrunks(WireCall call, WireLeg leg, CallContext context) {
        InstanceKey instance = leg.getInstance();
        return call.getLegs().stream().allMatch(other -> other.hasInstance(instance) || context.isReachable(other));
    }

    /** An earlier hangup or ring timeout of another leg may release the leg {@code legId} before its signal at {@code timeMicros}. */
    private static void requireEarlierSignals(
            TransitionBuilder transition, WireCall call, String legId, long timeMicros) {
        for (WireLeg other : call.getLegs()) {
            if (!other.hasId(legId)) {
                transition.requireSignals(other, EndTime.subtractTolerance(other, timeMicros));
            }
        }
    }

    /**
     * Fires the delayed timers that precede the signal of {@code legId} at {@code timeMicros}. Another leg that may have answered
     * keeps ringing, unless the whole call has expired.
     */
    private static void expireEarlierTimers(CallEditor editor, String legId, long timeMicros, CallContext context) {
        long limitMicros = Math.min(timeMicros - 1, context.getNowMicros());
        boolean callExpired = CallEngine.isDue(editor.getCall().getEndDeadlineMicros(), limitMicros);
        CallEngine.expireReleases(
                editor,
                limitMicros,
                leg -> callExpired || leg.hasId(legId) || EndTime.isRingDeadlineConfirmed(leg, context),
                /* includesEnd= */ true);
    }

    private static SignalResult locateLeg(WireCall call, Signal signal) {
        String legId = signal.getLegId();
        String successorId = Calls.findSuccessorId(call, legId);
        if (successorId != null) {
            return new SignalResult.Forward(successorId);
        }
        return Calls.hasEndedLeg(call, legId)
                ? ReleasedLegs.classifySignal(call, signal)
                : new SignalResult.UnknownLeg();
    }

    /** Returns the event that {@code signal} maps to, or null if it does not apply to the leg's state. */
    private static @Nullable EventDraft prepareEvent(CallEditor editor, PhoneInput input, long timeMicros) {
        WireLeg leg = input.leg();
        Signal signal = input.signal();
        return switch (signal.getType()) {
            case RINGING -> leg.getState() == Leg.State.CREATED ? createEvent(EventType.LEG_RINGING) : null;
            case ANSWER -> leg.isAnswered() ? null : LegCommands.createAnsweredEvent(editor.getCall(), leg, timeMicros);
            case HOLD -> leg.getState() == Leg.State.ANSWERED ? createEvent(EventType.LEG_HELD) : null;
            case UNHOLD -> leg.getState() == Leg.State.HELD ? createEvent(EventType.LEG_UNHELD) : null;
            case DTMF -> Digits.isReceivable(signal.getDigit()) ? input.createKeyEvent() : null;
            case SPEECH -> input.createSpeechEvent();
            case PLAYBACK_FINISHED -> preparePlaybackEnd(editor.getCall(), signal, Reason.COMPLETED);
            case PLAYBACK_FAILED ->
                editor.canWriteFormat4() ? preparePlaybackEnd(editor.getCall(), signal, Reason.FAILED) : null;
            case RECORDING_FAILED ->
                editor.canWriteFormat4() && editor.getCall().hasRecording()
                        ? Recordings.createFailedEvent(editor, leg)
                        : null;
            case MEDIA_CHANGED ->
                editor.canWriteFormat4() && signal.getTextBytes().size() <= Trunks.MAX_MEDIA_BYTES
                        ? createEvent(EventType.LEG_MEDIA_CHANGED).setPayload(EventPayload.ofMedia(signal.getText()))
                        : null;
            case HANGUP -> {
                boolean hasCause = signal.getCause() > 0 && signal.getCause() <= HangupCause.MAX_CODE;
                int cause = hasCause ? signal.getCause() : HangupCause.NORMAL_CLEARING.getCode();
                var time = new EndTime(timeMicros, false);
                editor.setReleaseCause(time);
                yield Hangups.prepareHangup(
                        editor, leg, new Hangups.Ending(Bill.Initiator.PHONE, cause, time), Reason.HANGUP);
            }
            case TYPE_UNSPECIFIED, UNRECOGNIZED -> null;
        };
    }

    private static @Nullable EventDraft preparePlaybackEnd(WireCall call, Signal signal, Reason reason) {
        WirePlayback playback = call.findPlayback(signal.getPlaybackId());
        if (playback == null || !playback.isAudible(signal.getLegId())) {
            return null;
        }
        return Playbacks.createFinishedEvent(playback, reason);
    }
}

package io.callswitch.calls.signal;

import static io.callswitch.calls.encoding.EventDraft.createEvent;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.CallLimits;
import io.callswitch.calls.Calls;
import io.callswitch.calls.HangupCause;
import io.callswitch.calls.Successor;
import io.callswitch.calls.TransitionBuilder;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.WirePlayback;
import io.callswitch.calls.command.Digits;
import io.callswitch.calls.command.LegCommands;
import io.callswitch.calls.command.Playbacks;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.calls.hangup.Hangups;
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
        long expectedSequence = leg.getLastSignalSequence() + 1;
        if (signal.getSignalSequence() != expectedSequence) {
            return signal.getSignalSequence() < expectedSequence
                    ? new SignalResult.Duplicate()
                    : new SignalResult.Early(expectedSequence);
        }
        var transition = new TransitionBuilder(context);
        transition.setSignalingLegId(signal.getLegId());
        CallEditor editor = transition.editCall(call);
        long occurredAtMicros = resolveOccurredAt(leg, signal, context.getNowMicros());
        long timeMicros = CallEngine.resolveSignalMicros(leg, signal, context);
        InputTime inputTime = InputTime.ofSignal(leg, signal, occurredAtMicros, context);
        if (Digits.needsWithheldDigit(leg, signal, inputTime)) {
            return new SignalResult.DigitWithheld();
        }
        boolean afterTimeout =
                leg.hasGather() && Digits.isAfterTimeout(leg, inputTime) && !Digits.outlastsCall(call, leg);
        boolean changesGather = afterTimeout || (leg.hasGather() && signal.getType() == Signal.Type.DTMF);
        if (signal.getType() == Signal.Type.HANGUP
                || (changesGather
                        && followsReleaseTimer(call, leg, signal, inputTime, context)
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
        boolean precedesCommand = LateSignals.isOvertaken(leg, signal, timeMicros, context);
        if (precedesCommand && !LateSignals.mayBePrompt(leg, signal, timeMicros, context)) {
            LateSignals.applySignal(editor, leg, signal, timeMicros);
            return new SignalResult.Skipped(transition.build());
        }
        EventDraft event = prepareEvent(editor, leg, signal, inputTime);
        if (event == null) {
            editor.skipSignal(leg, expectedSequence, _ -> {});
            return new SignalResult.Skipped(transition.build());
        }
        editor.emitEvent(event.setLegId(signal.getLegId())
                .setSignal(expectedSequence, inputTime.occurredAtMicros(), signal.getUserData()));
        if (signal.getType() == Signal.Type.HANGUP) {
            Hangups.completeHangup(editor, List.of(leg), Reason.HANGUP);
        } else if (precedesCommand) {
            editor.markHoldsIncomplete(signal.getLegId());
        } else if (signal.getType() == Signal.Type.ANSWER) {
            LateSignals.shortenWait(editor, signal.getLegId(), timeMicros);
        } else if (signal.getType() == Signal.Type.DTMF && Digits.isCounted(leg, inputTime)) {
            Digits.finishGatherIfComplete(editor, signal.getLegId(), signal.getDigit(), inputTime);
        }
        if (LateSignals.verifiesClock(leg, signal, context.getNowMicros())) {
            editor.markClockVerified(signal.getLegId());
        }
        return new SignalResult.Applied(transition.build());
    }

    /** Returns the time of {@code signal} on its trunk's clock. A signal with no valid time occurs at {@code nowMicros}. */
    public static long resolveOccurredAt(WireLeg leg, Signal signal, long nowMicros) {
        long occurredAtMicros = signal.getOccurredAtMicros();
        return occurredAtMicros <= 0 || occurredAtMicros > CallLimits.MAX_TIME_MICROS
                ? SignalTime.toTrunkMicros(leg, nowMicros)
                : occurredAtMicros;
    }

    /**
     * Returns whether an overdue release must run before {@code signal}. A signal from before the call's end never waits for a
     * trunk, because a timeout or command would then overtake the leg's next keys.
     */
    private static boolean followsReleaseTimer(
            WireCall call, WireLeg leg, Signal signal, InputTime inputTime, CallContext context) {
        if (CallEngine.isDue(call.getEndDeadlineMicros(), inputTime.resolveMicros(leg))) {
            return true;
        }
        long timeMicros = CallEngine.resolveSignalMicros(leg, signal, context);
        if (!CallEngine.hasRingDeadlineBefore(call, timeMicros)
                || Digits.dependsOnReceiptTime(leg, signal, inputTime)) {
            return false;
        }
        var dryRun = new TransitionBuilder(context);
        dryRun.setSignalingLegId(signal.getLegId());
        requireEarlierSignals(dryRun, call, signal.getLegId(), timeMicros);
        expireEarlierTimers(dryRun.editCall(call), signal.getLegId(), timeMicros, context);
        return dryRun.build().unconfirmedLegs().isEmpty();
    }

    /** A timer waits for an unreachable trunk and a signal does not, so only a hangup may fire it meanwhile. */
    private static boolean canReachOtherTrunks(WireCall call, WireLeg leg, CallContext context) {
        String trunk = leg.getTrunk();
        return call.getLegs().stream().allMatch(other -> other.hasTrunk(trunk) || context.isReachable(other));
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
        for (Successor successor : call.getSuccessors()) {
            if (successor.legIds().contains(legId)) {
                return new SignalResult.Forward(successor.callId());
            }
        }
        boolean hungUp = Calls.hasCreatedLeg(call, legId)
                || call.getEndedInheritedLegIds().contains(legId);
        boolean probe = signal.getSignalSequence() == 0;
        return hungUp && !probe ? ReleasedLegs.classifySignal(call, signal) : new SignalResult.UnknownLeg();
    }

    /** Returns the event that {@code signal} maps to, or null if it does not apply to the leg's state. */
    private static @Nullable EventDraft prepareEvent(
            CallEditor editor, WireLeg leg, Signal signal, InputTime inputTime) {
        long occurredAtMicros = inputTime.occurredAtMicros();
        return switch (signal.getType()) {
            case RINGING -> leg.getState() == Leg.State.CREATED ? createEvent(EventType.LEG_RINGING) : null;
            case ANSWER ->
                leg.isAnswered()
                        ? null
                        : LegCommands.createAnsweredEvent(
                                editor.getCall(),
                                leg,
                                SignalTime.resolveTime(leg, occurredAtMicros, editor.getNowMicros())
                                        .billedMicros());
            case HOLD -> leg.getState() == Leg.State.ANSWERED ? createEvent(EventType.LEG_HELD) : null;
            case UNHOLD -> leg.getState() == Leg.State.HELD ? createEvent(EventType.LEG_UNHELD) : null;
            case DTMF ->
                Digits.isReceivable(signal.getDigit())
                        ? createEvent(EventType.DTMF_RECEIVED)
                                .setPayload(EventPayload.ofText(Digits.maskDigit(leg, signal.getDigit(), inputTime)))
                                .setTypedAt(leg.hasGather() || leg.hasMasking() ? inputTime.clusterMicros() : 0)
                        : null;
            case SPEECH ->
                createEvent(EventType.SPEECH_TRANSCRIBED)
                        .setPayload(EventPayload.ofText(Digits.maskSpeech(leg, signal.getText(), inputTime)));
            case PLAYBACK_FINISHED -> preparePlaybackEnd(editor.getCall(), signal);
            case HANGUP -> {
                boolean hasCause = signal.getCause() > 0 && signal.getCause() <= HangupCause.MAX_CODE;
                int cause = hasCause ? signal.getCause() : HangupCause.NORMAL_CLEARING.getCode();
                long endedAtMicros = SignalTime.resolveTime(leg, occurredAtMicros, editor.getNowMicros())
                        .billedMicros();
                var time = new EndTime(endedAtMicros, false);
                editor.setReleaseCause(time);
                yield Hangups.prepareHangup(
                        editor, leg, new Hangups.Ending(Bill.Initiator.PHONE, cause, time), Reason.HANGUP);
            }
            case TYPE_UNSPECIFIED, UNRECOGNIZED -> null;
        };
    }

    private static @Nullable EventDraft preparePlaybackEnd(WireCall call, Signal signal) {
        WirePlayback playback = call.findPlayback(signal.getPlaybackId());
        if (playback == null || !playback.isAudible(signal.getLegId())) {
            return null;
        }
        return Playbacks.createFinishedEvent(playback, Reason.COMPLETED);
    }
}

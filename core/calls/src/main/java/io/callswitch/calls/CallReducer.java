package io.callswitch.calls;

import io.callswitch.calls.correction.BillCorrections;
import io.callswitch.calls.encoding.CallPatch;
import io.callswitch.calls.encoding.CallWriter;
import io.callswitch.calls.encoding.LegPatch;
import io.callswitch.calls.fallback.FallbackReducer;
import io.callswitch.calls.legacy.TimedInput;
import io.callswitch.calls.signal.ReleasedLegs;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.calls.signal.SignalTime;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives a call's state from its events. Owners and gateways both use it, so their states agree. It edits the encoded
 * state, so the fields that an event does not change are only copied.
 */
public final class CallReducer {
    public static final int RETAINED_SENT_DIGIT_COUNT = 256;

    private CallReducer() {}

    /**
     * Returns the state of the event's call after {@code event}. For a {@code CALL_JOINED}, the caller also applies {@link
     * #supersedeByJoin} to each source that it holds.
     *
     * @param call the state before the event, or null if the event has sequence 1
     */
    public static WireCall applyEvent(@Nullable WireCall call, WireEvent event) {
        return applyEvent(call, event, new WireWriter(0));
    }

    /** The same as {@link #applyEvent(WireCall, WireEvent)}, at the cost of encoding both arguments. */
    public static CallState applyEvent(@Nullable CallState call, Event event) {
        var encoded = new WireEvent(WireMessage.wrapContent(event.toByteString(), WireEvent.LAST_FIELD));
        return applyEvent(call == null ? null : WireCall.encodeState(call), encoded)
                .decodeState();
    }

    /** Appends the edits to {@code patch}, unless the event creates or closes the call. */
    static WireCall applyEvent(@Nullable WireCall call, WireEvent event, WireWriter patch) {
        long previousSequence = call == null ? 0 : call.getSequence();
        if (event.getSequence() != previousSequence + 1 || (call != null && !call.isActive())) {
            throw createUnexpectedEvent(
                    event,
                    "cannot follow sequence " + previousSequence
                            + (call == null ? "" : " in status " + call.getStatus()));
        }
        if (call == null) {
            return event.getType() == EventType.BILL_CORRECTED
                    ? WireCall.encodeState(BillCorrections.describeJournal(event.decodeEvent()))
                    : event.getInitialState();
        }
        if (event.getType() == EventType.CALL_ENDED || event.getType() == EventType.CALL_SPLIT) {
            return CallWriter.encodeClosedCall(call, event.getSequence(), event.getTimeMicros(), event.getTargets());
        }
        var changes = new CallPatch(call, patch);
        changes.setSequence(previousSequence + 1);
        updateCall(call, event, changes);
        if (call.hasFallback() || event.getType() == EventType.FALLBACK_SET) {
            FallbackReducer.applyEvent(call, event, event.getType(), changes);
        }
        return changes.toCall();
    }

    /** Returns the state of a join's source once the call {@code successorId} has replaced it. */
    public static WireCall supersedeByJoin(WireCall source, String successorId, long timeMicros) {
        return CallWriter.encodeClosedCall(
                source, source.getSequence(), timeMicros, List.of(new Successor(successorId, source.getLegIds())));
    }

    /** Returns the state of a call whose last entries a recovery has lost. Its sequence is 0, for unknown. */
    public static WireCall abandonCall(WireCall call) {
        return WireCall.encodeState(CallWriter.encodeClosedCall(call, 0, 0, List.of()).decodeState().toBuilder()
                .addAllEndedInheritedLegIds(call.getLegIds())
                .build());
    }

    /** Returns the state after a signal whose result was {@link SignalResult.Skipped}. */
    static WireCall skipSignal(
            WireCall call, WireLeg leg, long signalSequence, Consumer<LegPatch> correction, WireWriter patch) {
        var changes = new CallPatch(call, patch);
        LegPatch legChanges = changes.editLeg(leg);
        legChanges.setLastSignalSequence(signalSequence);
        correction.accept(legChanges);
        legChanges.finishLeg();
        return changes.toCall();
    }

    /** Returns false for the frequent events that leave {@link WireCall#getNextDeadlineMicros} as it is. */
    static boolean mayChangeDeadline(WireCall call, WireEvent event) {
        return switch (event.getType()) {
            case DTMF_RECEIVED -> {
                WireLeg leg = call.findLeg(event.getLegId());
                yield leg != null && leg.hasGather();
            }
            case SPEECH_TRANSCRIBED,
                    CALL_ATTRIBUTES_CHANGED,
                    LEG_RINGING,
                    LEG_HELD,
                    LEG_UNHELD,
                    PLAYBACK_STARTED,
                    PLAYBACK_FINISHED -> false;
            default -> true;
        };
    }

    private static void updateCall(WireCall call, WireEvent event, CallPatch changes) {
        switch (event.getType()) {
            case CALL_ATTRIBUTES_CHANGED -> changes.mergeAttributes(event);
            case CALL_ENQUEUED -> changes.startQueueStay(event);
            case CALL_DEQUEUED -> {
                // After a join, the event may close the other source's stay, which the state never held.
                if (call.getQueueStay().getStayId().equals(event.getStayId())) {
                    changes.clearQueueStay();
                }
            }
            case RECORDING_STARTED, RECORDING_PAUSED, RECORDING_RESUMED -> changes.setRecording(event);
            case RECORDING_STOPPED -> {
                if (call.getRecording().getRecordingId().equals(event.getRecordingId())) {
                    changes.clearRecording();
                }
                if (event.getSignalSequence() != 0) {
                    updateLeg(call, event, changes);
                }
            }
            case PLAYBACK_STARTED -> changes.addPlayback(event);
            case PLAYBACK_FINISHED -> finishPlayback(call, event, changes);
            case LEG_CREATED -> changes.addLeg(event);
            case LEG_UPDATED -> {
                updateLeg(call, event, changes);
                if (getLeg(call, event).isKeptAlone() && !event.keepsAlone()) {
                    changes.advanceConnectedThrough(event.getTimeMicros());
                }
            }
            case FALLBACK_SET, FALLBACK_STARTED, FALLBACK_SKIPPED -> {}
            case LEG_HANGUP -> {
                WireLeg leg = getLeg(call, event);
                changes.recordDeparture(leg, event.getDepartureMicros());
                ReleasedLegs.recordRelease(call, leg, event.getReleaseMicros(), changes);
                if (event.estimatesStay()) {
                    changes.setQueueStay(
                            call.getQueueStay().toBuilder().setEstimated(true).build());
                }
                changes.removeLeg(leg);
                if (!Calls.hasCreatedLeg(call, event.getLegId())) {
                    changes.addEndedInheritedLeg(leg);
                }
            }
            default -> updateLeg(call, event, changes);
        }
        if (event.getStayAnsweredAtMicros() != 0) {
            changes.setQueueStay(call.getQueueStay().toBuilder()
                    .setAnsweredAtMicros(event.getStayAnsweredAtMicros())
                    .build());
        }
    }

    private static void finishPlayback(WireCall call, WireEvent event, CallPatch changes) {
        String playbackId = event.getPlayback().getPlaybackId();
        WirePlayback playback = call.findPlayback(playbackId);
        if (playback == null) {
            throw createUnexpectedEvent(event, "names the unknown playback " + playbackId);
        }
        changes.removePlayback(playback);
        if (event.getSignalSequence() != 0) {
            updateLeg(call, event, changes);
        }
    }

    private static void updateLeg(WireCall call, WireEvent event, CallPatch callChanges) {
        WireLeg leg = getLeg(call, event);
        LegPatch changes = callChanges.editLeg(leg);
        long timeMicros = event.getTimeMicros();
        SignalTime signalTime = null;
        long signalSequence = event.getSignalSequence();
        if (signalSequence != 0) {
            changes.setLastSignalSequence(signalSequence);
            if (changesLegState(event.getType())) {
                signalTime = SignalTime.resolveTime(leg, event.getOccurredAtMicros(), timeMicros);
                timeMicros = signalTime.billedMicros();
            }
        }
        switch (event.getType()) {
            case LEG_RINGING -> {
                changes.setState(Leg.State.RINGING);
                changes.setRingingAtMicros(timeMicros);
            }
            case LEG_ANSWERED -> {
                changes.setState(Leg.State.ANSWERED);
                changes.setAnsweredAtMicros(timeMicros);
                changes.clearRingDeadline();
            }
            case LEG_HELD -> {
                changes.setState(Leg.State.HELD);
                changes.setHeldAtMicros(timeMicros);
            }
            case LEG_UNHELD -> {
                changes.setState(Leg.State.ANSWERED);
                changes.setHeldAtMicros(0);
                changes.addFinishedHold(Math.max(0, timeMicros - leg.getHeldAtMicros()));
            }
            case LEG_MUTED -> changes.setMuted(true);
            case LEG_UNMUTED -> changes.setMuted(false);
            case LEG_UPDATED -> changes.setKeptAlone(event.keepsAlone());
            case LEG_ROLE_CHANGED -> changes.setRole(event);
            case LEG_MEDIA_CHANGED -> changes.setMedia(event);
            case GATHER_STARTED -> changes.setGather(event);
            case GATHER_FINISHED -> {
                changes.clearGather();
                TimedInput.recordUnmasking(event, changes);
                if (event.getGather().getMaskingContinues()) {
                    changes.setMasking(event);
                }
            }
            case MASKING_STOPPED -> {
                changes.clearMasking();
                TimedInput.recordUnmasking(event, changes);
            }
            case DTMF_RECEIVED -> collectDigit(leg, event, changes);
            case DTMF_SENT -> appendSentDigits(leg, event.getText(), changes);
            case SPEECH_TRANSCRIBED, PLAYBACK_FINISHED, RECORDING_STOPPED -> {}
            default -> throw createUnexpectedEvent(event, "has an unexpected type");
        }
        if (signalTime != null) {
            changes.setSignalTime(signalTime);
        }
        if (signalSequence != 0) {
            TimedInput.recordClockError(leg, event, changes);
        }
        if (endsMasking(event)) {
            changes.setUnmaskedVersion(call.getDirectiveVersion() + 1);
        } else if (event.recordsHoldVersion()) {
            changes.setHoldCommandVersion(call.getDirectiveVersion() + 1);
        }
        changes.finishLeg();
    }

    private static boolean changesLegState(EventType type) {
        return switch (type) {
            case LEG_RINGING, LEG_ANSWERED, LEG_HELD, LEG_UNHELD -> true;
            default -> false;
        };
    }

    private static boolean endsMasking(WireEvent event) {
        if (event.getType() != EventType.GATHER_FINISHED && event.getType() != EventType.MASKING_STOPPED) {
            return false;
        }
        Gather gather = event.getGather();
        return gather.getSensitive()
                && gather.getStartVersion() != 0
                && (event.getType() == EventType.MASKING_STOPPED || !gather.getMaskingContinues());
    }

    private static void collectDigit(WireLeg leg, WireEvent event, LegPatch changes) {
        String digit = event.getText();
        Gather gather = leg.getCountingGather();
        TimedInput timed = TimedInput.ofEvent(event);
        boolean counted = gather.getStartVersion() == 0
                ? (leg.hasGather() || leg.hasMasking()) && timed.isCounted(leg)
                : event.hasGatherId();
        if (counted && !digit.equals(gather.getTerminator())) {
            Gather.Builder updated = gather.toBuilder().setDigits(gather.getDigits() + digit);
            if (gather.getInterDigitTimeoutMs() != 0) {
                long timeoutMicros = TimeUnit.MILLISECONDS.toMicros(gather.getInterDigitTimeoutMs());
                updated.setDigitDeadlineMicros(event.getTimeMicros() + timeoutMicros)
                        .setTypingDeadlineMicros(timed.resolveMicros(leg) + timeoutMicros);
            }
            changes.setCountingGather(updated.build());
        }
    }

    private static void appendSentDigits(WireLeg leg, String digits, LegPatch changes) {
        String allDigits = leg.getSentDigits() + digits;
        changes.setSentDigits(
                leg.getSentDigitCount() + digits.length(),
                allDigits.substring(Math.max(0, allDigits.length() - RETAINED_SENT_DIGIT_COUNT)));
    }

    private static WireLeg getLeg(WireCall call, WireEvent event) {
        WireLeg leg = call.findLeg(event.getLegId());
        if (leg == null) {
            throw createUnexpectedEvent(event, "names the unknown leg " + event.getLegId());
        }
        return leg;
    }

    private static IllegalStateException createUnexpectedEvent(WireEvent event, String problem) {
        return new IllegalStateException("Event " + event.getSequence() + " (" + event.getType() + ") of call "
                + event.getCallId() + " " + problem);
    }
}

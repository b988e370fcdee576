package io.callswitch.calls;

import io.callswitch.protocol.proto.AttributeChanges;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.NewLeg;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Recording;
import io.callswitch.protocol.wire.WireEditor;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Derives a call's state from its events. Owners and gateways both use it, so their states agree. It edits the encoded
 * state, so the fields that an event does not change are only copied.
 */
public final class CallReducer {
    private static final int RETAINED_SENT_DIGIT_COUNT = 256;
    private static final int USUAL_CLOSED_STATE_BYTES = 128;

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
            return new WireCall(event.getMessage(Event.CALL_FIELD_NUMBER, WireCall.LAST_FIELD));
        }
        return switch (event.getType()) {
            case CALL_ENDED -> closeCall(call, event.getSequence(), event.getTimeMicros(), List.of());
            case CALL_SPLIT -> supersedeBySplit(call, event.parseMessage(Event.parser()));
            default -> {
                var editor = new WireEditor(call, patch);
                editor.setVarint(CallState.SEQUENCE_FIELD_NUMBER, previousSequence + 1);
                updateCall(call, event, editor);
                yield new WireCall(editor.toMessage(), call.getNumber());
            }
        };
    }

    /** Returns the state of a join's source once the call {@code successorId} has replaced it. */
    public static WireCall supersedeByJoin(WireCall source, String successorId, long timeMicros) {
        return closeCall(
                source, source.getSequence(), timeMicros, List.of(createSuccessor(successorId, source.getLegIds())));
    }

    /** Returns the state of a call whose last entries a recovery has lost. Its sequence is 0, for unknown. */
    public static WireCall abandonCall(WireCall call) {
        return WireCall.encodeState(closeCall(call, 0, 0, List.of()).decodeState().toBuilder()
                .addAllEndedInheritedLegIds(call.getLegIds())
                .build());
    }

    /** Returns the state after a signal whose result was {@link SignalResult.Skipped}. */
    static WireCall skipSignal(WireCall call, WireLeg leg, long signalSequence, WireWriter patch) {
        var editor = new WireEditor(call, patch);
        WireEditor legEditor = editor.editElement(CallState.LEGS_FIELD_NUMBER, leg);
        legEditor.setVarint(Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER, signalSequence);
        legEditor.finishElement();
        return new WireCall(editor.toMessage(), call.getNumber());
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

    private static WireCall supersedeBySplit(WireCall source, Event event) {
        return closeCall(
                source,
                event.getSequence(),
                event.getTimeMicros(),
                event.getTargetsList().stream()
                        .map(target -> createSuccessor(target.getCallId(), target.getLegIdsList()))
                        .toList());
    }

    private static CallState.Successor createSuccessor(String callId, List<String> legIds) {
        return CallState.Successor.newBuilder()
                .setCallId(callId)
                .addAllLegIds(legIds)
                .build();
    }

    /** Keeps only what late commands, signals and reads need. A call with no successor has ended. */
    private static WireCall closeCall(
            WireCall call, long sequence, long timeMicros, List<CallState.Successor> successors) {
        var closed = new WireWriter(USUAL_CLOSED_STATE_BYTES);
        closed.copyField(call, CallState.CALL_ID_FIELD_NUMBER);
        closed.writeVarint(CallState.SEQUENCE_FIELD_NUMBER, sequence);
        closed.writeVarint(
                CallState.STATUS_FIELD_NUMBER,
                successors.isEmpty() ? CallState.Status.ENDED_VALUE : CallState.Status.SUPERSEDED_VALUE);
        closed.copyFields(call, CallState.INTERACTION_ID_FIELD_NUMBER, CallState.DIRECTIVE_VERSION_BASE_FIELD_NUMBER);
        closed.writeFixed64(CallState.CLOSED_AT_MICROS_FIELD_NUMBER, timeMicros);
        successors.forEach(successor -> closed.writeMessage(CallState.SUCCESSORS_FIELD_NUMBER, successor));
        return new WireCall(closed.wrapMessage(0, WireCall.LAST_FIELD), call.getNumber());
    }

    private static void updateCall(WireCall call, WireEvent event, WireEditor editor) {
        switch (event.getType()) {
            case CALL_ATTRIBUTES_CHANGED ->
                Attributes.mergeChanges(
                        editor,
                        call,
                        event.getMessage(
                                Event.ATTRIBUTE_CHANGES_FIELD_NUMBER, AttributeChanges.ATTRIBUTES_FIELD_NUMBER),
                        AttributeChanges.ATTRIBUTES_FIELD_NUMBER);
            case CALL_ENQUEUED -> {
                editor.setField(
                        CallState.QUEUE_FIELD_NUMBER,
                        event.getMessage(Event.QUEUE_STAY_FIELD_NUMBER, QueueStay.QUEUE_FIELD_NUMBER),
                        QueueStay.QUEUE_FIELD_NUMBER);
                editor.setField(CallState.QUEUE_STAY_FIELD_NUMBER, event, Event.QUEUE_STAY_FIELD_NUMBER);
            }
            case CALL_DEQUEUED -> {
                // After a join, the event may close the other source's stay, which the state never held.
                QueueStay stay = event.parseField(Event.QUEUE_STAY_FIELD_NUMBER, QueueStay.parser());
                if (call.getQueueStay().getStayId().equals(stay.getStayId())) {
                    editor.clearField(CallState.QUEUE_STAY_FIELD_NUMBER);
                }
            }
            case RECORDING_STARTED, RECORDING_PAUSED, RECORDING_RESUMED ->
                editor.setField(CallState.RECORDING_FIELD_NUMBER, event, Event.RECORDING_FIELD_NUMBER);
            case RECORDING_STOPPED -> {
                Recording recording = event.parseField(Event.RECORDING_FIELD_NUMBER, Recording.parser());
                if (call.getRecording().getRecordingId().equals(recording.getRecordingId())) {
                    editor.clearField(CallState.RECORDING_FIELD_NUMBER);
                }
            }
            case PLAYBACK_STARTED ->
                editor.appendElement(CallState.PLAYBACKS_FIELD_NUMBER, event, Event.PLAYBACK_FIELD_NUMBER);
            case PLAYBACK_FINISHED -> finishPlayback(call, event, editor);
            case LEG_CREATED ->
                addLeg(call, event.getMessage(Event.NEW_LEG_FIELD_NUMBER, NewLeg.ATTRIBUTES_FIELD_NUMBER), editor);
            case LEG_HANGUP -> {
                editor.removeElement(CallState.LEGS_FIELD_NUMBER, getLeg(call, event));
                if (!Calls.hasCreatedLeg(call, event.getLegId())) {
                    editor.appendElement(
                            CallState.ENDED_INHERITED_LEG_IDS_FIELD_NUMBER, event, Event.LEG_ID_FIELD_NUMBER);
                }
            }
            default -> updateLeg(call, event, editor);
        }
        if (event.hasField(Event.STAY_ANSWERED_AT_MICROS_FIELD_NUMBER)) {
            editor.setMessage(
                    CallState.QUEUE_STAY_FIELD_NUMBER,
                    call.getQueueStay().toBuilder()
                            .setAnsweredAtMicros(event.getLong(Event.STAY_ANSWERED_AT_MICROS_FIELD_NUMBER))
                            .build());
        }
    }

    private static void addLeg(WireCall call, WireMessage newLeg, WireEditor editor) {
        editor.setVarint(CallState.CREATED_LEG_COUNT_FIELD_NUMBER, call.getCreatedLegCount() + 1);
        editor.appendElement(CallState.LEGS_FIELD_NUMBER, newLeg, NewLeg.LEG_FIELD_NUMBER);
        if (!newLeg.getString(NewLeg.CALLER_FIELD_NUMBER).equals(call.getCaller())) {
            editor.setField(CallState.CALLER_FIELD_NUMBER, newLeg, NewLeg.CALLER_FIELD_NUMBER);
        }
    }

    private static void finishPlayback(WireCall call, WireEvent event, WireEditor editor) {
        String playbackId = event.getMessage(Event.PLAYBACK_FIELD_NUMBER, WirePlayback.LAST_FIELD)
                .getString(Playback.PLAYBACK_ID_FIELD_NUMBER);
        WirePlayback playback = call.findPlayback(playbackId);
        if (playback == null) {
            throw createUnexpectedEvent(event, "names the unknown playback " + playbackId);
        }
        editor.removeElement(CallState.PLAYBACKS_FIELD_NUMBER, playback);
        if (event.getSignalSequence() != 0) {
            updateLeg(call, event, editor);
        }
    }

    private static void updateLeg(WireCall call, WireEvent event, WireEditor callEditor) {
        WireLeg leg = getLeg(call, event);
        WireEditor editor = callEditor.editElement(CallState.LEGS_FIELD_NUMBER, leg);
        long timeMicros = event.getTimeMicros();
        SignalTime signalTime = null;
        if (event.hasField(Event.SIGNAL_SEQUENCE_FIELD_NUMBER)) {
            editor.setVarint(Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER, event.getSignalSequence());
            if (changesLegState(event.getType())) {
                signalTime =
                        SignalTime.resolveTime(leg, event.getLong(Event.OCCURRED_AT_MICROS_FIELD_NUMBER), timeMicros);
                timeMicros = signalTime.billedMicros();
            }
        }
        switch (event.getType()) {
            case LEG_RINGING -> setState(editor, Leg.State.RINGING, Leg.RINGING_AT_MICROS_FIELD_NUMBER, timeMicros);
            case LEG_ANSWERED -> {
                setState(editor, Leg.State.ANSWERED, Leg.ANSWERED_AT_MICROS_FIELD_NUMBER, timeMicros);
                editor.clearField(Leg.RING_DEADLINE_MICROS_FIELD_NUMBER);
            }
            case LEG_HELD -> setState(editor, Leg.State.HELD, Leg.HELD_AT_MICROS_FIELD_NUMBER, timeMicros);
            case LEG_UNHELD -> {
                long holdMicros = Math.max(0, timeMicros - leg.getLong(Leg.HELD_AT_MICROS_FIELD_NUMBER));
                setState(editor, Leg.State.ANSWERED, Leg.HELD_AT_MICROS_FIELD_NUMBER, 0);
                editor.setVarint(Leg.HOLD_MICROS_FIELD_NUMBER, leg.getLong(Leg.HOLD_MICROS_FIELD_NUMBER) + holdMicros);
            }
            case LEG_MUTED -> editor.setVarint(Leg.MUTED_FIELD_NUMBER, 1);
            case LEG_UNMUTED -> editor.clearField(Leg.MUTED_FIELD_NUMBER);
            case LEG_ROLE_CHANGED -> editor.setVarint(Leg.ROLE_FIELD_NUMBER, event.getLong(Event.ROLE_FIELD_NUMBER));
            case GATHER_STARTED -> editor.setField(Leg.GATHER_FIELD_NUMBER, event, Event.GATHER_FIELD_NUMBER);
            case GATHER_FINISHED -> {
                editor.clearField(Leg.GATHER_FIELD_NUMBER);
                if (event.parseField(Event.GATHER_FIELD_NUMBER, Gather.parser()).getMaskingContinues()) {
                    editor.setField(Leg.MASKING_FIELD_NUMBER, event, Event.GATHER_FIELD_NUMBER);
                }
            }
            case MASKING_STOPPED -> editor.clearField(Leg.MASKING_FIELD_NUMBER);
            case DTMF_RECEIVED -> collectDigit(leg, event, editor);
            case DTMF_SENT -> appendSentDigits(leg, event.getString(Event.TEXT_FIELD_NUMBER), editor);
            case SPEECH_TRANSCRIBED, PLAYBACK_FINISHED -> {}
            default -> throw createUnexpectedEvent(event, "has an unexpected type");
        }
        if (signalTime != null) {
            editor.setFixed64(Leg.SIGNALED_AT_MICROS_FIELD_NUMBER, signalTime.billedMicros());
            editor.setFixed64(Leg.CLOCK_CORRECTION_MICROS_FIELD_NUMBER, signalTime.clockCorrectionMicros());
        }
        editor.finishElement();
    }

    private static boolean changesLegState(EventType type) {
        return switch (type) {
            case LEG_RINGING, LEG_ANSWERED, LEG_HELD, LEG_UNHELD -> true;
            default -> false;
        };
    }

    private static void setState(WireEditor editor, Leg.State state, int timeField, long timeMicros) {
        editor.setVarint(Leg.STATE_FIELD_NUMBER, state.getNumber());
        editor.setFixed64(timeField, timeMicros);
    }

    private static void collectDigit(WireLeg leg, WireEvent event, WireEditor editor) {
        String digit = event.getString(Event.TEXT_FIELD_NUMBER);
        Gather gather = leg.getCountingGather();
        if ((leg.hasGather() || leg.hasMasking()) && !digit.equals(gather.getTerminator())) {
            Gather.Builder updated = gather.toBuilder().setDigits(gather.getDigits() + digit);
            if (gather.getInterDigitTimeoutMs() != 0) {
                updated.setDigitDeadlineMicros(
                        event.getTimeMicros() + TimeUnit.MILLISECONDS.toMicros(gather.getInterDigitTimeoutMs()));
            }
            editor.setMessage(leg.hasGather() ? Leg.GATHER_FIELD_NUMBER : Leg.MASKING_FIELD_NUMBER, updated.build());
        }
    }

    private static void appendSentDigits(WireLeg leg, String digits, WireEditor editor) {
        String allDigits = leg.getString(Leg.SENT_DIGITS_FIELD_NUMBER) + digits;
        editor.setVarint(
                Leg.SENT_DIGIT_COUNT_FIELD_NUMBER, leg.getLong(Leg.SENT_DIGIT_COUNT_FIELD_NUMBER) + digits.length());
        editor.setString(
                Leg.SENT_DIGITS_FIELD_NUMBER,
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
                + event.getString(Event.CALL_ID_FIELD_NUMBER) + " " + problem);
    }
}

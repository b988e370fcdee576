package io.callswitch.calls;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RelatedCall;
import org.jspecify.annotations.Nullable;

/** Derives a call's state from its events. Owners and gateways both use it, so their states agree. */
public final class CallReducer {
    private static final int RETAINED_SENT_DIGIT_COUNT = 256;

    private CallReducer() {}

    /**
     * Returns the state of the call {@code event.getCallId()} after {@code event}. For a {@code CALL_JOINED}, the caller
     * also applies {@link #supersedeByJoin} to each source that it holds.
     *
     * @param call the state before the event, or null if the event has sequence 1
     */
    public static CallState applyEvent(@Nullable CallState call, Event event) {
        long previousSequence = call == null ? 0 : call.getSequence();
        if (event.getSequence() != previousSequence + 1 || (call != null && !Calls.isActive(call))) {
            throw new IllegalStateException("Event " + event.getSequence() + " (" + event.getType() + ") of call "
                    + event.getCallId() + " cannot follow sequence " + previousSequence
                    + (call == null ? "" : " in status " + call.getStatus()));
        }
        if (call == null) {
            return event.getCall();
        }
        CallState.Builder next = switch (event.getType()) {
            case CALL_ENDED -> closeCall(call, CallState.Status.ENDED, event.getTimeMicros());
            case CALL_SPLIT -> supersedeBySplit(call, event);
            default -> updateCall(call, event);
        };
        return next.setSequence(event.getSequence()).build();
    }

    /** Returns the state of a join's source once the call {@code successorId} has replaced it. */
    public static CallState supersedeByJoin(CallState source, String successorId, long timeMicros) {
        return closeCall(source, CallState.Status.SUPERSEDED, timeMicros)
                .addSuccessors(
                        CallState.Successor.newBuilder().setCallId(successorId).addAllLegIds(Calls.getLegIds(source)))
                .build();
    }

    /** Returns the state of a call whose last entries a recovery has lost. Its sequence is 0, for unknown. */
    public static CallState abandonCall(CallState call) {
        return closeCall(call, CallState.Status.ENDED, 0)
                .clearSequence()
                .addAllEndedInheritedLegIds(Calls.getLegIds(call))
                .build();
    }

    /** Returns the state after a signal whose result was {@link SignalResult.Skipped}. */
    public static CallState skipSignal(CallState call, String legId, long signalSequence) {
        int index = getLegIndex(call, legId);
        return call.toBuilder()
                .setLegs(index, call.getLegs(index).toBuilder().setLastSignalSequence(signalSequence))
                .build();
    }

    private static CallState.Builder supersedeBySplit(CallState source, Event event) {
        CallState.Builder closed = closeCall(source, CallState.Status.SUPERSEDED, event.getTimeMicros());
        for (RelatedCall target : event.getTargetsList()) {
            closed.addSuccessors(CallState.Successor.newBuilder()
                    .setCallId(target.getCallId())
                    .addAllLegIds(target.getLegIdsList()));
        }
        return closed;
    }

    /** Keeps only what late commands, signals and reads need. */
    private static CallState.Builder closeCall(CallState call, CallState.Status status, long timeMicros) {
        return CallState.newBuilder()
                .setCallId(call.getCallId())
                .setSequence(call.getSequence())
                .setStatus(status)
                .setInteractionId(call.getInteractionId())
                .setConferenceId(call.getConferenceId())
                .setCreatedLegCount(call.getCreatedLegCount())
                .addAllEndedInheritedLegIds(call.getEndedInheritedLegIdsList())
                .setDirectiveVersionBase(call.getDirectiveVersionBase())
                .setClosedAtMicros(timeMicros);
    }

    private static CallState.Builder updateCall(CallState call, Event event) {
        CallState.Builder next = call.toBuilder();
        switch (event.getType()) {
            case CALL_ATTRIBUTES_CHANGED ->
                next.clearAttributes()
                        .addAllAttributes(Attributes.mergeChanges(
                                call.getAttributesList(),
                                event.getAttributeChanges().getAttributesList()));
            case CALL_ENQUEUED ->
                next.setQueueStay(event.getQueueStay())
                        .setQueue(event.getQueueStay().getQueue());
            case CALL_DEQUEUED -> {
                // After a join, the event may close the other source's stay, which the state never held.
                if (call.getQueueStay().getStayId().equals(event.getQueueStay().getStayId())) {
                    next.clearQueueStay();
                }
            }
            case RECORDING_STARTED, RECORDING_PAUSED, RECORDING_RESUMED -> next.setRecording(event.getRecording());
            case RECORDING_STOPPED -> {
                if (call.getRecording()
                        .getRecordingId()
                        .equals(event.getRecording().getRecordingId())) {
                    next.clearRecording();
                }
            }
            case PLAYBACK_STARTED -> next.addPlaybacks(event.getPlayback());
            case PLAYBACK_FINISHED -> {
                next.removePlaybacks(
                        Calls.findPlaybackIndex(call, event.getPlayback().getPlaybackId()));
                if (event.getSignalSequence() != 0) {
                    updateLeg(call, event, next);
                }
            }
            case LEG_CREATED ->
                next.addLegs(event.getNewLeg().getLeg()).setCreatedLegCount(call.getCreatedLegCount() + 1);
            case LEG_HANGUP -> {
                next.removeLegs(getLegIndex(call, event.getLegId()));
                if (!Calls.hasCreatedLeg(call, event.getLegId())) {
                    next.addEndedInheritedLegIds(event.getLegId());
                }
            }
            default -> updateLeg(call, event, next);
        }
        return next;
    }

    private static void updateLeg(CallState call, Event event, CallState.Builder next) {
        int index = getLegIndex(call, event.getLegId());
        Leg previous = call.getLegs(index);
        Leg.Builder leg = previous.toBuilder();
        long timeMicros = event.getTimeMicros();
        if (event.getSignalSequence() != 0) {
            leg.setLastSignalSequence(event.getSignalSequence());
            timeMicros = event.getOccurredAtMicros();
        }
        switch (event.getType()) {
            case LEG_RINGING -> leg.setState(Leg.State.RINGING).setRingingAtMicros(timeMicros);
            case LEG_ANSWERED ->
                leg.setState(Leg.State.ANSWERED).setAnsweredAtMicros(timeMicros).clearRingDeadlineMicros();
            case LEG_HELD -> leg.setState(Leg.State.HELD).setHeldAtMicros(timeMicros);
            case LEG_UNHELD ->
                leg.setState(Leg.State.ANSWERED)
                        .setHoldMicros(Calls.getHoldMicros(previous, timeMicros))
                        .clearHeldAtMicros();
            case LEG_MUTED, LEG_UNMUTED -> leg.setMuted(event.getType() == EventType.LEG_MUTED);
            case LEG_ROLE_CHANGED -> leg.setRole(event.getRole());
            case GATHER_STARTED -> leg.setGather(event.getGather());
            case GATHER_FINISHED -> leg.clearGather();
            case DTMF_RECEIVED -> collectDigit(leg, event.getText());
            case DTMF_SENT -> appendSentDigits(leg, event.getText());
            case SPEECH_TRANSCRIBED, PLAYBACK_FINISHED -> {}
            default ->
                throw new IllegalStateException("Event " + event.getSequence() + " of call " + event.getCallId()
                        + " has the unexpected type " + event.getTypeValue());
        }
        next.setLegs(index, leg);
    }

    private static void collectDigit(Leg.Builder leg, String digit) {
        Gather gather = leg.getGather();
        if (leg.hasGather() && !digit.equals(gather.getTerminator())) {
            leg.setGather(gather.toBuilder().setDigits(gather.getDigits() + digit));
        }
    }

    private static void appendSentDigits(Leg.Builder leg, String digits) {
        String allDigits = leg.getSentDigits() + digits;
        leg.setSentDigits(allDigits.substring(Math.max(0, allDigits.length() - RETAINED_SENT_DIGIT_COUNT)))
                .setSentDigitCount(leg.getSentDigitCount() + digits.length());
    }

    private static int getLegIndex(CallState call, String legId) {
        int index = Calls.findLegIndex(call, legId);
        if (index < 0) {
            throw new IllegalStateException(
                    "Call " + call.getCallId() + " has no leg " + legId + " at sequence " + call.getSequence());
        }
        return index;
    }
}

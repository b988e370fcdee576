package io.callswitch.calls.encoding;

import io.callswitch.calls.WireEvent;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.signal.Holds;
import io.callswitch.calls.signal.SignalTime;
import io.callswitch.protocol.proto.Adoption;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RecentHolds;
import io.callswitch.protocol.wire.WireEditor;

/** Changes the fields of {@code leg} within a {@link CallPatch}. */
public record LegPatch(WireLeg leg, WireEditor editor) {
    public void setState(Leg.State state) {
        editor.setVarint(Leg.STATE_FIELD_NUMBER, state.getNumber());
    }

    public void setMuted(boolean muted) {
        editor.setVarint(Leg.MUTED_FIELD_NUMBER, muted ? 1 : 0);
    }

    public void setKeptAlone(boolean keptAlone) {
        editor.setVarint(Leg.KEEP_ALONE_FIELD_NUMBER, keptAlone ? 1 : 0);
    }

    public void setRole(WireEvent event) {
        editor.setVarint(Leg.ROLE_FIELD_NUMBER, event.getLong(Event.ROLE_FIELD_NUMBER));
    }

    public void setLastSignalSequence(long sequence) {
        editor.setVarint(Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER, sequence);
    }

    public void setRingingAtMicros(long timeMicros) {
        editor.setFixed64(Leg.RINGING_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    public void setAnsweredAtMicros(long timeMicros) {
        editor.setFixed64(Leg.ANSWERED_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    public void setHeldAtMicros(long timeMicros) {
        editor.setFixed64(Leg.HELD_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    public void addFinishedHold(long durationMicros) {
        editor.setVarint(Leg.HOLD_MICROS_FIELD_NUMBER, leg.getHoldMicros() + durationMicros);
        editor.setContent(Leg.RECENT_HOLDS_FIELD_NUMBER, Holds.appendHold(leg, durationMicros));
    }

    public void setFinishedHolds(long totalMicros, RecentHolds holds) {
        editor.setVarint(Leg.HOLD_MICROS_FIELD_NUMBER, totalMicros);
        editor.setMessage(Leg.RECENT_HOLDS_FIELD_NUMBER, holds);
    }

    public void markHoldsIncomplete() {
        editor.setVarint(Leg.HOLDS_INCOMPLETE_FIELD_NUMBER, 1);
    }

    public void setSignaledAnswerMicros(long timeMicros) {
        editor.setFixed64(Leg.SIGNALED_ANSWER_MICROS_FIELD_NUMBER, timeMicros);
    }

    public void setUnmaskedAtMicros(long timeMicros) {
        editor.setFixed64(Leg.UNMASKED_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    public void setMaskingEndedAtMicros(long timeMicros) {
        editor.setFixed64(Leg.MASKING_ENDED_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    public void clearRingDeadline() {
        editor.clearField(Leg.RING_DEADLINE_MICROS_FIELD_NUMBER);
    }

    public void setGather(WireEvent event) {
        editor.setField(Leg.GATHER_FIELD_NUMBER, event, Event.GATHER_FIELD_NUMBER);
    }

    public void clearGather() {
        editor.clearField(Leg.GATHER_FIELD_NUMBER);
    }

    public void setMasking(WireEvent event) {
        editor.setField(Leg.MASKING_FIELD_NUMBER, event, Event.GATHER_FIELD_NUMBER);
    }

    public void clearMasking() {
        editor.clearField(Leg.MASKING_FIELD_NUMBER);
    }

    /** Replaces the result of {@link WireLeg#getCountingGather}. */
    public void setCountingGather(Gather gather) {
        editor.setMessage(leg.hasGather() ? Leg.GATHER_FIELD_NUMBER : Leg.MASKING_FIELD_NUMBER, gather);
    }

    public void setSentDigits(long totalCount, String lastDigits) {
        editor.setVarint(Leg.SENT_DIGIT_COUNT_FIELD_NUMBER, totalCount);
        editor.setString(Leg.SENT_DIGITS_FIELD_NUMBER, lastDigits);
    }

    public void setSignalTime(SignalTime time) {
        editor.setFixed64(Leg.SIGNALED_AT_MICROS_FIELD_NUMBER, time.billedMicros());
        if (time.clockCorrectionMicros() != leg.getClockCorrectionMicros()) {
            editor.setFixed64(Leg.CLOCK_CORRECTION_MICROS_FIELD_NUMBER, time.clockCorrectionMicros());
        }
    }

    public void markClockUnreliable() {
        editor.setVarint(Leg.CLOCK_UNRELIABLE_FIELD_NUMBER, 1);
    }

    public void setUnmaskedVersion(long version) {
        editor.setVarint(Leg.UNMASKED_VERSION_FIELD_NUMBER, version);
    }

    public void setHoldCommandVersion(long version) {
        editor.setVarint(Leg.HOLD_COMMAND_VERSION_FIELD_NUMBER, version);
    }

    public void setMedia(WireEvent event) {
        editor.setString(Leg.MEDIA_FIELD_NUMBER, event.getString(Event.MEDIA_FIELD_NUMBER));
    }

    public void setInstanceId(long instanceId) {
        editor.setFixed64(Leg.INSTANCE_ID_FIELD_NUMBER, instanceId);
    }

    public void setAdoption(Adoption adoption) {
        editor.setMessage(Leg.ADOPTION_FIELD_NUMBER, adoption);
    }

    public void finishLeg() {
        editor.finishElement();
    }
}

package io.callswitch.calls;

import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RecentHolds;
import io.callswitch.protocol.wire.WireEditor;

/** Changes the fields of {@code leg} within a {@link CallPatch}. */
record LegPatch(WireLeg leg, WireEditor editor) {
    void setState(Leg.State state) {
        editor.setVarint(Leg.STATE_FIELD_NUMBER, state.getNumber());
    }

    void setMuted(boolean muted) {
        editor.setVarint(Leg.MUTED_FIELD_NUMBER, muted ? 1 : 0);
    }

    void setRole(WireEvent event) {
        editor.setVarint(Leg.ROLE_FIELD_NUMBER, event.getLong(Event.ROLE_FIELD_NUMBER));
    }

    void setLastSignalSequence(long sequence) {
        editor.setVarint(Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER, sequence);
    }

    void setRingingAtMicros(long timeMicros) {
        editor.setFixed64(Leg.RINGING_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    void setAnsweredAtMicros(long timeMicros) {
        editor.setFixed64(Leg.ANSWERED_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    void setHeldAtMicros(long timeMicros) {
        editor.setFixed64(Leg.HELD_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    void addFinishedHold(long durationMicros) {
        editor.setVarint(Leg.HOLD_MICROS_FIELD_NUMBER, leg.getHoldMicros() + durationMicros);
        editor.setContent(Leg.RECENT_HOLDS_FIELD_NUMBER, Holds.appendHold(leg, durationMicros));
    }

    void setFinishedHolds(long totalMicros, RecentHolds holds) {
        editor.setVarint(Leg.HOLD_MICROS_FIELD_NUMBER, totalMicros);
        editor.setMessage(Leg.RECENT_HOLDS_FIELD_NUMBER, holds);
    }

    void markHoldsIncomplete() {
        editor.setVarint(Leg.HOLDS_INCOMPLETE_FIELD_NUMBER, 1);
    }

    void setSignaledAnswerMicros(long timeMicros) {
        editor.setFixed64(Leg.SIGNALED_ANSWER_MICROS_FIELD_NUMBER, timeMicros);
    }

    void setUnmaskedAtMicros(long timeMicros) {
        editor.setFixed64(Leg.UNMASKED_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    void setMaskingEndedAtMicros(long timeMicros) {
        editor.setFixed64(Leg.MASKING_ENDED_AT_MICROS_FIELD_NUMBER, timeMicros);
    }

    void clearRingDeadline() {
        editor.clearField(Leg.RING_DEADLINE_MICROS_FIELD_NUMBER);
    }

    void setGather(WireEvent event) {
        editor.setField(Leg.GATHER_FIELD_NUMBER, event, Event.GATHER_FIELD_NUMBER);
    }

    void clearGather() {
        editor.clearField(Leg.GATHER_FIELD_NUMBER);
    }

    void setMasking(WireEvent event) {
        editor.setField(Leg.MASKING_FIELD_NUMBER, event, Event.GATHER_FIELD_NUMBER);
    }

    void clearMasking() {
        editor.clearField(Leg.MASKING_FIELD_NUMBER);
    }

    /** Replaces the result of {@link WireLeg#getCountingGather}. */
    void setCountingGather(Gather gather) {
        editor.setMessage(leg.hasGather() ? Leg.GATHER_FIELD_NUMBER : Leg.MASKING_FIELD_NUMBER, gather);
    }

    void setSentDigits(long totalCount, String lastDigits) {
        editor.setVarint(Leg.SENT_DIGIT_COUNT_FIELD_NUMBER, totalCount);
        editor.setString(Leg.SENT_DIGITS_FIELD_NUMBER, lastDigits);
    }

    void setSignalTime(SignalTime time) {
        editor.setFixed64(Leg.SIGNALED_AT_MICROS_FIELD_NUMBER, time.billedMicros());
        if (time.clockCorrectionMicros() != leg.getClockCorrectionMicros()) {
            editor.setFixed64(Leg.CLOCK_CORRECTION_MICROS_FIELD_NUMBER, time.clockCorrectionMicros());
        }
    }

    void markClockUnreliable() {
        editor.setVarint(Leg.CLOCK_UNRELIABLE_FIELD_NUMBER, 1);
    }

    void markClockVerified() {
        editor.setVarint(Leg.CLOCK_VERIFIED_FIELD_NUMBER, 1);
    }

    void finishLeg() {
        editor.finishElement();
    }
}

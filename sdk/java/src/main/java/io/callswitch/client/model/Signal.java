package io.callswitch.client.model;

import java.time.Instant;
import java.util.Map;

/** An immutable report of what a phone did. Each leg's {@code signalSequence} counts from 1 with no gap. */
public final class Signal {
    private final Fields fields;

    private Signal(Fields fields) {
        this.fields = fields;
    }

    /** Returns a signal of any {@code type}, including one that is newer than this SDK. */
    public static Signal ofType(String type, String legId, long signalSequence) {
        return new Signal(Fields.ofType(type).with("leg_id", legId).with("signal_sequence", signalSequence));
    }

    public static Signal ringing(String legId, long signalSequence) {
        return ofType("ringing", legId, signalSequence);
    }

    public static Signal answer(String legId, long signalSequence) {
        return ofType("answer", legId, signalSequence);
    }

    public static Signal hold(String legId, long signalSequence) {
        return ofType("hold", legId, signalSequence);
    }

    public static Signal unhold(String legId, long signalSequence) {
        return ofType("unhold", legId, signalSequence);
    }

    public static Signal dtmf(String legId, long signalSequence, char digit) {
        return ofType("dtmf", legId, signalSequence).with("digit", String.valueOf(digit));
    }

    public static Signal speech(String legId, long signalSequence, String text) {
        return ofType("speech", legId, signalSequence).with("text", text);
    }

    public static Signal playbackFinished(String legId, long signalSequence, String playbackId) {
        return ofType("playback_finished", legId, signalSequence).with("playback_id", playbackId);
    }

    public static Signal hangup(String legId, long signalSequence) {
        return ofType("hangup", legId, signalSequence);
    }

    /** Sets any field by its JSON name. */
    public Signal with(String name, Object value) {
        return new Signal(fields.with(name, value));
    }

    public Signal withOccurredAt(Instant occurredAt) {
        return with("occurred_at", occurredAt.toString());
    }

    /**
     * Names the latest event of the addressed call that the phone had received when the signal began. On a leg that has ever been
     * masked, keys and speech without it are saved as {@code X}.
     */
    public Signal withSequence(long sequence) {
        return with("sequence", sequence);
    }

    /** Sets a hangup's Q.850 cause. */
    public Signal withCause(int cause) {
        return with("cause", cause);
    }

    public Signal withUserData(String userData) {
        return with("user_data", userData);
    }

    /** Returns the fields by JSON name. */
    public Map<String, Object> toMap() {
        return fields.toMap();
    }

    @Override
    public String toString() {
        return Json.MAPPER.writeValueAsString(toMap());
    }
}

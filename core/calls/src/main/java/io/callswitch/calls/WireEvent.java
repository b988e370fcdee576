package io.callswitch.calls;

import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.wire.WireMessage;
import java.util.Objects;

/** An encoded {@link Event}. */
public final class WireEvent extends WireMessage {
    public static final int LAST_FIELD = Event.STAY_ANSWERED_AT_MICROS_FIELD_NUMBER;

    private final EventType type;
    private final String legId;

    public WireEvent(WireMessage event) {
        this(event, readType(event), event.getString(Event.LEG_ID_FIELD_NUMBER));
    }

    WireEvent(WireMessage event, EventType type, String legId) {
        super(event);
        this.type = type;
        this.legId = legId;
    }

    public static EventType readType(WireMessage event) {
        return Objects.requireNonNullElse(
                EventType.forNumber((int) event.getLong(Event.TYPE_FIELD_NUMBER)), EventType.UNRECOGNIZED);
    }

    EventType getType() {
        return type;
    }

    String getLegId() {
        return legId;
    }

    long getSequence() {
        return getLong(Event.SEQUENCE_FIELD_NUMBER);
    }

    long getTimeMicros() {
        return getLong(Event.TIME_MICROS_FIELD_NUMBER);
    }

    long getSignalSequence() {
        return getLong(Event.SIGNAL_SEQUENCE_FIELD_NUMBER);
    }
}

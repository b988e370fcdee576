package io.callswitch.calls;

import io.callswitch.protocol.proto.ConferenceRole;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.wire.WireMessage;

/** An encoded {@link Leg}. */
public final class WireLeg extends WireMessage {
    static final int LAST_FIELD = Leg.CLOCK_CORRECTION_MICROS_FIELD_NUMBER;

    WireLeg(byte[] bytes, int fieldOffset) {
        super(bytes, fieldOffset, LAST_FIELD);
    }

    public boolean hasId(String legId) {
        return matchesAscii(Leg.LEG_ID_FIELD_NUMBER, legId);
    }

    public String getLegId() {
        return getString(Leg.LEG_ID_FIELD_NUMBER);
    }

    public String getTrunk() {
        return getString(Leg.TRUNK_FIELD_NUMBER);
    }

    public long getLastSignalSequence() {
        return getLong(Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER);
    }

    Leg.State getState() {
        return Leg.State.forNumber((int) getLong(Leg.STATE_FIELD_NUMBER));
    }

    boolean isAnswered() {
        return Calls.isAnswered(getState());
    }

    boolean isInbound() {
        return hasField(Leg.INBOUND_FIELD_NUMBER);
    }

    String getAgentId() {
        return getString(Leg.AGENT_ID_FIELD_NUMBER);
    }

    boolean isMuted() {
        return hasField(Leg.MUTED_FIELD_NUMBER);
    }

    ConferenceRole getRole() {
        return ConferenceRole.forNumber((int) getLong(Leg.ROLE_FIELD_NUMBER));
    }

    long getRingDeadlineMicros() {
        return getLong(Leg.RING_DEADLINE_MICROS_FIELD_NUMBER);
    }

    boolean hasGather() {
        return hasField(Leg.GATHER_FIELD_NUMBER);
    }

    Gather getGather() {
        return hasGather() ? parseField(Leg.GATHER_FIELD_NUMBER, Gather.parser()) : Gather.getDefaultInstance();
    }
}

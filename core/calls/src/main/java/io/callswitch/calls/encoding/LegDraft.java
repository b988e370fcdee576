package io.callswitch.calls.encoding;

import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.wire.WireWriter;

/** The fields of a new {@link Leg}. The others come from {@code command}. */
public record LegDraft(
        String legId,
        Command command,
        String trunk,
        long instanceId,
        String from,
        long createdAtMicros,
        long ringDeadlineMicros) {
    public boolean isInbound() {
        return command.getType() == Command.Type.INCOMING;
    }

    void writeField(WireWriter output, int field) {
        int start = output.beginMessage(field);
        writeLeg(output);
        output.endContent(start);
    }

    public Leg toLeg() {
        var output = new WireWriter(0);
        writeLeg(output);
        return output.wrapMessage(0, WireLeg.LAST_FIELD).parseMessage(Leg.parser());
    }

    private void writeLeg(WireWriter output) {
        output.writeString(Leg.LEG_ID_FIELD_NUMBER, legId);
        output.writeString(Leg.TRUNK_FIELD_NUMBER, trunk);
        output.writeBoolean(Leg.INBOUND_FIELD_NUMBER, isInbound());
        output.writeString(Leg.FROM_FIELD_NUMBER, from);
        output.writeString(Leg.TO_FIELD_NUMBER, command.getTo());
        output.writeString(Leg.AGENT_ID_FIELD_NUMBER, command.getAgentId());
        output.writeFixed64(Leg.CREATED_AT_MICROS_FIELD_NUMBER, createdAtMicros);
        output.writeFixed64(Leg.RING_DEADLINE_MICROS_FIELD_NUMBER, ringDeadlineMicros);
        output.writeBoolean(Leg.DIALED_FIELD_NUMBER, command.getType() == Command.Type.DIAL);
        output.writeBoolean(Leg.KEEP_ALONE_FIELD_NUMBER, command.getKeepAlone());
        for (int index = 0; index < command.getHeadersCount(); index++) {
            output.writeMessage(Leg.HEADERS_FIELD_NUMBER, command.getHeaders(index));
        }
        output.writeString(Leg.MEDIA_FIELD_NUMBER, command.getLegMedia());
        output.writeFixed64(Leg.INSTANCE_ID_FIELD_NUMBER, instanceId);
    }
}

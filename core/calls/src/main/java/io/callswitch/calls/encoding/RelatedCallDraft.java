package io.callswitch.calls.encoding;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.WireWriter;

/** The fields of a {@link RelatedCall}. A target has no last sequence, and only a target lists its legs. */
public record RelatedCallDraft(WireCall call, boolean target, long lastSequence, long lastEventIndex) {
    public static RelatedCallDraft ofSource(WireCall call, long lastSequence, long lastEventIndex) {
        return new RelatedCallDraft(call, /* target= */ false, lastSequence, lastEventIndex);
    }

    public static RelatedCallDraft ofTarget(WireCall call) {
        return new RelatedCallDraft(call, /* target= */ true, 0, 0);
    }

    /** Writes this call as a field of an event. */
    void writeField(WireWriter output) {
        int start = output.beginMessage(target ? Event.TARGETS_FIELD_NUMBER : Event.SOURCES_FIELD_NUMBER);
        output.copyField(RelatedCall.CALL_ID_FIELD_NUMBER, call, CallState.CALL_ID_FIELD_NUMBER);
        output.writeVarint(RelatedCall.LAST_SEQUENCE_FIELD_NUMBER, lastSequence);
        if (target) {
            for (WireLeg leg : call.getLegs()) {
                output.copyField(RelatedCall.LEG_IDS_FIELD_NUMBER, leg, Leg.LEG_ID_FIELD_NUMBER);
            }
        }
        output.copyField(RelatedCall.INTERACTION_ID_FIELD_NUMBER, call, CallState.INTERACTION_ID_FIELD_NUMBER);
        for (String agentId : call.getAgentIds()) {
            output.writeString(RelatedCall.AGENT_IDS_FIELD_NUMBER, agentId);
        }
        output.copyField(RelatedCall.QUEUE_FIELD_NUMBER, call, CallState.QUEUE_FIELD_NUMBER);
        output.writeVarint(RelatedCall.LAST_EVENT_INDEX_FIELD_NUMBER, lastEventIndex);
        output.endContent(start);
    }
}

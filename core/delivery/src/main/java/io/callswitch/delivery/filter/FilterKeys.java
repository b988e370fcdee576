package io.callswitch.delivery.filter;

import io.callswitch.calls.WireEvent;
import io.callswitch.calls.json.EventJson;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;

/**
 * The values of an event that filters match.
 *
 * @param sources the calls that a join or a split closes
 * @param targets the calls that a join or a split creates, or the call of the hangup that a correction replaces
 * @param estimated whether the event is a hangup that a correction may replace
 */
public record FilterKeys(
        String tenant, EventType type, Call call, List<Call> sources, List<Call> targets, boolean estimated) {
    /** The values of one call. {@code otherQueue} is usually empty; see {@code Event.other_queue}. */
    public record Call(CallIds ids, List<String> agentIds, String queue, String otherQueue) {
        String callId() {
            return ids.callId();
        }

        String interactionId() {
            return ids.interactionId();
        }
    }

    /** The values that only a filter that follows lineage reads. */
    sealed interface CallIds {
        String callId();

        String interactionId();
    }

    record DecodedIds(String callId, String interactionId) implements CallIds {}

    /** Decodes a value on each use, so that a gateway with no such filter decodes none. */
    private record EncodedIds(WireMessage message, int callIdField, int interactionIdField) implements CallIds {
        @Override
        public String callId() {
            return message.getString(callIdField);
        }

        @Override
        public String interactionId() {
            return message.getString(interactionIdField);
        }
    }

    public static FilterKeys fromEvent(WireMessage event) {
        EventType type = WireEvent.readType(event);
        return new FilterKeys(
                event.getString(Event.TENANT_FIELD_NUMBER),
                type,
                readCall(event, Event.CALL_ID_FIELD_NUMBER),
                event.listElements(Event.SOURCES_FIELD_NUMBER, FilterKeys::readRelatedCall),
                type == EventType.BILL_CORRECTED
                        ? List.of(readCall(event, Event.SOURCE_CALL_ID_FIELD_NUMBER))
                        : event.listElements(Event.TARGETS_FIELD_NUMBER, FilterKeys::readRelatedCall),
                type == EventType.LEG_HANGUP && WireEvent.hasEstimatedBill(event));
    }

    private static Call readCall(WireMessage event, int callIdField) {
        return new Call(
                new EncodedIds(event, callIdField, Event.INTERACTION_ID_FIELD_NUMBER),
                event.listStrings(Event.AGENT_IDS_FIELD_NUMBER),
                event.getString(Event.QUEUE_FIELD_NUMBER),
                event.getString(Event.OTHER_QUEUE_FIELD_NUMBER));
    }

    private static Call readRelatedCall(byte[] bytes, int fieldOffset) {
        var call = new WireMessage(bytes, fieldOffset, EventJson.MAX_FIELD_NUMBER);
        return new Call(
                new EncodedIds(call, RelatedCall.CALL_ID_FIELD_NUMBER, RelatedCall.INTERACTION_ID_FIELD_NUMBER),
                call.listStrings(RelatedCall.AGENT_IDS_FIELD_NUMBER),
                call.getString(RelatedCall.QUEUE_FIELD_NUMBER),
                "");
    }
}

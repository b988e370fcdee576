package io.callswitch.delivery;

import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.List;

/** Builds events with only the fields that delivery reads. */
public final class TestEvents {
    private TestEvents() {}

    public static Event createEvent(RelatedCall call, long sequence, EventType type) {
        return Event.newBuilder()
                .setCallId(call.getCallId())
                .setSequence(sequence)
                .setType(type)
                .setInteractionId(call.getInteractionId())
                .addAllAgentIds(call.getAgentIdsList())
                .setQueue(call.getQueue())
                .build();
    }

    /** Creates a call whose interaction id is {@code i-<callId>}. */
    public static RelatedCall createCall(String callId, String queue, String... agentIds) {
        return RelatedCall.newBuilder()
                .setCallId(callId)
                .setInteractionId("i-" + callId)
                .setQueue(queue)
                .addAllAgentIds(List.of(agentIds))
                .build();
    }

    public static Event createJoin(RelatedCall first, RelatedCall second, RelatedCall target) {
        return createEvent(target, 1, EventType.CALL_JOINED).toBuilder()
                .addSources(first)
                .addSources(second)
                .addTargets(target)
                .build();
    }

    public static Event createSplit(RelatedCall source, long sequence, RelatedCall first, RelatedCall second) {
        return createEvent(source, sequence, EventType.CALL_SPLIT).toBuilder()
                .addSources(source)
                .addTargets(first)
                .addTargets(second)
                .build();
    }
}

package io.callswitch.feed.segment;

import io.callswitch.feed.codec.CallKeys;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.wire.WireMessage;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The calls that have stored events and no end, but whose states were lost on every replica. Each has only the values that a filter
 * can select, from its last event. Different threads may add different calls at the same time.
 */
final class UnknownCalls {
    private final Map<Long, CallState> callsByKey = new ConcurrentSkipListMap<>();

    void addEvent(WireMessage encoded) {
        Event event = encoded.parseMessage(Event.parser());
        var call = CallState.newBuilder()
                .setCallId(event.getCallId())
                .setTenant(event.getTenant())
                .setInteractionId(event.getInteractionId())
                .setQueue(event.getQueue());
        event.getAgentIdsList().forEach(agentId -> call.addLegs(Leg.newBuilder().setAgentId(agentId)));
        addCall(call.build());
    }

    void addCall(CallState call) {
        callsByKey.put(CallKeys.toCallKey(call.getCallId()), call);
    }

    void removeCall(long callKey) {
        if (!callsByKey.isEmpty()) {
            callsByKey.remove(callKey);
        }
    }

    Collection<CallState> getCalls() {
        return callsByKey.values();
    }
}

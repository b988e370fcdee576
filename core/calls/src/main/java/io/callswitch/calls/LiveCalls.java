package io.callswitch.calls;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The active calls after a prefix of the feed. A gateway's snapshots are checked against it. */
public final class LiveCalls {

    private final Map<String, LiveCall> calls = new LinkedHashMap<>();

    /** Applies the feed's next event. */
    public void applyEvent(Event event) {
        LiveCall previous = calls.get(event.getCallId());
        if (event.getType() == EventType.CALL_RESYNCHRONIZED && !event.hasCall()) {
            calls.remove(event.getCallId());
            return;
        }
        CallState call = event.getType() == EventType.CALL_RESYNCHRONIZED
                ? event.getCall()
                : CallReducer.applyEvent(previous == null ? null : previous.decodeState(), event);
        for (int index = 0; index < event.getSourcesCount(); index++) {
            calls.remove(event.getSources(index).getCallId());
        }
        if (Calls.isActive(call)) {
            calls.put(
                    call.getCallId(),
                    new LiveCall(call.toByteString(), event.getEpoch(), event.getOwner(), event.getTimeMicros()));
        } else {
            calls.remove(event.getCallId());
        }
    }

    public @Nullable LiveCall findCall(String callId) {
        return calls.get(callId);
    }

    public int getCallCount() {
        return calls.size();
    }

    /** Returns the calls, oldest first. It copies only references, and another thread may read the result. */
    public List<LiveCall> copyCalls() {
        return new ArrayList<>(calls.values());
    }
}

package io.callswitch.shard.state;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import java.util.List;

/** The decoded events of an entry, and the states of the calls that it changes. Only the owner has them. */
public record EntryEffect(List<Event> events, List<CallState> calls) {
    /** Returns the state of an event's call after the whole entry. */
    public CallState getCall(Event event) {
        int index = 0;
        while (!calls.get(index).getCallId().equals(event.getCallId())) {
            index++;
        }
        return calls.get(index);
    }

    boolean createsCall(CallState call) {
        for (int index = 0; index < events.size(); index++) {
            Event event = events.get(index);
            if (event.getSequence() == 1 && event.getCallId().equals(call.getCallId())) {
                return true;
            }
        }
        return false;
    }
}

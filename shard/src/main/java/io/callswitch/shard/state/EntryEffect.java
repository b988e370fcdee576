package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.CallReducer;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.shard.proto.ShardEntry;
import io.callswitch.shard.proto.SkippedSignal;
import java.util.ArrayList;
import java.util.List;

/**
 * An entry with its decoded events and the states of the calls that it changes. The owner has these from the proposal,
 * so only followers derive them.
 */
public record EntryEffect(ShardEntry entry, List<Event> events, List<CallState> calls) {
    /** Derives the effect of a payload that directly follows {@code state}. */
    public static EntryEffect replayEntry(ByteString payload, ShardState state) {
        ShardEntry entry = Messages.parseEntry(payload);
        var effect = new EntryEffect(entry, new ArrayList<>(entry.getEventsCount()), new ArrayList<>(1));
        if (entry.hasAdoptedCall()) {
            effect.calls.add(entry.getAdoptedCall());
        } else if (entry.hasAbandonedCallNumber()) {
            effect.calls.add(CallReducer.abandonCall(
                    state.getCalls().getCall(entry.getAbandonedCallNumber()).getState()));
        }
        for (int index = 0; index < entry.getEventsCount(); index++) {
            effect.replayEvent(Messages.parseMessage(Event.parser(), entry.getEvents(index)), state);
        }
        if (entry.hasSkippedSignal()) {
            SkippedSignal signal = entry.getSkippedSignal();
            CallState call = state.getCalls().getCall(signal.getCallNumber()).getState();
            effect.calls.add(CallReducer.skipSignal(call, signal.getLegId(), signal.getSignalSequence()));
        } else if (!entry.getUnlock().getSuccessorId().isEmpty()) {
            CallState source =
                    state.getCalls().getCall(entry.getUnlock().getCallNumber()).getState();
            effect.calls.add(
                    CallReducer.supersedeByJoin(source, entry.getUnlock().getSuccessorId(), entry.getClockMicros()));
        }
        return effect;
    }

    /** Returns the state of an event's call after the whole entry. */
    public CallState getCall(Event event) {
        return calls.get(findCallIndex(event.getCallId()));
    }

    private void replayEvent(Event event, ShardState state) {
        if (event.getType() == EventType.CALL_RESYNCHRONIZED) {
            return;
        }
        events.add(event);
        if (event.getType() == EventType.CALL_JOINED) {
            for (RelatedCall source : event.getSourcesList()) {
                if (state.isLocal(source.getCallId())) {
                    calls.add(CallReducer.supersedeByJoin(
                            getStoredState(source.getCallId(), state), event.getCallId(), event.getTimeMicros()));
                }
            }
        }
        int index = findCallIndex(event.getCallId());
        if (index >= 0) {
            calls.set(index, CallReducer.applyEvent(calls.get(index), event));
        } else {
            calls.add(CallReducer.applyEvent(
                    event.getSequence() == 1 ? null : getStoredState(event.getCallId(), state), event));
        }
    }

    private int findCallIndex(String callId) {
        int index = calls.size() - 1;
        while (index >= 0 && !calls.get(index).getCallId().equals(callId)) {
            index--;
        }
        return index;
    }

    private static CallState getStoredState(String callId, ShardState state) {
        return state.getCalls().getCall(CallIds.parseCallNumber(callId)).getState();
    }
}

package io.callswitch.calls;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import java.util.ArrayList;
import java.util.List;

/** Appends one action's events to one call. The state changes only by applying those events. */
final class CallEditor {
    private final TransitionBuilder transition;
    private CallState call;

    /** Never shrinks, so an agent who leaves receives the rest of the action, including {@code call.ended}. */
    private List<String> agentIds;

    CallEditor(TransitionBuilder transition, CallState call) {
        this.transition = transition;
        this.call = call;
        this.agentIds = Calls.getAgentIds(call);
    }

    static Event.Builder createEvent(EventType type) {
        return Event.newBuilder().setType(type);
    }

    static Event.Builder createLegEvent(EventType type, String legId) {
        return createEvent(type).setLegId(legId);
    }

    CallState getCall() {
        return call;
    }

    long getNowMicros() {
        return transition.getNowMicros();
    }

    /** Returns a unique id for what the next event starts. {@code prefix} names its kind. */
    String formatNextEventId(char prefix) {
        return prefix + call.getCallId().substring(1) + "-" + (call.getSequence() + 1);
    }

    /** Lists {@code agentId}, unless it is empty, on the following events. */
    void addAgent(String agentId) {
        if (!agentId.isEmpty() && !agentIds.contains(agentId)) {
            agentIds = new ArrayList<>(agentIds);
            agentIds.add(agentId);
        }
    }

    /** Completes the header of {@code event} and applies it. A call's first event gets the state as its payload. */
    void emitEvent(Event.Builder event) {
        boolean first = call.getSequence() == 0;
        if (first) {
            event.setCall(call.toBuilder().setSequence(1));
        }
        event.setCallId(call.getCallId())
                .setSequence(call.getSequence() + 1)
                .setInteractionId(call.getInteractionId())
                .setQueue(event.hasQueueStay() ? event.getQueueStay().getQueue() : call.getQueue())
                .addAllAgentIds(agentIds);
        call = CallReducer.applyEvent(first ? null : call, transition.addEvent(event));
    }

    /** Emits the result event of {@code command}, and returns the response for further fields. */
    CommandResult.Builder emitResult(Command command, Event.Builder event) {
        emitEvent(event.setRequestId(command.getRequestId()).setUserData(command.getUserData()));
        return transition.getResult().setCallId(call.getCallId()).setSequence(call.getSequence());
    }
}

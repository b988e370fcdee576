package io.callswitch.calls;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import java.util.ArrayList;
import java.util.List;

/** Collects the events, calls and result of one action. */
final class TransitionBuilder {
    private final CallContext context;
    private final long nowMicros;
    private final List<Event> events = new ArrayList<>(2);
    private final List<CallEditor> editors = new ArrayList<>(1);
    private final CommandResult.Builder result = CommandResult.newBuilder();

    TransitionBuilder(CallContext context) {
        this.context = context;
        this.nowMicros = context.getNowMicros();
    }

    long getNowMicros() {
        return nowMicros;
    }

    CommandResult.Builder getResult() {
        return result;
    }

    /** Starts the state of a new call, whose sequence is 0 until its first event. */
    CallState.Builder allocateCall() {
        return CallState.newBuilder().setCallId(context.allocateCallId());
    }

    CallEditor editCall(CallState call) {
        var editor = new CallEditor(this, call);
        editors.add(editor);
        return editor;
    }

    Event addEvent(Event.Builder builder) {
        Event event = builder.setEpoch(context.getEpoch())
                .setOwner(context.getOwner())
                .setTimeMicros(nowMicros)
                .build();
        events.add(event);
        return event;
    }

    Transition build() {
        var calls = new ArrayList<CallState>(editors.size());
        for (CallEditor editor : editors) {
            calls.add(editor.getCall());
        }
        return new Transition(events, calls, result.build());
    }
}

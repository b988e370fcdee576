package io.callswitch.checker;

import java.util.List;

/** A stream's filter, as in the API. An empty list does not restrict. */
public record EventFilter(
        List<String> types,
        List<String> agentIds,
        List<String> queues,
        List<String> callIds,
        List<String> interactionIds) {
    public static final EventFilter ALL = new EventFilter(List.of(), List.of(), List.of(), List.of(), List.of());

    public EventFilter {
        types = List.copyOf(types);
        agentIds = List.copyOf(agentIds);
        queues = List.copyOf(queues);
        callIds = List.copyOf(callIds);
        interactionIds = List.copyOf(interactionIds);
    }
}

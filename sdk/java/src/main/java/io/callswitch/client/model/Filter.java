package io.callswitch.client.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Selects events. Fields combine by AND and a field's values by OR; an empty field matches everything. */
public record Filter(
        List<String> types,
        List<String> agentIds,
        List<String> queues,
        List<String> callIds,
        List<String> interactionIds) {
    public static final Filter ALL = new Filter(List.of(), List.of(), List.of(), List.of(), List.of());

    public Filter {
        types = List.copyOf(types);
        agentIds = List.copyOf(agentIds);
        queues = List.copyOf(queues);
        callIds = List.copyOf(callIds);
        interactionIds = List.copyOf(interactionIds);
    }

    public Filter withTypes(String... values) {
        return new Filter(List.of(values), agentIds, queues, callIds, interactionIds);
    }

    public Filter withAgentIds(String... values) {
        return new Filter(types, List.of(values), queues, callIds, interactionIds);
    }

    public Filter withQueues(String... values) {
        return new Filter(types, agentIds, List.of(values), callIds, interactionIds);
    }

    public Filter withCallIds(String... values) {
        return new Filter(types, agentIds, queues, List.of(values), interactionIds);
    }

    public Filter withInteractionIds(String... values) {
        return new Filter(types, agentIds, queues, callIds, List.of(values));
    }

    /** Returns the non-empty fields by JSON name. */
    public Map<String, List<String>> toMap() {
        Map<String, List<String>> fields = new LinkedHashMap<>();
        fields.put("types", types);
        fields.put("agent_ids", agentIds);
        fields.put("queues", queues);
        fields.put("call_ids", callIds);
        fields.put("interaction_ids", interactionIds);
        fields.values().removeIf(List::isEmpty);
        return fields;
    }
}

package io.callswitch.checker;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A stream's filter, as in the API, and the tenant of its reader. An empty list does not restrict. */
public record EventFilter(
        List<String> types,
        List<String> agentIds,
        List<String> queues,
        List<String> callIds,
        List<String> interactionIds,
        String tenant) {
    /** The tenant of a reader or sender that reaches every tenant, as any does in a cluster that has only one. */
    public static final String ALL_TENANTS = "*";

    public static final EventFilter ALL = new EventFilter(List.of(), List.of(), List.of(), List.of(), List.of());

    public EventFilter(
            List<String> types,
            List<String> agentIds,
            List<String> queues,
            List<String> callIds,
            List<String> interactionIds) {
        this(types, agentIds, queues, callIds, interactionIds, ALL_TENANTS);
    }

    public EventFilter {
        types = List.copyOf(types);
        agentIds = List.copyOf(agentIds);
        queues = List.copyOf(queues);
        callIds = List.copyOf(callIds);
        interactionIds = List.copyOf(interactionIds);
    }

    public EventFilter withTenant(String newTenant) {
        return new EventFilter(types, agentIds, queues, callIds, interactionIds, newTenant);
    }

    static boolean canAccess(String readerTenant, String tenant) {
        return readerTenant.equals(ALL_TENANTS) || readerTenant.equals(tenant);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static EventFilter parseFilter(JsonNode json) {
        RequiredFields fields = HistoryFile.MAPPER.treeToValue(json, RequiredFields.class);
        return new EventFilter(
                fields.types(),
                fields.agentIds(),
                fields.queues(),
                fields.callIds(),
                fields.interactionIds(),
                json.path("tenant").asString(ALL_TENANTS));
    }

    private record RequiredFields(
            List<String> types,
            List<String> agentIds,
            List<String> queues,
            List<String> callIds,
            List<String> interactionIds) {}
}

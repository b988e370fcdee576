package io.callswitch.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A call's state.
 *
 * @param json the whole state, with any fields that this SDK does not know
 */
public record Call(JsonNode json) {
    /** One party's connection. */
    public record Leg(
            String legId,
            String state,
            String direction,
            String trunk,
            @Nullable String from,
            String to,
            @Nullable String agentId,
            Instant createdAt,
            @Nullable Instant answeredAt,
            boolean muted,
            String role,
            long lastSignalSequence,
            @Nullable Map<String, String> headers) {}

    public String getCallId() {
        return json.path("call_id").asString();
    }

    public String getTenant() {
        return json.path("tenant").asString(Event.DEFAULT_TENANT);
    }

    /** Returns {@code active}, {@code ended}, {@code superseded} or {@code offline}. */
    public String getStatus() {
        return json.path("status").asString();
    }

    public long getSequence() {
        return json.path("sequence").asLong(0);
    }

    public long getEpoch() {
        return json.path("epoch").asLong(0);
    }

    public String getOwner() {
        return json.path("owner").asString("");
    }

    public JsonNode getAttributes() {
        return json.path("attributes");
    }

    public List<Leg> getLegs() {
        return json.path("legs")
                .valueStream()
                .map(leg -> Json.MAPPER.treeToValue(leg, Leg.class))
                .toList();
    }

    public List<String> getSuccessors() {
        return json.path("successors").valueStream().map(JsonNode::asString).toList();
    }
}

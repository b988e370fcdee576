package io.callswitch.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The parties, the times and the end of a live or closed call.
 *
 * @param json the whole summary, with any fields that this SDK does not know
 */
public record CallSummary(JsonNode json) {
    /** One party. It has no {@code endedAt} unless it hung up in this call. */
    public record Leg(
            String legId,
            String direction,
            @Nullable String from,
            String to,
            @Nullable String agentId,
            Instant createdAt,
            @Nullable Instant answeredAt,
            @Nullable Instant endedAt,
            @Nullable String endReason,
            @Nullable Integer cause,
            @Nullable String hungUpBy) {}

    public String getCallId() {
        return json.path("call_id").asString();
    }

    public String getTenant() {
        return json.path("tenant").asString(Event.DEFAULT_TENANT);
    }

    /** Returns {@code active}, {@code ended} or {@code superseded}. */
    public String getStatus() {
        return json.path("status").asString();
    }

    /** Returns nothing if the call's first event has expired. */
    public Optional<Instant> getStartedAt() {
        return json.path("started_at").stringValueOpt().map(Instant::parse);
    }

    public Optional<Instant> getEndedAt() {
        return json.path("ended_at").stringValueOpt().map(Instant::parse);
    }

    public Optional<String> getEndReason() {
        return json.path("end_reason").stringValueOpt();
    }

    public List<Leg> getLegs() {
        return List.of(Json.MAPPER.treeToValue(json.path("legs"), Leg[].class));
    }
}

package io.callswitch.client;

import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Ticket;
import io.callswitch.client.transport.Paths;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Issues tickets, which last from one second to one hour, for an application's browser pages. */
public final class Tickets {
    private final CallswitchClient client;

    Tickets(CallswitchClient client) {
        this.client = client;
    }

    /** The ticket streams the events that match {@code filter}. A field with no value allows every value. */
    public CompletableFuture<Ticket> createEventTicket(Filter filter, Duration lifetime) {
        return createReadTicket("/v1/events", filter, lifetime);
    }

    /** The ticket reads the live calls that match {@code filter}. */
    public CompletableFuture<Ticket> createSnapshotTicket(Filter filter, Duration lifetime) {
        return createReadTicket("/v1/snapshot", filter, lifetime);
    }

    /** The ticket sends commands of {@code types}, such as {@code hold}, to the calls in which {@code agentId} has a leg. */
    public CompletableFuture<Ticket> createCommandTicket(String agentId, List<String> types, Duration lifetime) {
        return requestTicket(Map.of("agent_id", agentId, "commands", types, "ttl_seconds", lifetime.toSeconds()));
    }

    private CompletableFuture<Ticket> createReadTicket(String path, Filter filter, Duration lifetime) {
        return requestTicket(
                Map.of("path", Paths.createQuery(path, filter).toString(), "ttl_seconds", lifetime.toSeconds()));
    }

    private CompletableFuture<Ticket> requestTicket(Map<String, Object> body) {
        return client.sendGatewayRequest("POST", "/v1/tickets", body)
                .thenApply(json -> new Ticket(
                        json.path("ticket").asString(),
                        json.path("path").asString(),
                        Instant.parse(json.path("expires_at").asString())));
    }
}

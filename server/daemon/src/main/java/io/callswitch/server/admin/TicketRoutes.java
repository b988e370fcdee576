package io.callswitch.server.admin;

import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.auth.TenantSelector;
import io.callswitch.server.auth.Tickets;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Instant;
import java.util.List;

/** Lets an application's server obtain a URL that its browser pages can open with no token. */
public record TicketRoutes(Tickets tickets) {
    private static final int DEFAULT_LIFETIME_SECONDS = 300;
    private static final int MAX_LIFETIME_SECONDS = 3600;

    public void register(Router router) {
        router.addRoute(HttpMethod.POST, "/v1/tickets", Scope.EVENTS, this::createTicket);
    }

    private void createTicket(Exchange exchange) {
        if (exchange.getQueryParameter(TenantSelector.QUERY_PARAMETER) != null) {
            throw RequestFields.createProblem("tenant", "must be in the ticket's path, where its signature covers it");
        }
        var fields = new RequestFields(exchange.readJsonObject(), List.of("path", "ttl_seconds"));
        String path = fields.requireString(
                "path",
                "/v1/[\\p{Graph}&&[^#]]{1,8000}",
                "a percent-encoded path and query, such as /v1/events?agent_ids=a17");
        int lifetimeSeconds = fields.hasField("ttl_seconds")
                ? fields.requirePositiveInteger("ttl_seconds", MAX_LIFETIME_SECONDS)
                : DEFAULT_LIFETIME_SECONDS;
        Instant expiry = tickets.computeExpiry(lifetimeSeconds);
        String ticket = signPath(exchange.getPrincipal().tokenId(), expiry, path);
        exchange.respondJson(200, Json.writeObject(generator -> {
            generator.writeStringProperty("ticket", ticket);
            generator.writeStringProperty(
                    "path", path + (path.contains("?") ? "&" : "?") + Tickets.QUERY_PARAMETER + "=" + ticket);
            generator.writeStringProperty(
                    "expires_at", exchange.getPrincipal().limitToExpiry(expiry).toString());
        }));
    }

    private String signPath(String tokenId, Instant expiry, String path) {
        try {
            var uri = new QueryStringDecoder(path);
            return tickets.createTicket(tokenId, expiry, uri.rawPath(), uri.parameters());
        } catch (IllegalArgumentException _) {
            throw RequestFields.createProblem("path", "has an invalid percent-encoding");
        }
    }
}

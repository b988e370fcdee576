package io.callswitch.server.admin;

import io.callswitch.calls.CallLimits;
import io.callswitch.calls.json.Names;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.auth.CommandGrant;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.Tickets;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Lets an application's server obtain a credential with which its browser pages read one path, or send one agent's commands. */
public record TicketRoutes(Tickets tickets, BooleanSupplier canWriteFormat4) {
    private static final int DEFAULT_LIFETIME_SECONDS = 300;
    private static final int MAX_LIFETIME_SECONDS = 3600;
    private static final String COMMAND_SOCKET_PATH = "/v1/commands";

    public void register(Router router) {
        router.addAuthenticatedRoute(HttpMethod.POST, "/v1/tickets", this::createTicket);
    }

    private void createTicket(Exchange exchange) {
        if (exchange.namesTenant()) {
            throw RequestFields.createProblem(
                    "tenant",
                    "must be in the ticket's path, where its signature covers it. A command ticket needs the tenant's own token");
        }
        Principal issuer = exchange.getPrincipal();
        issuer.requireAnyScope(List.of(Scope.EVENTS, Scope.COMMANDS));
        var fields =
                new RequestFields(exchange.readJsonObject(), List.of("path", "agent_id", "commands", "ttl_seconds"));
        boolean forCommands = fields.hasField("agent_id") || fields.hasField("commands");
        issuer.requireScope(forCommands ? Scope.COMMANDS : Scope.EVENTS);
        Instant expiry = tickets.computeExpiry(
                fields.hasField("ttl_seconds")
                        ? fields.requirePositiveInteger("ttl_seconds", MAX_LIFETIME_SECONDS)
                        : DEFAULT_LIFETIME_SECONDS);
        String path = forCommands
                ? COMMAND_SOCKET_PATH
                : fields.requireString(
                        "path",
                        "/v1/[\\p{Graph}&&[^#]]{1,8000}",
                        "a percent-encoded path and query, such as /v1/events?agent_ids=a17");
        String ticket = forCommands
                ? tickets.createCommandTicket(issuer.tokenId(), expiry, readGrant(issuer, fields))
                : signPath(issuer.tokenId(), expiry, path);
        exchange.respondJson(200, Json.writeObject(generator -> {
            generator.writeStringProperty("ticket", ticket);
            generator.writeStringProperty(
                    "path", path + (path.contains("?") ? "&" : "?") + Tickets.QUERY_PARAMETER + "=" + ticket);
            generator.writeStringProperty(
                    "expires_at", issuer.limitToExpiry(expiry).toString());
        }));
    }

    private CommandGrant readGrant(Principal issuer, RequestFields fields) {
        if (issuer.getTenant().equals(Tenants.ALL)) {
            throw new ProblemException(
                    ErrorCode.FORBIDDEN,
                    "Each tenant has its own agent ids, so a command ticket needs a token of one tenant.");
        }
        if (fields.hasField("path")) {
            throw RequestFields.createProblem(
                    "path", "excludes agent_id and commands. Request one ticket to read and one for commands");
        }
        // A lone surrogate would be encoded as the "?" of another agent's id.
        String agentId = fields.requireString(
                "agent_id",
                "\\P{Cs}{1," + CallLimits.MAX_NAME_LENGTH + "}",
                "a string of 1 to " + CallLimits.MAX_NAME_LENGTH + " characters");
        var grant = new CommandGrant(
                Names.requireLabel("agent_id", agentId), fields.requireEnums("commands", CommandGrant.GRANTABLE_TYPES));
        if (!canWriteFormat4.getAsBoolean()) {
            throw new ProblemException(
                    ErrorCode.UNAVAILABLE, "Command tickets need every node and trunk to run release 0.4.0.");
        }
        return grant;
    }

    private String signPath(String tokenId, Instant expiry, String path) {
        try {
            var uri = new QueryStringDecoder(path);
            if (!Tickets.isReadPath(uri.rawPath())) {
                throw RequestFields.createProblem(
                        "path",
                        "names no route that a ticket can read. For commands, send agent_id and commands instead of path");
            }
            return tickets.createReadTicket(tokenId, expiry, uri.rawPath(), uri.parameters());
        } catch (IllegalArgumentException _) {
            throw RequestFields.createProblem("path", "has an invalid percent-encoding");
        }
    }
}

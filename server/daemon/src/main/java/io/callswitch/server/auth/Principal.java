package io.callswitch.server.auth;

import io.callswitch.calls.json.CommandSender;
import io.callswitch.calls.json.EnumNames;
import io.callswitch.calls.json.Redaction;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Scope;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated sender of a request.
 *
 * @param application is {@linkplain Tenants qualified} by its tenant
 * @param expiry the cluster time from which its token or ticket is refused, or null
 * @param commandGrant what a command ticket has in place of scopes, or null
 */
public record Principal(
        String application,
        String tokenId,
        Set<Scope> scopes,
        Redaction redaction,
        @Nullable Instant expiry,
        boolean isTicket,
        @Nullable CommandGrant commandGrant) {
    public static final List<Scope> ALL_SCOPES =
            List.of(Scope.EVENTS, Scope.COMMANDS, Scope.TRUNK, Scope.ADMIN, Scope.METRICS);

    /** Returns {@link Tenants#ALL} for an operator's token that reaches every tenant. */
    public String getTenant() {
        return Tenants.getTenant(application);
    }

    Principal withTenant(String tenant) {
        return new Principal(
                Tenants.qualifyApplication(tenant, Tenants.getApplicationName(application)),
                tokenId,
                scopes,
                redaction,
                expiry,
                isTicket,
                commandGrant);
    }

    /** Returns whether the sender may see the names and figures of every tenant. */
    public boolean isOperator() {
        return scopes.contains(Scope.ADMIN) || scopes.contains(Scope.METRICS);
    }

    /** Returns false for a token with the {@code admin} scope, which could issue itself more applications anyway. */
    public boolean hasQuota() {
        return !scopes.contains(Scope.ADMIN);
    }

    public Problem describeExpiry() {
        return new Problem(ErrorCode.UNAUTHORIZED, "The " + getCredentialKind() + " expired at " + expiry + ".");
    }

    private String getCredentialKind() {
        return isTicket ? "ticket" : "token";
    }

    /** Returns the earlier of {@code time} and the expiry. */
    public Instant limitToExpiry(Instant time) {
        return expiry != null && expiry.isBefore(time) ? expiry : time;
    }

    /** Returns the holder of a ticket that this token has issued. It has the token's application and redaction. */
    Principal toTicketHolder(Instant ticketExpiry, @Nullable CommandGrant grant) {
        return new Principal(
                application,
                tokenId,
                grant == null ? Set.of(Scope.EVENTS) : Set.of(),
                redaction,
                limitToExpiry(ticketExpiry),
                /* isTicket= */ true,
                grant);
    }

    public CommandSender toCommandSender() {
        return new CommandSender(
                Tenants.getApplicationName(application), commandGrant == null ? "" : commandGrant.agentId());
    }

    /** Requires the {@code commands} scope or a command ticket, whose commands must also pass {@link #requireCommandType}. */
    public void requireCommandAccess() {
        if (commandGrant == null) {
            requireScope(Scope.COMMANDS);
        }
    }

    public void requireCommandType(Command.Type type) {
        if (commandGrant != null && !commandGrant.types().contains(type)) {
            throw new ProblemException(
                    ErrorCode.FORBIDDEN,
                    "The ticket allows the commands %s, and not %s."
                            .formatted(
                                    commandGrant.types().stream()
                                            .map(EnumNames.COMMAND_TYPES::getName)
                                            .toList(),
                                    EnumNames.COMMAND_TYPES.getName(type)));
        }
    }

    public void requireAnyScope(List<Scope> acceptedScopes) {
        if (Collections.disjoint(scopes, acceptedScopes)) {
            requireScope(acceptedScopes.getFirst());
        }
    }

    public void requireScope(Scope scope) {
        if (!scopes.contains(scope)) {
            throw new ProblemException(
                    ErrorCode.FORBIDDEN,
                    "The %s of application \"%s\" lacks the scope \"%s\"."
                            .formatted(
                                    getCredentialKind(),
                                    application,
                                    scope.name().toLowerCase(Locale.ROOT)));
        }
    }
}

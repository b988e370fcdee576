package io.callswitch.server.auth;

import io.callswitch.calls.json.CommandSender;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Scope;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The authenticated sender of a request. {@code application} is {@linkplain Tenants qualified} by its tenant. {@code ticketLifetime} is what remains of its ticket, or null for a token. */
public record Principal(
        String application,
        String tokenId,
        Set<Scope> scopes,
        @Nullable Duration ticketLifetime) {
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
                ticketLifetime);
    }

    /** Returns whether the sender may see the names and figures of every tenant. */
    public boolean isOperator() {
        return scopes.contains(Scope.ADMIN) || scopes.contains(Scope.METRICS);
    }

    /** Returns false for a token with the {@code admin} scope, which could issue itself more applications anyway. */
    public boolean hasQuota() {
        return !scopes.contains(Scope.ADMIN);
    }

    public CommandSender toCommandSender() {
        return new CommandSender(Tenants.getApplicationName(application));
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
                    "The token of application \"%s\" lacks the scope \"%s\"."
                            .formatted(application, scope.name().toLowerCase(Locale.ROOT)));
        }
    }
}

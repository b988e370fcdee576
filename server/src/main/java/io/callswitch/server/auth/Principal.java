package io.callswitch.server.auth;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Scope;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The authenticated sender of a request. */
public record Principal(String application, String tokenId, Set<Scope> scopes) {
    public static final List<Scope> ALL_SCOPES =
            List.of(Scope.EVENTS, Scope.COMMANDS, Scope.TRUNK, Scope.ADMIN, Scope.METRICS);

    /** Returns false for a token with the {@code admin} scope, which could issue itself more applications anyway. */
    public boolean hasQuota() {
        return !scopes.contains(Scope.ADMIN);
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

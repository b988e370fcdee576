package io.callswitch.server.auth;

import io.callswitch.calls.json.Redaction;
import io.callswitch.controller.TokenRegistry;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.TokenRecord;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Resolves tokens to principals, and notifies open streams when their token is revoked. Thread-safe. */
public final class TokenAuthenticator {
    private static final String BEARER_PREFIX = "Bearer ";

    private final TokenRegistry registry;
    private final InstantSource clock;
    private final Map<Runnable, String> tokenIdsByRevocationListener = new ConcurrentHashMap<>();
    private final AtomicLong revocationCount = new AtomicLong();

    /** {@code clock} returns the cluster's time, so that a node with a wrong clock agrees with the others on expiries. */
    public TokenAuthenticator(TokenRegistry registry, InstantSource clock) {
        this.clock = clock;
        this.registry = registry;
        registry.addRevocationListener(this::runRevocationListeners);
    }

    /**
     * Returns the owner of the bearer token in an {@code Authorization} header, or null if it has no bearer token.
     *
     * @throws ProblemException if the token is invalid, has expired or cannot be checked yet
     */
    public @Nullable Principal authenticateHeader(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return null;
        }
        requireLoaded();
        return requireUnexpired(createPrincipal(registry.authenticate(
                authorization.substring(BEARER_PREFIX.length()).strip())));
    }

    public Instant getTime() {
        return clock.instant();
    }

    /** Returns the time until {@code principal} expires, which is positive exactly while it is valid. */
    public long computeRemainingMicros(Principal principal) {
        Instant expiry = principal.expiry();
        return expiry == null ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.convert(Duration.between(getTime(), expiry));
    }

    Principal requireUnexpired(Principal principal) {
        if (computeRemainingMicros(principal) <= 0) {
            throw new ProblemException(principal.describeExpiry());
        }
        return principal;
    }

    public boolean isLoaded() {
        return registry.isLoaded();
    }

    Principal getPrincipal(String tokenId) {
        requireLoaded();
        return createPrincipal(registry.findToken(tokenId));
    }

    /** Runs {@code listener} once, on any thread, when the token is revoked, or now if it already is. */
    public void addRevocationListener(String tokenId, Runnable listener) {
        tokenIdsByRevocationListener.put(listener, tokenId);
        if (registry.findToken(tokenId) == null) {
            runRevocationListeners(tokenId);
        }
    }

    public void removeRevocationListener(Runnable listener) {
        tokenIdsByRevocationListener.remove(listener);
    }

    private void runRevocationListeners(String tokenId) {
        revocationCount.incrementAndGet();
        for (Runnable listener : List.copyOf(tokenIdsByRevocationListener.keySet())) {
            if (tokenIdsByRevocationListener.remove(listener, tokenId)) {
                listener.run();
            }
        }
    }

    private void requireLoaded() {
        if (!registry.isLoaded()) {
            throw new ProblemException(
                    ErrorCode.UNAVAILABLE,
                    "This node is starting and cannot check tokens yet, or was removed from the cluster.");
        }
    }

    private Principal createPrincipal(@Nullable TokenRecord token) {
        if (token == null && !registry.isComplete()) {
            throw new ProblemException(
                    ErrorCode.UNAVAILABLE, "This node does not know the token, and may lack the newest ones.");
        }
        if (token == null) {
            throw new ProblemException(ErrorCode.UNAUTHORIZED, "The token is unknown or revoked.");
        }
        return new Principal(
                Tenants.qualifyApplication(token.getTenant(), token.getApplication()),
                token.getTokenId(),
                Set.copyOf(token.getScopesList()),
                Redaction.fromPolicies(token.getRedactList()),
                token.getExpiresAtMicros() == 0
                        ? null
                        : Instant.EPOCH.plus(token.getExpiresAtMicros(), ChronoUnit.MICROS),
                /* isTicket= */ false,
                /* commandGrant= */ null);
    }

    /** Remembers one connection's last valid header, until any token is revoked. Not thread-safe. */
    public final class HeaderCache {
        private byte[] header = {};
        private @Nullable Principal principal;
        private long checkedRevocationCount;

        /** The same as {@link TokenAuthenticator#authenticateHeader}. */
        public @Nullable Principal authenticateHeader(@Nullable String authorization) {
            if (authorization == null) {
                return null;
            }
            byte[] newHeader = authorization.getBytes(StandardCharsets.UTF_8);
            long newRevocationCount = revocationCount.get();
            // Clients behind a proxy share connections, so the comparison must take constant time.
            if (!isLoaded()
                    || newRevocationCount != checkedRevocationCount
                    || !MessageDigest.isEqual(newHeader, header)) {
                principal = TokenAuthenticator.this.authenticateHeader(authorization);
                header = newHeader;
                checkedRevocationCount = newRevocationCount;
            }
            return principal == null ? null : requireUnexpired(principal);
        }
    }
}

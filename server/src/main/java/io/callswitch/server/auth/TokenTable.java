package io.callswitch.server.auth;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.TokenRecord;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** This node's copy of the cluster's token hashes. Thread-safe. */
public final class TokenTable {
    private final Map<Runnable, String> tokenIdsByRevocationListener = new ConcurrentHashMap<>();
    private volatile Snapshot snapshot = new Snapshot(Map.of(), Map.of(), false);

    /**
     * Replaces the tokens, and runs the listeners of those that are gone.
     *
     * @param caughtUp false while a missing token may merely not have reached this node
     */
    public void updateTokens(Collection<TokenRecord> tokens, boolean caughtUp) {
        var updated = new Snapshot(new HashMap<>(), new HashMap<>(), caughtUp);
        for (TokenRecord token : tokens) {
            var principal = new Principal(token.getApplication(), token.getTokenId(), Set.copyOf(token.getScopesList()));
            updated.principalsByHash.put(token.getSha256(), principal);
            updated.principalsById.put(token.getTokenId(), principal);
        }
        Snapshot previous = snapshot;
        snapshot = updated;
        if (!updated.principalsById.keySet().containsAll(previous.principalsById.keySet())) {
            tokenIdsByRevocationListener.forEach(this::runIfRevoked);
        }
    }

    /** Returns the owner of a bearer token, or throws a {@link ProblemException}. */
    public Principal authenticateToken(String token) {
        Snapshot current = snapshot;
        return current.requireKnown(current.principalsByHash.get(hashToken(token)));
    }

    Principal getPrincipal(String tokenId) {
        Snapshot current = snapshot;
        return current.requireKnown(current.principalsById.get(tokenId));
    }

    /** Runs {@code listener} once, on any thread, when the token is revoked. */
    public void addRevocationListener(String tokenId, Runnable listener) {
        tokenIdsByRevocationListener.put(listener, tokenId);
        runIfRevoked(listener, tokenId);
    }

    public void removeRevocationListener(Runnable listener) {
        tokenIdsByRevocationListener.remove(listener);
    }

    private void runIfRevoked(Runnable listener, String tokenId) {
        if (!snapshot.principalsById.containsKey(tokenId) && tokenIdsByRevocationListener.remove(listener) != null) {
            listener.run();
        }
    }

    public static ByteString hashToken(String token) {
        try {
            return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private record Snapshot(
            Map<ByteString, Principal> principalsByHash, Map<String, Principal> principalsById, boolean caughtUp) {
        Principal requireKnown(@Nullable Principal principal) {
            if (principal != null) {
                return principal;
            }
            throw caughtUp
                    ? new ProblemException(ErrorCode.UNAUTHORIZED, "The token is unknown or revoked.")
                    : new ProblemException(ErrorCode.UNAVAILABLE, "This node is starting and cannot check the token yet.");
        }
    }
}

package io.callswitch.controller;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TokenRecord;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that are not revoked, some of which may have expired. Any thread may read it. */
public final class TokenRegistry {
    private static final int TOKEN_ID_BYTES = 8;

    private final List<Consumer<String>> revocationListeners = new CopyOnWriteArrayList<>();
    private volatile Map<ByteString, TokenRecord> tokensByHash = Map.of();
    private volatile Map<String, TokenRecord> tokensById = Map.of();
    private volatile boolean loaded;
    private volatile BooleanSupplier completenessCheck = () -> true;

    /** Returns what is stored for {@code secret}, which must be random, since its hash has no salt. */
    public static TokenRecord createRecord(
            String secret, String application, Collection<Scope> scopes, long nowMicros) {
        ByteString hash = hashSecret(secret);
        return TokenRecord.newBuilder()
                .setTokenId(HexFormat.of().formatHex(hash.toByteArray(), 0, TOKEN_ID_BYTES))
                .setApplication(application)
                .setSha256(hash)
                .addAllScopes(scopes.stream().distinct().sorted().toList())
                .setCreatedAtMicros(nowMicros)
                .build();
    }

    /** Returns false while the node catches up after its start or is no member, when it can neither accept nor reject a token. */
    public boolean isLoaded() {
        return loaded;
    }

    /** Returns false while the node may have missed the creation of a token, so that an unknown one may be valid. */
    public boolean isComplete() {
        return completenessCheck.getAsBoolean();
    }

    /** Any thread may call {@code completenessCheck}. */
    void setCompletenessCheck(BooleanSupplier completenessCheck) {
        this.completenessCheck = completenessCheck;
    }

    void markUnloaded() {
        loaded = false;
    }

    public @Nullable TokenRecord authenticate(String secret) {
        return tokensByHash.get(hashSecret(secret));
    }

    public @Nullable TokenRecord findToken(String tokenId) {
        return tokensById.get(tokenId);
    }

    /** Returns the tokens, oldest first. */
    public List<TokenRecord> listTokens() {
        return List.copyOf(tokensByHash.values());
    }

    /** Adds a listener that gets the id of each revoked token, on the core scheduler. */
    public void addRevocationListener(Consumer<String> listener) {
        revocationListeners.add(listener);
    }

    /** Replaces the valid tokens. */
    public void setTokens(List<TokenRecord> tokens) {
        Map<ByteString, TokenRecord> previous = tokensByHash;
        Map<ByteString, TokenRecord> current = new LinkedHashMap<>();
        tokens.forEach(token -> current.put(token.getSha256(), token));
        tokensById =
                tokens.stream().collect(Collectors.toMap(TokenRecord::getTokenId, token -> token, (first, _) -> first));
        tokensByHash = current;
        loaded = true;
        for (TokenRecord token : previous.values()) {
            if (!current.containsKey(token.getSha256())) {
                revocationListeners.forEach(listener -> listener.accept(token.getTokenId()));
            }
        }
    }

    private static ByteString hashSecret(String secret) {
        try {
            return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }
}

package io.callswitch.bench.consumers;

import io.callswitch.client.Administration;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.ClientBuilder;
import io.callswitch.client.model.TokenOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** The tokens and clients of the consumers that are applications of their own. Each is named after its subscription. Thread-safe. */
final class Applications {
    private static final Logger LOGGER = LoggerFactory.getLogger(Applications.class);
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final int CONCURRENT_REVOCATION_COUNT = 100;

    private final Administration administration;
    private final Map<String, CompletableFuture<CallswitchClient>> clientsByName = new ConcurrentHashMap<>();

    Applications(Administration administration) {
        this.administration = administration;
    }

    /** Creates the application at the first call for {@code name}, with a client from {@code builder}. */
    CompletableFuture<CallswitchClient> obtainClient(
            String name, @Nullable String tenant, Supplier<ClientBuilder> builder) {
        TokenOptions options = tenant == null ? TokenOptions.NONE : TokenOptions.NONE.withTenant(tenant);
        return clientsByName.computeIfAbsent(
                name,
                _ -> sendWithRetries(
                                () -> administration.createToken(name, List.of("events"), options), MAX_ATTEMPT_COUNT)
                        .thenApply(created -> builder.get()
                                .token(created.path("token").asString())
                                .build()));
    }

    void closeClients() {
        clientsByName.values().stream()
                .filter(client -> client.state() == Future.State.SUCCESS)
                .forEach(client -> client.resultNow().close());
    }

    /** Includes the tokens of attempts whose outcome was unknown. A failure must not discard the run's result. */
    void revokeTokens() {
        try {
            if (!clientsByName.isEmpty()) {
                administration
                        .listTokens()
                        .join()
                        .path("tokens")
                        .valueStream()
                        .filter(token -> clientsByName.containsKey(
                                token.path("application").asString()))
                        .map(token -> token.path("token_id").asString())
                        .gather(Gatherers.mapConcurrent(
                                CONCURRENT_REVOCATION_COUNT,
                                tokenId -> sendWithRetries(() -> administration.revokeToken(tokenId), MAX_ATTEMPT_COUNT)
                                        .join()))
                        .forEach(_ -> {});
            }
        } catch (CompletionException failure) {
            LOGGER.warn("Cannot revoke the tokens of the run's applications: {}", failure.getMessage());
        }
    }

    private static CompletableFuture<JsonNode> sendWithRetries(
            Supplier<CompletableFuture<JsonNode>> request, int attemptCount) {
        return attemptCount == 1
                ? request.get()
                : request.get().exceptionallyCompose(_ -> sendWithRetries(request, attemptCount - 1));
    }
}

package io.callswitch.server;

import io.callswitch.transport.HostPort;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The blocking HTTP and WebSocket client of a {@link WarmUp}. */
final class WarmUpClient implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);

    private final JsonMapper mapper = new JsonMapper();
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .executor(Runnable::run)
            .build();
    private final HostPort address;
    private final String authorization;

    record Reply(int status, JsonNode body) {}

    WarmUpClient(HostPort address, String token) {
        this.address = address;
        this.authorization = "Bearer " + token;
    }

    /** Returns the response's body, or throws if its status is an error. */
    JsonNode sendRequest(String method, String path, Map<String, ?> body) {
        HttpRequest request = createRequest(path)
                .method(
                        method,
                        body.isEmpty()
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofByteArray(mapper.writeValueAsBytes(body)))
                .build();
        Supplier<CompletableFuture<Reply>> send = () -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> new Reply(response.statusCode(), mapper.readTree(response.body())));
        return awaitSuccess(send.get(), send);
    }

    /** Returns at the start of the response, and discards its body until that ends or this client closes. */
    void discardResponse(String path) {
        Supplier<CompletableFuture<Reply>> send = () -> {
            var reply = new CompletableFuture<Reply>();
            http.sendAsync(createRequest(path).build(), response -> {
                reply.complete(new Reply(response.statusCode(), mapper.valueToTree(path)));
                return HttpResponse.BodySubscribers.discarding();
            });
            return reply;
        };
        awaitSuccess(send.get(), send);
    }

    /** Passes each text message to {@code messageHandler}, and discards binary messages. */
    WebSocket openWebSocket(String path, Consumer<JsonNode> messageHandler) {
        var listener = new WebSocket.Listener() {
            private final StringBuilder message = new StringBuilder();

            @Override
            public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence fragment, boolean last) {
                message.append(fragment);
                if (last) {
                    messageHandler.accept(mapper.readTree(message.toString()));
                    message.setLength(0);
                }
                socket.request(1);
                return null;
            }
        };
        return awaitResult(http.newWebSocketBuilder()
                .header("Authorization", authorization)
                .buildAsync(URI.create("ws://" + address + path), listener));
    }

    void sendMessage(WebSocket socket, Map<String, ?> message) {
        awaitResult(socket.sendText(mapper.writeValueAsString(message), /* last= */ true));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    static <T> T awaitResult(CompletableFuture<T> future) {
        return future.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    }

    /** Returns the body of a successful reply. A cluster that is starting or slow refuses requests, so those are resent. */
    static JsonNode awaitSuccess(CompletableFuture<Reply> firstAttempt, Supplier<CompletableFuture<Reply>> resend) {
        long startNanos = System.nanoTime();
        Reply reply = awaitResult(firstAttempt);
        while (RETRYABLE_STATUSES.contains(reply.status()) && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
            reply = awaitResult(resend.get());
        }
        if (reply.status() >= 300) {
            throw new IllegalStateException("A warm-up request failed: " + reply);
        }
        return reply.body();
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create("http://" + address + path)).header("Authorization", authorization);
    }
}

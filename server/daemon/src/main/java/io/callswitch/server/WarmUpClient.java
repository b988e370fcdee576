package io.callswitch.server;

import io.callswitch.transport.HostPort;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The blocking HTTP and WebSocket client of a {@link WarmUp}. */
final class WarmUpClient implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final JsonMapper mapper = new JsonMapper();
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .executor(Runnable::run)
            .build();
    private final HostPort address;
    private final String authorization;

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
        HttpResponse<String> response = awaitResult(http.sendAsync(request, HttpResponse.BodyHandlers.ofString()));
        requireSuccess(response.statusCode(), response.body());
        return mapper.readTree(response.body());
    }

    /** Discards server-sent events until the server ends the stream or this client closes. */
    void openEventStream(String path) {
        var status = new CompletableFuture<Integer>();
        http.sendAsync(createRequest(path).build(), response -> {
            status.complete(response.statusCode());
            return HttpResponse.BodySubscribers.discarding();
        });
        requireSuccess(awaitResult(status), path);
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

    static void requireSuccess(int status, Object description) {
        if (status >= 300) {
            throw new IllegalStateException("A warm-up request got status " + status + ": " + description);
        }
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create("http://" + address + path)).header("Authorization", authorization);
    }
}

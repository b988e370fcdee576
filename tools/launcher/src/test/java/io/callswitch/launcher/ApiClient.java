package io.callswitch.launcher;

import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The public API through the JDK's HTTP client. Bodies are written with single quotes. */
final class ApiClient implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final ClusterFile cluster;
    private final HttpClient client;

    ApiClient(ClusterFile cluster) {
        this.cluster = cluster;
        this.client =
                HttpClient.newBuilder().sslContext(cluster.createSslContext()).build();
    }

    JsonNode sendOnce(String nodeId, String token, String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.getNode(nodeId).url() + path))
                .header("Authorization", "Bearer " + token)
                .timeout(TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        return JsonMapper.shared()
                .readTree(client.send(request, HttpResponse.BodyHandlers.ofString())
                        .body());
    }

    /** Retries with the operator's token until the outcome is final, as a client must. */
    JsonNode sendUntilFinal(String nodeId, String method, String path, String body) {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(
                        () -> sendOnce(nodeId, cluster.token(), method, path, body),
                        response -> !response.path("outcome").asString("").matches("refused|unknown"));
    }

    WebSocket openWebSocket(String nodeId, String path, Consumer<JsonNode> receiver) {
        var listener = new WebSocket.Listener() {
            private final StringBuilder message = new StringBuilder();

            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
                message.append(part);
                if (last) {
                    receiver.accept(JsonMapper.shared().readTree(message.toString()));
                    message.setLength(0);
                }
                return WebSocket.Listener.super.onText(socket, part, last);
            }
        };
        return client.newWebSocketBuilder()
                .header("Authorization", "Bearer " + cluster.token())
                .buildAsync(URI.create(cluster.getNode(nodeId).url().replace("http", "ws") + path), listener)
                .join();
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}

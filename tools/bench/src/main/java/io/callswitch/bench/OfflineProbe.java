package io.callswitch.bench;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.traffic.Traffic;
import io.callswitch.client.model.Json;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.protocol.CallIds;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Times how long an isolated switch node takes to report one of its own calls as offline, as it does once it refuses its commands. */
final class OfflineProbe implements AutoCloseable {
    private static final double INTERVAL_SECONDS = 0.1;

    private final ClusterFile cluster;
    private final URI nodeUrl;
    private final RunClock clock;
    private final HttpClient client;
    private final Optional<String> callId;
    private final String query;

    OfflineProbe(ClusterFile cluster, String nodeId, Traffic traffic, RunClock clock) {
        this.cluster = cluster;
        this.clock = clock;
        query = traffic.hasTenants() ? "?tenant=*" : "";
        nodeUrl = cluster.getNode(nodeId).getUri();
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(cluster.createSslContext())
                .build();
        Set<Integer> shards = fetchJson("/v1/shards")
                .join()
                .path("owned_shards")
                .valueStream()
                .map(JsonNode::asInt)
                .collect(Collectors.toSet());
        callId = shards.isEmpty()
                ? Optional.empty()
                : traffic.findLiveCallId(id -> shards.contains(CallIds.parseShard(id)));
    }

    /** Reads the call for {@code seconds}. Returns null if the node owned none, and one hour if no read showed it as offline. */
    @Nullable
    Double measureOfflineMillis(double seconds) {
        long startMicros = clock.getMicros();
        var offlineMicros = new CompletableFuture<Long>();
        for (double elapsedSeconds = 0; elapsedSeconds < seconds; elapsedSeconds += INTERVAL_SECONDS) {
            clock.sleepUntil(startMicros + RunClock.toMicros(elapsedSeconds));
            if (callId.isPresent() && !offlineMicros.isDone()) {
                var _ = fetchJson("/v1/calls/" + callId.get() + query).thenAccept(body -> {
                    if (body.path("status").asString("").equals("offline")) {
                        offlineMicros.complete(clock.getMicros() - startMicros);
                    }
                });
            }
        }
        clock.sleepUntil(startMicros + RunClock.toMicros(seconds));
        return callId.isEmpty() ? null : offlineMicros.getNow(Latency.INFINITE_MICROS) / 1e3;
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private CompletableFuture<JsonNode> fetchJson(String path) {
        var request = HttpRequest.newBuilder(nodeUrl.resolve(path))
                .header("Authorization", "Bearer " + cluster.token())
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response -> Json.MAPPER.readTree(response.body()));
    }
}

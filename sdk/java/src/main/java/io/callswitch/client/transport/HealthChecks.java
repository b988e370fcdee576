package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Takes failing nodes out of rotation until their {@code /readyz} succeeds. Confined to one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled, and a probe cannot fail.
final class HealthChecks {
    static final String LIVENESS_PATH = "/healthz";

    private static final long PROBE_INTERVAL_MILLIS = 250;
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final EventLoop loop;
    // Probes have their own connections, so that they never wait behind requests.
    private final HttpConnections connections;
    private final Consumer<Endpoint> onReadyWithoutResponses;

    /** Checks of a slow node share one request that outlives their timeouts. Each would otherwise add a TLS handshake to its load. */
    private final Map<Endpoint, CompletableFuture<Optional<JsonNode>>> livenessProbes = new HashMap<>();

    private boolean closed;

    /** {@code onReadyWithoutResponses} gets a node that is ready but answered no request meanwhile, as over a half-open socket. */
    HealthChecks(EventLoop loop, Connector connector, Consumer<Endpoint> onReadyWithoutResponses) {
        this.loop = loop;
        this.connections = new HttpConnections(loop, connector);
        this.onReadyWithoutResponses = onReadyWithoutResponses;
    }

    /** Reports a failed attempt. A node that made progress after {@code startNanos} is not the cause. */
    void reportFailure(Endpoint endpoint, long startNanos) {
        if (endpoint.isHealthy() && !endpoint.hasProgressedSince(startNanos)) {
            endpoint.setHealthy(false);
            scheduleReadinessProbe(endpoint, startNanos);
        }
    }

    /** Returns whether {@code endpoint} answers {@code GET path} with success within {@code timeout}. */
    CompletableFuture<Boolean> probe(Endpoint endpoint, String path, Duration timeout) {
        long startNanos = System.nanoTime();
        return fetchBody(endpoint, path, timeout).thenApply(body -> {
            if (body.isEmpty()) {
                endpoint.getAddresses().reportFailure(startNanos);
            }
            return body.isPresent();
        });
    }

    /** Returns the body of a successful response to {@code GET path} within {@code timeout}. */
    CompletableFuture<Optional<JsonNode>> fetchBody(Endpoint endpoint, String path, Duration timeout) {
        if (closed) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        if (!path.equals(LIVENESS_PATH)) {
            return sendProbe(endpoint, path, timeout);
        }
        CompletableFuture<Optional<JsonNode>> pending = livenessProbes.get(endpoint);
        if (pending == null || pending.isDone()) {
            pending = sendProbe(endpoint, path, timeout.compareTo(PROBE_TIMEOUT) > 0 ? timeout : PROBE_TIMEOUT);
            livenessProbes.put(endpoint, pending);
        }
        CompletableFuture<Optional<JsonNode>> result = pending.copy();
        loop.schedule(() -> result.complete(Optional.empty()), timeout.toNanos(), TimeUnit.NANOSECONDS);
        return result;
    }

    /** The timeout closes the connection. */
    private CompletableFuture<Optional<JsonNode>> sendProbe(Endpoint endpoint, String path, Duration timeout) {
        var result = new CompletableFuture<Optional<JsonNode>>();
        var attempt = new Attempt(endpoint) {
            @Override
            void onSuccess(JsonNode body) {
                if (path.equals(LIVENESS_PATH)) {
                    endpoint.setProbeDelayMillis(body.path("probe_delay_ms").asLong(0));
                }
                result.complete(Optional.of(body));
            }

            @Override
            void onFailure(CallswitchException failure) {
                result.complete(Optional.empty());
            }
        };
        connections.sendRequest(attempt, HttpMethod.GET, path, new byte[0]);
        loop.schedule(
                () -> {
                    attempt.cancel();
                    result.complete(Optional.empty());
                },
                timeout.toNanos(),
                TimeUnit.NANOSECONDS);
        return result;
    }

    void close() {
        closed = true;
        connections.close();
    }

    private void scheduleReadinessProbe(Endpoint endpoint, long failureNanos) {
        if (!closed) {
            loop.schedule(() -> probeReadiness(endpoint, failureNanos), PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void probeReadiness(Endpoint endpoint, long failureNanos) {
        probe(endpoint, "/readyz", PROBE_TIMEOUT).thenAccept(ready -> {
            if (!ready) {
                scheduleReadinessProbe(endpoint, failureNanos);
                return;
            }
            if (!endpoint.hasProgressedSince(failureNanos)) {
                onReadyWithoutResponses.accept(endpoint);
            }
            endpoint.setHealthy(true);
        });
    }
}

package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.CallswitchException.Outcome;
import io.callswitch.client.model.Json;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Sends requests with retries and failover. Thread-safe; all results complete on one event loop. */
public final class Requests {
    private static final int MAX_PENDING_REQUESTS = 200_000;

    private final EventLoop loop;
    private final Connector connector;
    private final HttpConnections connections;
    private final HttpConnections ackConnections;
    private final HealthChecks healthChecks;
    private final RetryingRequest.Context context;
    private final RetryingRequest.Context ackContext;
    private final Map<Endpoint, CommandSocket> commandSockets = new HashMap<>();
    private final Set<RetryingRequest> pendingRequests = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    public Requests(EventLoop loop, Connector connector) {
        this.loop = loop;
        this.connector = connector;
        this.connections = new HttpConnections(loop, connector);
        this.healthChecks = new HealthChecks(
                loop, connector, endpoint -> getCommandSocket(endpoint).disconnectIfHalfOpen());
        this.context = new RetryingRequest.Context(loop, healthChecks, new RetryBudget(loop), pendingRequests::remove);
        this.ackConnections = new HttpConnections(loop, connector);
        this.ackContext =
                new RetryingRequest.Context(loop, healthChecks, new RetryBudget(loop), pendingRequests::remove);
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    public boolean isClosed() {
        return closed;
    }

    public Connector getConnector() {
        return connector;
    }

    /** Sends an HTTP request with {@code body} as JSON, and returns the body of the successful response. */
    public CompletableFuture<JsonNode> sendHttp(
            EndpointGroup group, RetryPolicy policy, HttpMethod method, String path, @Nullable Object body) {
        byte[] json = body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
        return submit(group, policy, attempt -> connections.sendRequest(attempt, method, path, json));
    }

    /**
     * Posts {@code ack} outside the connections, the retry budget and the limit of other requests, whose backlog would cost a consumer its
     * partition. Each partition has only a few pending acknowledgments.
     */
    public CompletableFuture<JsonNode> postAcknowledgment(
            EndpointGroup group, RetryPolicy policy, String path, Object ack) {
        byte[] json = Json.MAPPER.writeValueAsBytes(ack);
        return startRequest(new RetryingRequest(
                ackContext,
                group,
                policy,
                attempt -> ackConnections.sendRequest(attempt, HttpMethod.POST, path, json)));
    }

    /**
     * Sends {@code envelope} over a command WebSocket, and returns the body of the successful reply. An attempt posts
     * the envelope's property {@code kind} to {@code httpPath} instead if its URL does not support WebSocket, or if that is the only URL and its
     * socket is unresponsive, since a load balancer can send a new request to another node.
     */
    public CompletableFuture<JsonNode> sendPipelined(
            EndpointGroup group, RetryPolicy policy, byte[] envelope, Supplier<String> httpPath, String kind) {
        return submit(group, policy, attempt -> {
            CommandSocket socket = getCommandSocket(attempt.endpoint);
            boolean unresponsive = group.hasSingleUrl()
                    && socket.hasBeenUnresponsiveFor(policy.hedgeDelay().toNanos() * 3 / 4);
            if (attempt.endpoint.supportsWebSocket() && !unresponsive) {
                socket.sendRequest(attempt, envelope);
            } else {
                connections.sendRequest(attempt, HttpMethod.POST, httpPath.get(), extractProperty(envelope, kind));
                socket.disconnectIfHalfOpen();
            }
        });
    }

    /** Takes {@code endpoint} out of rotation unless it made progress after {@code startNanos}. */
    public void reportFailure(Endpoint endpoint, long startNanos) {
        runOnLoop(() -> healthChecks.reportFailure(endpoint, startNanos));
    }

    /** Returns whether the process of {@code endpoint} responds within {@code timeout}. Call it on the event loop. */
    public CompletableFuture<Boolean> probeLiveness(Endpoint endpoint, Duration timeout) {
        return healthChecks.probe(endpoint, HealthChecks.LIVENESS_PATH, timeout);
    }

    /** Returns whether {@code endpoint} takes new streams, and says so within {@code timeout}. Call it on the event loop. */
    public CompletableFuture<Boolean> probeServing(Endpoint endpoint, Duration timeout) {
        return healthChecks.probe(endpoint, "/servingz", timeout);
    }

    /** Sends {@code GET path} to {@code endpoint} with no retry. After a failure, {@code callback} gets a missing node. */
    public void fetchOnce(Endpoint endpoint, String path, Duration timeout, Consumer<JsonNode> callback) {
        if (closed) {
            callback.accept(MissingNode.getInstance());
            return;
        }
        runOnLoop(() -> {
            var unused = healthChecks
                    .fetchBody(endpoint, path, timeout)
                    .thenAccept(body -> callback.accept(body.orElse(MissingNode.getInstance())));
        });
    }

    /** Fails the pending requests and closes the connections. */
    public void close() {
        closed = true;
        runOnLoop(() -> {
            healthChecks.close();
            List.copyOf(pendingRequests).forEach(request -> request.fail(createClosedError()));
            commandSockets.values().forEach(CommandSocket::disconnect);
            connections.close();
            ackConnections.close();
        });
    }

    private CompletableFuture<JsonNode> submit(EndpointGroup group, RetryPolicy policy, Consumer<Attempt> sender) {
        if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
            return CompletableFuture.failedFuture(CallswitchException.createLocal(
                    "overloaded",
                    Outcome.REFUSED,
                    "The client has " + MAX_PENDING_REQUESTS + " pending requests",
                    null));
        }
        return startRequest(new RetryingRequest(context, group, policy, sender));
    }

    private CompletableFuture<JsonNode> startRequest(RetryingRequest request) {
        if (closed) {
            return CompletableFuture.failedFuture(createClosedError());
        }
        pendingRequests.add(request);

        runOnLoop(() -> {
            if (closed) {
                request.fail(createClosedError());
            } else {
                request.startAttempt();
            }
        });
        return request.result;
    }

    private void runOnLoop(Runnable task) {
        if (loop.inEventLoop()) {
            task.run();
        } else {
            loop.execute(task);
        }
    }

    private CommandSocket getCommandSocket(Endpoint endpoint) {
        return commandSockets.computeIfAbsent(endpoint, key -> new CommandSocket(loop, connector, key));
    }

    /** Copies the bytes, because a retry must have exactly the content of the first attempt. */
    private static byte[] extractProperty(byte[] envelope, String name) {
        try (JsonParser parser = Json.MAPPER.createParser(envelope)) {
            parser.nextToken();
            while (!parser.nextName().equals(name)) {
                parser.nextToken();
            }
            parser.nextToken();
            int start = (int) parser.currentTokenLocation().getByteOffset();
            int end = (int) parser.skipChildren().currentLocation().getByteOffset();
            return Arrays.copyOfRange(envelope, start, end);
        }
    }

    private static CallswitchException createClosedError() {
        return CallswitchException.createLocal("client_closed", Outcome.REFUSED, "The client is closed", null);
    }
}

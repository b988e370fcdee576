package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Json;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Pipelines requests over one node's command WebSocket, which it opens on demand. Confined to one event loop. */
final class CommandSocket implements MessageConnection.Listener {
    static final String PATH = "/v1/commands";
    private static final long HALF_OPEN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final Connector connector;
    private final Endpoint endpoint;
    private final Map<Long, Pending> pendingById = new LinkedHashMap<>();
    private @Nullable WebSocketConnection connection;
    private long lastId;
    private boolean awaitingMessage;
    private long waitStartNanos;

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Pending(Attempt attempt, byte[] message) {}

    CommandSocket(EventLoop loop, Connector connector, Endpoint endpoint) {
        this.loop = loop;
        this.connector = connector;
        this.endpoint = endpoint;
    }

    /** Sends {@code envelope}, a JSON object to which this method adds the {@code id}. */
    void sendRequest(Attempt attempt, byte[] envelope) {
        Long id = ++lastId;
        byte[] message = addId(id, envelope);
        pendingById.put(id, new Pending(attempt, message));
        attempt.setCleanup(() -> pendingById.remove(id));
        if (!awaitingMessage) {
            awaitingMessage = true;
            waitStartNanos = System.nanoTime();
        }
        if (connection == null) {
            connection = new WebSocketConnection(connector, endpoint, PATH, this);
            connection.connect(loop);
        } else if (connection.isOpen()) {
            connection.sendMessage(message);
        }
    }

    /** Returns whether this connection has answered nothing for {@code durationNanos} since it got a request. */
    boolean hasBeenUnresponsiveFor(long durationNanos) {
        return awaitingMessage && System.nanoTime() - waitStartNanos > durationNanos;
    }

    /** Disconnects if the node has long answered nothing on this connection. */
    void disconnectIfHalfOpen() {
        if (hasBeenUnresponsiveFor(HALF_OPEN_TIMEOUT_NANOS)) {
            disconnect();
        }
    }

    /** Closes the connection and fails its attempts. The next request opens another. */
    void disconnect() {
        if (connection != null) {
            connection.fail(Responses.createConnectionError(endpoint, connection.isOpen(), null));
        }
    }

    @Override
    public void onOpen() {
        WebSocketConnection opened = Objects.requireNonNull(connection);
        List.copyOf(pendingById.values()).forEach(pending -> opened.sendMessage(pending.message()));
    }

    @Override
    public void onMessage(byte[] bytes, int start, int end) {
        awaitingMessage = false;
        JsonNode reply = Json.MAPPER.readTree(bytes, start, end - start);
        Pending pending = pendingById.get(reply.path("id").asLong(0));
        if (pending != null) {
            pending.attempt().complete(reply.path("status").asInt(), reply.path("body"));
        }
    }

    @Override
    public void onFailure(CallswitchException failure) {
        connection = null;
        awaitingMessage = false;
        List.copyOf(pendingById.values()).forEach(pending -> pending.attempt().fail(failure));
    }

    private static byte[] addId(long id, byte[] envelope) {
        byte[] prefix = ("{\"id\":" + id + ",").getBytes(US_ASCII);
        byte[] message = Arrays.copyOf(prefix, prefix.length + envelope.length - 1);
        System.arraycopy(envelope, 1, message, prefix.length, envelope.length - 1);
        return message;
    }
}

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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Pipelines requests over one node's command WebSocket, which it opens on demand. Confined to one event loop. */
final class CommandSocket implements MessageConnection.Listener {
    private final EventLoop loop;
    private final Connector connector;
    private final Endpoint endpoint;
    private final Map<Long, Attempt> attemptsById = new LinkedHashMap<>();
    private @Nullable WebSocketConnection connection;
    private long lastId;

    CommandSocket(EventLoop loop, Connector connector, Endpoint endpoint) {
        this.loop = loop;
        this.connector = connector;
        this.endpoint = endpoint;
    }

    /** Sends {@code envelope}, a JSON object to which this method adds the {@code id}. */
    CompletableFuture<JsonNode> sendRequest(byte[] envelope) {
        var attempt = new Attempt(++lastId, envelope);
        attemptsById.put(attempt.id, attempt);
        if (connection == null) {
            connection = new WebSocketConnection(connector, endpoint, "/v1/commands", this);
            connection.connect(loop);
        } else if (connection.isOpen()) {
            connection.sendMessage(attempt.encodeMessage());
        }
        return attempt;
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
        List.copyOf(attemptsById.values()).forEach(attempt -> opened.sendMessage(attempt.encodeMessage()));
    }

    @Override
    public void onMessage(byte[] json) {
        JsonNode reply = Json.MAPPER.readTree(json);
        Attempt attempt = attemptsById.remove(reply.path("id").asLong(0));
        if (attempt != null) {
            Responses.completeAttempt(attempt, reply.path("status").asInt(), reply.path("body"));
        }
    }

    @Override
    public void onFailure(CallswitchException failure) {
        connection = null;
        List<Attempt> attempts = List.copyOf(attemptsById.values());
        attemptsById.clear();
        attempts.forEach(attempt -> attempt.completeExceptionally(failure));
    }

    private final class Attempt extends CompletableFuture<JsonNode> {
        private final long id;
        private final byte[] envelope;

        Attempt(long id, byte[] envelope) {
            this.id = id;
            this.envelope = envelope;
        }

        byte[] encodeMessage() {
            byte[] prefix = ("{\"id\":" + id + ",").getBytes(US_ASCII);
            byte[] message = Arrays.copyOf(prefix, prefix.length + envelope.length - 1);
            System.arraycopy(envelope, 1, message, prefix.length, envelope.length - 1);
            return message;
        }

        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            attemptsById.remove(id);
            return super.cancel(mayInterruptIfRunning);
        }
    }
}

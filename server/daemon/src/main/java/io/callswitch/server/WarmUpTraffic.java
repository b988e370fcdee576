package io.callswitch.server;

import java.net.http.WebSocket;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;

/** The calls and consumers of a {@link WarmUp}. */
final class WarmUpTraffic {
    private static final int ITERATION_COUNT = 8;
    private static final int CALLS_PER_ITERATION = 32;
    /** On a slow machine, no iteration starts after this time. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final List<Map<String, ?>> FILTERS = List.of(
            Map.of(),
            Map.of("queues", List.of("queue")),
            Map.of("agent_ids", List.of("agent")),
            Map.of("types", List.of("leg.held")));

    private static final Map<String, ?> CREATION = Map.of(
            "type", "incoming", "to", "100", "from", "200", "queue", "queue", "attributes", Map.of("language", "en"));

    /** The commands that each call gets, as functions of its leg id. */
    private static final List<Function<String, Map<String, ?>>> COMMANDS = List.of(
            legId -> Map.of("type", "answer", "leg_id", legId),
            _ -> Map.of("type", "enqueue", "queue", "queue"),
            _ -> Map.of("type", "play", "text", "text"),
            _ -> Map.of("type", "dequeue"),
            _ -> Map.of("type", "dial", "to", "300", "agent_id", "agent"),
            _ -> Map.of("type", "start_recording"),
            legId -> Map.of("type", "hold", "leg_id", legId),
            legId -> Map.of("type", "unhold", "leg_id", legId),
            legId -> Map.of("type", "mute", "leg_id", legId),
            _ -> Map.of("type", "set_attributes", "attributes", Map.of("score", 1)),
            legId -> Map.of("type", "gather", "leg_id", legId, "max_digits", 1));

    private static final List<Map<String, ?>> SIGNALS = List.of(
            Map.of("type", "dtmf", "signal_sequence", 1, "digit", "1"),
            Map.of("type", "speech", "signal_sequence", 2, "text", "text"));

    private final Map<Integer, CompletableFuture<JsonNode>> pendingReplies = new ConcurrentHashMap<>();
    private final WarmUpClient client;
    /** Completes with the first refusal of a new call. */
    private final CompletableFuture<JsonNode> refusal = new CompletableFuture<>();

    private WebSocket commandSocket;
    private int nextMessageId;
    /** The offset before the feed's first event. */
    private long startOffset = Long.MAX_VALUE;

    private record Call(String id, String legId) {}

    private interface PendingCall {
        Call awaitCall();
    }

    WarmUpTraffic(WarmUpClient client) {
        this.client = client;
        // Unlike an upgrade, this request is resent until the node can check tokens.
        client.sendRequest("GET", "/v1/cluster", Map.of());
        commandSocket = client.openWebSocket("/v1/commands", this::handleReply);
    }

    void sendTraffic(boolean withConsumers) {
        client.sendRequest("PUT", "/v1/tenants/full", Map.of("max_calls", 0));
        client.sendRequest("PUT", "/v1/tenants/open", Map.of("max_calls", 1_000_000));
        WebSocket refusedSocket = openTenantSocket("full", refusal::complete);
        List<WebSocket> sockets = List.of(commandSocket, openTenantSocket("open", this::handleReply));
        long startNanos = System.nanoTime();
        for (int iteration = 0;
                iteration < ITERATION_COUNT && System.nanoTime() - startNanos < TIMEOUT_NANOS;
                iteration++) {
            // This call's event is also the backlog that makes the first consumers catch up.
            JsonNode call =
                    client.sendRequest("POST", "/v1/calls", completeCommand(Map.of("type", "originate", "to", "100")));
            client.sendRequest("GET", "/v1/calls/" + call.path("call_id").asString(), Map.of());
            if (withConsumers) {
                startConsumers();
            }
            for (int id = 0; id < CALLS_PER_ITERATION; id++) {
                client.sendMessage(refusedSocket, Map.of("id", id, "command", completeCommand(CREATION)));
            }
            commandSocket = sockets.get(iteration % sockets.size());
            runCalls();
            // Their first runs link much code, and invalidate compiled code that the calls share.
            client.discardResponse("/metrics");
            client.discardResponse("/v1/shards");
        }
        JsonNode reply = WarmUpClient.awaitResult(refusal);
        if (reply.path("status").asInt() != 429) {
            throw new IllegalStateException("A warm-up call of a tenant with max_calls 0 was not refused: " + reply);
        }
    }

    /** The first call of a tenant and the first refusal would otherwise link and compile their code during a surge. */
    private WebSocket openTenantSocket(String tenant, Consumer<JsonNode> replyHandler) {
        return client.openWebSocket("/v1/commands?tenant=" + tenant, replyHandler);
    }

    private void handleReply(JsonNode reply) {
        Objects.requireNonNull(pendingReplies.remove(reply.path("id").asInt())).complete(reply);
    }

    /** Each stream supersedes that of the previous iteration, and catches up on the events that it left unacknowledged. */
    private void startConsumers() {
        for (int index = 0; index < 2 * FILTERS.size(); index++) {
            String path = "/v1/subscriptions/consumer-" + index;
            String streamPath = path + "/events?compression=" + (index % 3 == 0 ? "zstd" : "none");
            client.sendRequest("PUT", path, Map.of("filter", FILTERS.get(index / 2), "start", "earliest"));
            if (index % 2 == 0) {
                client.discardResponse(streamPath);
            } else {
                client.openWebSocket(streamPath, _ -> {});
            }
            JsonNode subscription = client.sendRequest("GET", path, Map.of());
            startOffset =
                    Math.min(startOffset, subscription.path("acked_offset").asLong());
            // Each message so far has produced at least one event.
            client.sendRequest(
                    "POST",
                    path + "/acks",
                    Map.of(
                            "consumer_epoch",
                            subscription.path("consumer_epoch"),
                            "offset",
                            startOffset + nextMessageId / 2));
        }
    }

    private void runCalls() {
        List<Call> calls = sendAll(
                Collections.nCopies(CALLS_PER_ITERATION, CREATION),
                creation -> sendMessage(Map.of("command", completeCommand(creation))));
        for (var command : COMMANDS) {
            sendAll(calls, call -> sendCommand(call, command.apply(call.legId())));
        }
        for (var signal : SIGNALS) {
            sendAll(
                    calls,
                    call -> sendMessage(
                            Map.of("call_id", call.id(), "signal", addField(signal, "leg_id", call.legId()))));
        }
        List<Call> joinedCalls = sendAll(
                calls.stream().gather(Gatherers.windowFixed(2)).toList(),
                pair -> transferCall(pair.getFirst(), pair.getLast()));
        int splitCount = joinedCalls.size() / 4;
        sendAll(
                joinedCalls.subList(0, splitCount),
                call -> sendCommand(call, Map.of("type", "blind_transfer", "leg_id", call.legId(), "to", "400")));
        sendAll(
                joinedCalls.subList(splitCount, joinedCalls.size()),
                call -> sendCommand(call, Map.of("type", "hangup")));
    }

    private PendingCall transferCall(Call call, Call otherCall) {
        var command = Map.of(
                "type",
                "attended_transfer",
                "other_call_id",
                otherCall.id(),
                "drop_leg_ids",
                List.of(otherCall.legId()));
        PendingCall joinedCall = sendCommand(call, command);
        return () -> new Call(joinedCall.awaitCall().id(), call.legId());
    }

    private PendingCall sendCommand(Call call, Map<String, ?> command) {
        return sendMessage(Map.of("call_id", call.id(), "command", completeCommand(command)));
    }

    private PendingCall sendMessage(Map<String, ?> message) {
        CompletableFuture<WarmUpClient.Reply> firstAttempt = sendAttempt(message);
        return () -> {
            JsonNode body = WarmUpClient.awaitSuccess(firstAttempt, () -> sendAttempt(message));
            return new Call(
                    body.path("call_id").asString(""), body.path("leg_id").asString(""));
        };
    }

    private CompletableFuture<WarmUpClient.Reply> sendAttempt(Map<String, ?> message) {
        int messageId = nextMessageId++;
        var pendingReply = new CompletableFuture<JsonNode>();
        pendingReplies.put(messageId, pendingReply);
        client.sendMessage(commandSocket, addField(message, "id", messageId));
        return pendingReply.thenApply(
                reply -> new WarmUpClient.Reply(reply.path("status").asInt(), reply.path("body")));
    }

    private static Map<String, ?> completeCommand(Map<String, ?> command) {
        return addField(addField(command, "request_id", UUID.randomUUID().toString()), "user_data", "data");
    }

    private static Map<String, ?> addField(Map<String, ?> object, String name, Object value) {
        Map<String, Object> result = new HashMap<>(object);
        result.put(name, value);
        return result;
    }

    private static <T> List<Call> sendAll(List<T> inputs, Function<T, PendingCall> sendRequest) {
        List<PendingCall> replies = inputs.stream().map(sendRequest).toList();
        return replies.stream().map(PendingCall::awaitCall).toList();
    }
}

package io.callswitch.client;

import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.Consumers;
import io.callswitch.client.model.Call;
import io.callswitch.client.model.CallPage;
import io.callswitch.client.model.CallQuery;
import io.callswitch.client.model.CallSummary;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Journal;
import io.callswitch.client.model.Json;
import io.callswitch.client.model.RequestIds;
import io.callswitch.client.model.Signal;
import io.callswitch.client.model.Snapshot;
import io.callswitch.client.transport.Connector;
import io.callswitch.client.transport.CreationShards;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.Paths;
import io.callswitch.client.transport.Requests;
import io.callswitch.client.transport.RetryPolicy;
import io.callswitch.client.transport.ShardOwners;
import io.callswitch.client.transport.SiteLocator;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A thread-safe client of one cluster. Requests are retried on other nodes where that is safe, and their futures fail
 * with {@link CallswitchException}. Futures complete on an I/O thread, so their callbacks must not block.
 */
public final class CallswitchClient implements AutoCloseable {
    // A larger request goes by HTTP, where exceeding the API's limit fails that request alone.
    private static final int MAX_PIPELINED_BYTES = 60 << 10;
    private static final Duration SNAPSHOT_DURATION = Duration.ofSeconds(10);
    private static final Duration SEARCH_DURATION = Duration.ofSeconds(3);

    private final Settings settings;
    private final EventLoopGroup eventLoops;
    private final boolean ownsEventLoops;
    private final Requests requests;
    private final CreationShards creationShards;
    private final ShardOwners owners;
    private final Consumers consumers;
    private final AtomicBoolean closed = new AtomicBoolean();

    record Settings(
            EndpointGroup nodes,
            EndpointGroup gateways,
            RetryPolicy policy,
            RetryPolicy newCallPolicy,
            CommandTransport commandTransport,
            boolean ownerRouting,
            @Nullable String site) {}

    CallswitchClient(Settings settings, Connector connector, EventLoopGroup eventLoops, boolean ownsEventLoops) {
        this.settings = settings;
        this.eventLoops = eventLoops;
        this.ownsEventLoops = ownsEventLoops;
        this.requests = new Requests(eventLoops.next(), connector);
        this.creationShards = new CreationShards(requests, settings.nodes(), settings.site());
        this.owners = new ShardOwners(requests, settings.nodes(), creationShards, settings.ownerRouting());
        this.consumers = new Consumers(eventLoops, requests, settings.gateways(), settings.policy());
        if (settings.site() != null) {
            SiteLocator.start(
                    requests,
                    Stream.concat(settings.nodes().endpoints().stream(), settings.gateways().endpoints().stream())
                            .toList(),
                    settings.site());
        }
    }

    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /** Starts a call with an {@code originate} or {@code incoming} command. If that has no request id, the call goes to an online shard of the client's site. */
    public CompletableFuture<CommandResult> createCall(Command command) {
        if (command.toMap().get("request_id") != null) {
            return sendAction(null, "command", command.toMap(), settings.newCallPolicy())
                    .thenApply(CommandResult::new);
        }
        long deadlineNanos =
                System.nanoTime() + settings.newCallPolicy().timeout().toNanos();
        return creationShards
                .waitForFirstResponse()
                .thenCompose(ignored -> createWithGeneratedId(command, deadlineNanos))
                .thenApply(CommandResult::new);
    }

    /**
     * Returns a UUIDv7 that puts a new call on an online shard of the client's site, for an application that stores the id first. It
     * never blocks, so it returns any UUIDv7 until the client has learned the shards, which its first use starts.
     */
    public String generateCreationId() {
        return creationShards.generateId(null);
    }

    /** Does the same for a call that will join {@code relatedCallId}, such as a consultation. A join within one shard needs one commit less. */
    public String generateCreationId(String relatedCallId) {
        return creationShards.generateId(relatedCallId);
    }

    /** Sends a command to a call or conference. It takes effect at most once, however often it is retried. */
    public CompletableFuture<CommandResult> sendCommand(String callId, Command command) {
        return sendAction(new Address("call", callId), "command", createBody(command), settings.policy())
                .thenApply(CommandResult::new);
    }

    /** Sends a command to whichever call has the leg. It takes effect at most once, wherever the leg moves between its attempts. */
    public CompletableFuture<CommandResult> sendLegCommand(String legId, Command command) {
        return sendAction(new Address("leg", legId), "command", createBody(command), settings.policy())
                .thenApply(CommandResult::new);
    }

    /** Posts a signal and returns its confirmation once it is saved. */
    public CompletableFuture<JsonNode> sendSignal(String callId, Signal signal) {
        return sendAction(new Address("call", callId), "signal", signal.toMap(), settings.policy());
    }

    /** Returns whether a command to {@code callId} would now go straight to the node that last reported owning it. */
    public boolean knowsOwner(String callId) {
        return owners.knowsOwner(callId);
    }

    /** Returns the same for the call that a command with {@code requestId} would create. */
    public boolean knowsOwnerOfNewCall(String requestId) {
        return owners.knowsOwnerOfNewCall(requestId);
    }

    public CompletableFuture<Call> getCall(String callId) {
        return requests.sendHttp(
                        settings.nodes(),
                        settings.policy(),
                        HttpMethod.GET,
                        Paths.formatResource("calls", callId),
                        null)
                .thenApply(Call::new);
    }

    /** Returns the live calls that match {@code filter}, and the offset after which to stream their changes. */
    public CompletableFuture<Snapshot> getSnapshot(Filter filter) {
        String path = Paths.createQuery("/v1/snapshot", filter).toString();
        return requests.sendHttp(
                        settings.gateways(),
                        settings.policy().withExpectedDuration(SNAPSHOT_DURATION),
                        HttpMethod.GET,
                        path,
                        null)
                .thenApply(json -> new Snapshot(
                        json.path("offset").asLong(),
                        json.path("calls").valueStream().map(Call::new).toList()));
    }

    /** Returns one page of the retained calls that match {@code query}, live or closed. */
    public CompletableFuture<CallPage> findCalls(CallQuery query) {
        var path = Paths.createQuery("/v1/calls", Filter.ALL);
        query.parameters().forEach(path::addParam);
        return requests.sendHttp(
                        settings.gateways(),
                        settings.policy().withExpectedDuration(SEARCH_DURATION),
                        HttpMethod.GET,
                        path.toString(),
                        null)
                .thenApply(json -> new CallPage(
                        json.path("calls").valueStream().map(CallSummary::new).toList(),
                        json.path("next_after").stringValueOpt().orElse(null),
                        json.path("range_covered").asBoolean(false),
                        json.path("retained_from")
                                .stringValueOpt()
                                .map(Instant::parse)
                                .orElse(null)));
    }

    /** Returns all of a call's retained events after {@code afterSequence}, and whether any have expired. */
    public CompletableFuture<Journal> getJournal(String callId, long afterSequence) {
        return readJournalPages(callId, afterSequence, new ArrayList<>(), /* earlierPageTruncated= */ false);
    }

    /** Prepares a consumer of an existing subscription. */
    public ConsumerBuilder consumeSubscription(String name) {
        return consumers.createBuilder(name, Filter.ALL);
    }

    /** Prepares a consumer with no stored cursor. */
    public ConsumerBuilder consumeEvents(Filter filter) {
        return consumers.createBuilder(null, filter);
    }

    public Subscriptions getSubscriptions() {
        return new Subscriptions(this);
    }

    public Tickets getTickets() {
        return new Tickets(this);
    }

    public Administration getAdministration() {
        return new Administration(this, requests, settings);
    }

    /**
     * Sends any request to a node, with {@code body} as JSON. A response that is not JSON is returned as a string
     * node. Only GET and PUT are retried after an attempt with an unknown outcome.
     */
    public CompletableFuture<JsonNode> sendRequest(String method, String path, @Nullable Object body) {
        return sendHttp(settings.nodes(), method, path, body);
    }

    /** Does the same as {@link #sendRequest} for a request that only gateways serve. */
    public CompletableFuture<JsonNode> sendGatewayRequest(String method, String path, @Nullable Object body) {
        return sendHttp(settings.gateways(), method, path, body);
    }

    /** Stops the consumers, waits for their handlers and acknowledgments, and fails the pending requests. It blocks, so a handler or callback must not call it. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        consumers.stopAll().join();
        requests.close();
        if (ownsEventLoops) {
            eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private CompletableFuture<JsonNode> sendHttp(
            EndpointGroup group, String method, String path, @Nullable Object body) {
        if (!path.matches("/\\p{Graph}*")) {
            throw new IllegalArgumentException("path must start with / and be percent-encoded, but is " + path);
        }
        boolean idempotent = method.equals("GET") || method.equals("PUT");
        RetryPolicy policy = idempotent ? settings.policy() : settings.policy().withoutIdempotence();
        return requests.sendHttp(group, policy, HttpMethod.valueOf(method), path, body);
    }

    /**
     * A second id would create a second call if the first can still take effect. So it replaces only an id that the application has not
     * seen, and only after {@code REFUSED}, which means that every attempt has ended with no effect.
     */
    private CompletableFuture<JsonNode> createWithGeneratedId(Command command, long deadlineNanos) {
        String requestId = generateCreationId();
        RetryPolicy policy = settings.newCallPolicy()
                .withWithdrawal(new RetryPolicy.Withdrawal(
                        deadlineNanos, failure -> creationShards.checkOffline(requestId, failure)));
        return sendAction(null, "command", command.withRequestId(requestId).toMap(), policy)
                .exceptionallyCompose(error -> error.getCause() instanceof CallswitchException failure
                                && failure.getOutcome() == CallswitchException.Outcome.REFUSED
                                && deadlineNanos - System.nanoTime() > 0
                                && creationShards.checkOffline(requestId, null)
                        ? createWithGeneratedId(command, deadlineNanos)
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<JsonNode> sendAction(
            @Nullable Address address, String kind, Map<String, Object> body, RetryPolicy policy) {
        return routeAction(address, kind, body, policy)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error instanceof CallswitchException failure
                                        && body.get("request_id") instanceof String requestId
                                ? failure.withRequestId(requestId)
                                : error));
    }

    private CompletableFuture<JsonNode> routeAction(
            @Nullable Address address, String kind, Map<String, Object> body, RetryPolicy policy) {
        EndpointGroup nodes = address == null
                ? owners.routeCreation(String.valueOf(body.get("request_id")))
                : owners.routeRequest(address.id());
        if (settings.commandTransport() == CommandTransport.WEBSOCKET) {
            byte[] envelope = Json.MAPPER.writeValueAsBytes(
                    address == null
                            ? Map.of(kind, body)
                            : Map.of(address.resource() + "_id", address.id(), kind, body));
            if (envelope.length <= MAX_PIPELINED_BYTES) {
                return requests.sendPipelined(nodes, policy, envelope, () -> formatActionPath(address, kind), kind);
            }
        }
        return requests.sendHttp(nodes, policy, HttpMethod.POST, formatActionPath(address, kind), body);
    }

    private static String formatActionPath(@Nullable Address address, String kind) {
        return address == null
                ? "/v1/calls"
                : Paths.formatResource(address.resource() + "s", address.id()) + "/" + kind + "s";
    }

    /** The call or leg that an action names. A creation has none. */
    private record Address(String resource, String id) {}

    private CompletableFuture<Journal> readJournalPages(
            String callId, long afterSequence, List<Event> events, boolean earlierPageTruncated) {
        String path = Paths.formatResource("calls", callId) + "/events?after_sequence=" + afterSequence;
        return sendGatewayRequest("GET", path, null).thenCompose(page -> {
            page.path("events").forEach(event -> events.add(Event.fromJson(Json.MAPPER.writeValueAsBytes(event))));
            boolean truncated = earlierPageTruncated || page.path("truncated").asBoolean(false);
            List<String> successorIds = page.path("successors")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList();
            // A conference id may name another call by the next page.
            return !page.path("has_more").asBoolean()
                    ? CompletableFuture.completedFuture(new Journal(events, truncated, successorIds))
                    : readJournalPages(
                            events.get(0).getCallId(),
                            page.path("next_after_sequence").asLong(),
                            events,
                            truncated);
        });
    }

    private static Map<String, Object> createBody(Command command) {
        Map<String, Object> body = command.toMap();
        body.computeIfAbsent("request_id", name -> RequestIds.generateId());
        return body;
    }
}

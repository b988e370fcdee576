package io.callswitch.server.gateway;

import io.callswitch.delivery.Gateway;
import io.callswitch.delivery.filter.Filters;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.history.CallHistory;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes that only a gateway serves. */
public final class GatewayRoutes {
    private static final List<String> STREAM_PARAMETERS = List.of(
            "after_offset",
            "after_time",
            "heartbeat_ms",
            "movable",
            "format",
            "compression",
            "instance_id",
            "attempt",
            "application");
    private static final List<String> EPHEMERAL_PARAMETERS =
            Stream.concat(STREAM_PARAMETERS.stream(), Stream.of("start")).toList();
    private static final List<String> SUBSCRIPTION_PARAMETERS = Stream.concat(
                    STREAM_PARAMETERS.stream(), Stream.of("partition", "standby", "balance", "resume_epoch"))
            .toList();
    /** A header, because a gateway of release 0.2.0 refuses an unknown query parameter during a rolling upgrade. */
    private static final String RESUME_HEADER = "Callswitch-Resume-Epoch";

    /** Headers, which a gateway of release 0.3.0 ignores. It would refuse a query parameter. */
    private static final String BARRIERS_HEADER = "Callswitch-Barriers";

    private static final String SHARING_HEADER = "Callswitch-Sharing";

    private static final long MIN_HEARTBEAT_MILLIS = 100;
    private static final long MAX_HEARTBEAT_MILLIS = 60_000;
    private static final int MAX_INSTANCE_ID_LENGTH = 128;

    private final Gateway gateway;
    private final CallHistory history;
    private final Map<Scheduler, EventWriter> eventWriters = new HashMap<>();

    /** The JVM limits direct memory to the size of the heap by default. */
    private final UnreadEvents unreadEvents =
            new UnreadEvents(Runtime.getRuntime().maxMemory() / 2);

    /** The loops of {@code gateway} must run on the schedulers that serve HTTP connections. */
    public GatewayRoutes(Gateway gateway, CallHistory history) {
        this.gateway = gateway;
        this.history = history;
        gateway.getLoops().forEach(loop -> eventWriters.put(loop.getScheduler(), new EventWriter(loop.getScheduler())));
    }

    public void register(Router router) {
        router.addStreamRoute("/v1/events", this::streamEvents);
        router.addStreamRoute("/v1/subscriptions/{name}/events", this::streamSubscription);
        new HistoryRoutes(history).register(router);
        new SubscriptionRoutes(gateway, history).register(router);
        new SnapshotRoutes(gateway.getQueries()).register(router);
    }

    private void streamEvents(Exchange exchange) {
        openStream(
                exchange,
                new StreamRequest.Ephemeral(
                        exchange.getPrincipal().application(),
                        FilterJson.parseQuery(exchange.getQueryParameters(), EPHEMERAL_PARAMETERS),
                        parseChoice(exchange, "start", "latest", "earliest")));
    }

    private void streamSubscription(Exchange exchange) {
        if (!Filters.matchesWholeTenant(
                FilterJson.parseQuery(exchange.getQueryParameters(), SUBSCRIPTION_PARAMETERS))) {
            throw Inputs.createInvalidRequest(
                    "A subscription has the filter that it was created with. Remove the filter parameters, or use /v1/events.");
        }
        String instanceId = Objects.requireNonNullElse(exchange.getQueryParameter("instance_id"), "");
        if (instanceId.length() > MAX_INSTANCE_ID_LENGTH) {
            throw Inputs.createInvalidRequest(
                    "\"instance_id\" must have at most " + MAX_INSTANCE_ID_LENGTH + " characters.");
        }
        long attempt =
                Inputs.parseQueryInteger(exchange, "attempt", 0, Long.MAX_VALUE).orElse(0);
        boolean balanced = parseChoice(exchange, "balance", "false", "true");
        if (balanced && instanceId.isEmpty()) {
            throw Inputs.createInvalidRequest("\"balance\" requires an \"instance_id\".");
        }
        int partition = (int) Inputs.parseQueryInteger(exchange, "partition", 0, Partitioning.MAX_COUNT - 1)
                .orElse(SubscriptionKey.NO_PARTITION);
        boolean standby = parseChoice(exchange, "standby", "false", "true");
        long resumedEpoch = parseResumedEpoch(exchange);
        if (resumedEpoch > 0 && (instanceId.isEmpty() || standby)) {
            throw Inputs.createInvalidRequest(
                    "\"resume_epoch\" or " + RESUME_HEADER + " requires an \"instance_id\", and excludes \"standby\".");
        }
        var consumer =
                new ConsumerIdentity(instanceId, attempt, exchange.getClientAddress(), standby, balanced, resumedEpoch);
        openStream(
                exchange,
                new StreamRequest.Durable(
                        SubscriptionRoutes.parseKey(exchange).withPartition(partition),
                        consumer,
                        parseClientBarriers(exchange),
                        parseChoice(SHARING_HEADER, exchange.getHeader(SHARING_HEADER), "none", "auto")));
    }

    private static boolean parseClientBarriers(Exchange exchange) {
        return parseChoice(BARRIERS_HEADER, exchange.getHeader(BARRIERS_HEADER), "gateway", "client");
    }

    /** Returns 0 if the request resumes no epoch. A browser's WebSocket can send only the query parameter. */
    private static long parseResumedEpoch(Exchange exchange) {
        String header = exchange.getHeader(RESUME_HEADER);
        return header == null
                ? Inputs.parseQueryInteger(exchange, "resume_epoch", 1, Long.MAX_VALUE)
                        .orElse(0)
                : Inputs.parseInteger(RESUME_HEADER, header, 1, Long.MAX_VALUE);
    }

    private void openStream(Exchange exchange, StreamRequest.Source source) {
        // The connection reads this parameter only when it may be moved.
        parseChoice(exchange, "movable", "false", "true");
        long heartbeatMillis = Inputs.parseQueryInteger(
                        exchange, "heartbeat_ms", MIN_HEARTBEAT_MILLIS, MAX_HEARTBEAT_MILLIS)
                .orElse(StreamRequest.DEFAULT_HEARTBEAT_MICROS / TimeUnit.MILLISECONDS.toMicros(1));
        OptionalLong afterOffset = parseAfterOffset(exchange);
        OptionalLong afterTimeMicros = Inputs.parseQueryTime(exchange, "after_time");
        StreamFormat format = parseFormat(exchange);
        Scheduler scheduler = exchange.getScheduler();
        Consumer<OptionalLong> opener = offset -> new ConsumerConnection(
                        exchange,
                        new StreamRequest(source, offset, TimeUnit.MILLISECONDS.toMicros(heartbeatMillis)),
                        format,
                        gateway.getLoop(scheduler),
                        Objects.requireNonNull(eventWriters.get(scheduler)),
                        unreadEvents)
                .open();
        if (afterOffset.isPresent() || afterTimeMicros.isEmpty()) {
            opener.accept(afterOffset);
        } else {
            history.findOffsetAtTime(
                    source.application(),
                    afterTimeMicros.getAsLong(),
                    Responders.createResponder(exchange, offset -> opener.accept(OptionalLong.of(offset))));
        }
    }

    /** The header wins, because an {@code EventSource} reconnects with its original URL. */
    private static OptionalLong parseAfterOffset(Exchange exchange) {
        String lastEventId = exchange.getHeader("Last-Event-ID");
        return lastEventId == null || lastEventId.isEmpty()
                ? Inputs.parseQueryInteger(exchange, "after_offset", 0, Long.MAX_VALUE)
                : OptionalLong.of(Inputs.parseInteger("Last-Event-ID", lastEventId, 0, Long.MAX_VALUE));
    }

    private static StreamFormat parseFormat(Exchange exchange) {
        return new StreamFormat(
                exchange.isWebSocketUpgrade(),
                parseChoice(exchange, "format", "json", "cloudevents"),
                parseChoice(exchange, "compression", "none", "zstd"),
                exchange.getPrincipal().redaction());
    }

    /** Returns whether the query parameter {@code name} is {@code alternative}. */
    private static boolean parseChoice(Exchange exchange, String name, String defaultValue, String alternative) {
        return parseChoice(name, exchange.getQueryParameter(name), defaultValue, alternative);
    }

    private static boolean parseChoice(String name, @Nullable String text, String defaultValue, String alternative) {
        String value = Objects.requireNonNullElse(text, defaultValue);
        if (!value.equals(defaultValue) && !value.equals(alternative)) {
            throw Inputs.createInvalidRequest(
                    "\"%s\" must be \"%s\" or \"%s\".".formatted(name, defaultValue, alternative));
        }
        return value.equals(alternative);
    }
}

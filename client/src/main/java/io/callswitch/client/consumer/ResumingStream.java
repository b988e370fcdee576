package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.CallswitchException.Outcome;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Json;
import io.callswitch.client.model.RequestIds;
import io.callswitch.client.transport.Backoff;
import io.callswitch.client.transport.Endpoint;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.MessageConnection;
import io.callswitch.client.transport.Paths;
import io.callswitch.client.transport.Requests;
import io.callswitch.client.transport.ServerSentEventConnection;
import io.callswitch.client.transport.WebSocketConnection;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import tools.jackson.databind.JsonNode;

/** One sequence of events over successive connections, with no gap or repeat. Confined to one event loop. */
final class ResumingStream implements MessageConnection.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResumingStream.class);
    private static final long READY_TIMEOUT_MILLIS = 3_000;
    private static final int MAX_READY_TIMEOUT_FACTOR = 10;
    private static final long IDLE_TIMEOUT_MILLIS = 5_000;
    private static final long MAX_BACKOFF_MILLIS = 1_000;
    private static final int WARNING_FAILURE_COUNT = 15;
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final AtomicLong NEXT_WARNING_NANOS = new AtomicLong(System.nanoTime());

    private final EventLoop loop;
    private final Requests requests;
    private final EndpointGroup gateways;
    private final ConsumerOptions options;
    private final Sink sink;
    private final Failback failback;
    private final String instanceId = RequestIds.generateId();
    private @Nullable MessageConnection connection;
    private volatile @Nullable Endpoint gateway;
    private @Nullable Future<?> timer;
    private long attemptCount;
    private long attemptStartNanos;
    private int failureCount;
    private int readyTimeoutCount;
    private long retryHintMillis;
    private boolean ready;
    private boolean reading = true;
    private boolean readSinceIdleCheck;
    private long consumerEpoch;
    // The position of this connection. It is below receivedOffset while the gateway resends unhandled events.
    private long connectionOffset;
    private long receivedOffset;

    /** The stream's owner. */
    interface Sink {
        /** Returns the offset through which every event is handled, where a new connection starts. */
        long getResumeOffset();

        void onReady();

        void onEvent(Event event);

        void onReadComplete();

        void onAcknowledged(long ackedOffset);

        /** Called for a failure that a new connection cannot fix. */
        void onFatalError(CallswitchException failure);
    }

    ResumingStream(EventLoop loop, Requests requests, EndpointGroup gateways, ConsumerOptions options, Sink sink) {
        this.loop = loop;
        this.requests = requests;
        int initialIndex = Math.floorMod(
                gateways.selector().getAsInt(), gateways.endpoints().size());
        this.gateways = new EndpointGroup(gateways.endpoints(), () -> initialIndex);
        this.failback = new Failback(gateways.endpoints().get(initialIndex));
        this.options = options;
        this.sink = sink;
        this.receivedOffset = options.afterOffset();
    }

    void connect() {
        Endpoint selected = gateways.selectEndpoint(gateway);
        gateway = selected;
        attemptCount++;
        attemptStartNanos = System.nanoTime();
        connectionOffset = sink.getResumeOffset();
        connection = options.transport() == StreamTransport.SSE
                ? new ServerSentEventConnection(requests.getConnector(), selected, formatPath(selected), this)
                : new WebSocketConnection(requests.getConnector(), selected, formatPath(selected), this);
        connection.connect(loop);
        // With a fixed timeout, no consumer could ever connect to gateways that are all slower than it.
        long timeoutMillis = READY_TIMEOUT_MILLIS * Math.min(1 + readyTimeoutCount, MAX_READY_TIMEOUT_FACTOR);
        setTimer(timeoutMillis, () -> {
            readyTimeoutCount++;
            abortConnection("did not start the stream in " + timeoutMillis + " ms");
        });
    }

    /** Closes the connection and cancels any reconnect. */
    void close() {
        if (timer != null) {
            timer.cancel(false);
        }
        if (connection != null) {
            connection.close();
        }
        connection = null;
        ready = false;
    }

    /** Returns whether the latest connection is to {@code endpoint}. Thread-safe. */
    boolean usesGateway(Endpoint endpoint) {
        return endpoint.equals(gateway);
    }

    /** Replaces the connection, if there is one. {@code reason} completes a sentence about its gateway. */
    void abortConnection(String reason) {
        if (connection != null) {
            connection.fail(CallswitchException.createLocal(
                    "unavailable", Outcome.REFUSED, "Gateway " + gateway + " " + reason, null));
        }
    }

    void setReading(boolean enabled) {
        if (reading != enabled) {
            reading = enabled;
            readSinceIdleCheck = true;
            if (connection != null && ready) {
                connection.setReading(enabled);
            }
        }
    }

    /** Sends {@code message} and returns true if the stream is a connected WebSocket whose replies are being read. */
    boolean trySendMessage(Object message) {
        if (ready && reading && connection instanceof WebSocketConnection webSocket) {
            webSocket.sendMessage(Json.MAPPER.writeValueAsBytes(message));
            return true;
        }
        return false;
    }

    boolean isReady() {
        return ready;
    }

    /** Returns whether the stream left a working connection for the one that it is opening. */
    boolean isFailingBack() {
        return !ready && attemptCount > 1 && failureCount == 0;
    }

    long getConsumerEpoch() {
        return consumerEpoch;
    }

    /** Returns the offset through which every matching event was received. */
    long getReceivedOffset() {
        return receivedOffset;
    }

    @Override
    public void onMessage(byte[] json) {
        if (!Event.isEvent(json)) {
            handleControlMessage(Json.MAPPER.readTree(json));
            return;
        }
        Event event = Event.fromJson(json);
        if (event.getOffset() <= connectionOffset) {
            failPermanently(
                    "protocol_error",
                    "Gateway " + gateway + " sent offset " + event.getOffset() + " after offset " + connectionOffset);
            return;
        }
        connectionOffset = event.getOffset();
        if (connectionOffset > receivedOffset) {
            receivedOffset = connectionOffset;
            sink.onEvent(event);
        }
    }

    @Override
    public void onReadComplete() {
        readSinceIdleCheck = true;
        if (ready) {
            Objects.requireNonNull(gateway).recordProgress();
        }
        sink.onReadComplete();
    }

    @Override
    public void onFailure(CallswitchException failure) {
        long failureNanos = ready ? System.nanoTime() : attemptStartNanos;
        close();
        if (!failure.isRetryable()) {
            sink.onFatalError(failure);
            return;
        }
        LOGGER.atLevel(failureCount >= WARNING_FAILURE_COUNT && tryAcquireWarningPermit() ? Level.WARN : Level.DEBUG)
                .log("Reconnecting the event stream after {}", failure.getMessage());
        Endpoint failed = Objects.requireNonNull(gateway);
        requests.reportFailure(failed, failureNanos);
        failureCount++;
        // A retry hint describes one gateway, so the first failover to a healthy one ignores it.
        long minDelayMillis = failureCount == 1 && gateways.hasHealthyAlternative(failed) ? 0 : retryHintMillis;
        retryHintMillis = 0;
        setTimer(Math.max(minDelayMillis, Backoff.getDelayMillis(failureCount, MAX_BACKOFF_MILLIS)), this::connect);
        sink.onReadComplete();
        options.listener().onDisconnected(failure);
    }

    /** Limits the warnings of all consumers together, since an outage affects thousands of them at once. */
    private static boolean tryAcquireWarningPermit() {
        long nextNanos = NEXT_WARNING_NANOS.get();
        long nowNanos = System.nanoTime();
        return nowNanos - nextNanos >= 0
                && NEXT_WARNING_NANOS.compareAndSet(nextNanos, nowNanos + WARNING_INTERVAL_NANOS);
    }

    private void handleControlMessage(JsonNode message) {
        switch (message.path("type").asString("")) {
            case "ready" -> handleReady(message);
            case "heartbeat" -> {
                long scannedOffset = message.path("scanned_offset").asLong(0);
                connectionOffset = Math.max(connectionOffset, scannedOffset);
                receivedOffset = Math.max(receivedOffset, connectionOffset);
                sink.onReadComplete();
                if (sink.getResumeOffset() == receivedOffset && connectionOffset == receivedOffset) {
                    options.listener().onCaughtUp(scannedOffset);
                }
            }
            case "acked" -> sink.onAcknowledged(message.path("acked_offset").asLong());
            case "superseded" ->
                failPermanently(
                        EventConsumer.SUPERSEDED,
                        "Subscription " + options.subscriptionName() + " has a newer consumer epoch than "
                                + consumerEpoch);
            // If the cause of the close is permanent, the next connection gets it as an error response.
            case "closing" -> {
                retryHintMillis = message.path("retry_ms").asLong(0);
                abortConnection("closed the stream: " + message);
            }
            case "error" -> LOGGER.debug("Gateway {} refused an acknowledgment: {}", gateway, message);
            default -> LOGGER.trace("Ignoring the unknown control message {}", message);
        }
    }

    private void handleReady(JsonNode message) {
        ready = true;
        failureCount = 0;
        readyTimeoutCount = 0;
        consumerEpoch = message.path("consumer_epoch").asLong(0);
        long afterOffset = message.path("after_offset").asLong();
        connectionOffset = Math.max(connectionOffset, afterOffset);
        receivedOffset = Math.max(receivedOffset, connectionOffset);
        Objects.requireNonNull(connection).setReading(reading);
        setTimer(IDLE_TIMEOUT_MILLIS, this::checkIdleness);
        options.listener().onConnected(Objects.requireNonNull(gateway).getUrl(), consumerEpoch, afterOffset);
        sink.onReady();
    }

    private void checkIdleness() {
        if (reading && !readSinceIdleCheck) {
            abortConnection("sent no heartbeat in " + IDLE_TIMEOUT_MILLIS + " ms");
        } else if (reading && failback.recordCheck(Objects.requireNonNull(gateway))) {
            returnToInitialGateway();
        } else {
            readSinceIdleCheck = false;
            setTimer(IDLE_TIMEOUT_MILLIS, this::checkIdleness);
        }
    }

    private void returnToInitialGateway() {
        close();
        setTimer(0, this::connect);
        options.listener()
                .onDisconnected(CallswitchException.createLocal(
                        "unavailable",
                        Outcome.REFUSED,
                        "The stream left gateway " + gateway + " for its initial gateway",
                        null));
    }

    private void failPermanently(String code, String detail) {
        onFailure(CallswitchException.createLocal(code, Outcome.REJECTED, detail, null));
    }

    private String formatPath(Endpoint selected) {
        String name = options.subscriptionName();
        String path = name == null ? "/v1/events" : Paths.formatResource("subscriptions", name) + "/events";
        QueryStringEncoder query = Paths.createQuery(path, options.filter());
        if (connectionOffset != EventConsumer.UNKNOWN_OFFSET) {
            query.addParam("after_offset", Long.toString(connectionOffset));
        }
        if (name != null) {
            query.addParam("instance_id", instanceId);
            query.addParam("attempt", Long.toString(attemptCount));
        }
        if (options.usesCompression().test(selected)) {
            query.addParam("compression", "zstd");
        }
        return query.toString();
    }

    private void setTimer(long delayMillis, Runnable task) {
        if (timer != null) {
            timer.cancel(false);
        }
        timer = loop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }
}

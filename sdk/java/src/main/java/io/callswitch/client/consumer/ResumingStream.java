package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.CallswitchException.Outcome;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Json;
import io.callswitch.client.transport.Endpoint;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.MessageConnection;
import io.callswitch.client.transport.Requests;
import io.callswitch.client.transport.WebSocketConnection;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** One sequence of events over successive connections, with no gap or repeat. Confined to one event loop. */
final class ResumingStream implements MessageConnection.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResumingStream.class);

    /** The policy's timeout has stopped growing after this many. */
    private static final int LINEAR_TIMEOUT_COUNT = 10;

    private static final int MAX_TIMEOUT_DOUBLINGS = 6;

    private final EventLoop loop;
    private final Requests requests;
    private final EndpointGroup gateways;
    private final ConsumerOptions options;
    private final Sink sink;
    private final StreamReceiver receiver;

    private final StreamRequests streamRequests;

    private final ReconnectPolicy policy;
    private final Assignment assignment;
    private final ConsumerListener listener;
    private @Nullable MessageConnection connection;

    /** The connection that holds the partition while the gateway validates a loaded offset for the next one. */
    private @Nullable MessageConnection retainedConnection;

    private volatile @Nullable Endpoint gateway;
    private @Nullable Future<?> timer;
    private int preferredIndex;
    private long attemptCount;
    private long attemptStartNanos;
    private boolean ready;
    private boolean closed;
    private boolean validatingOffset;
    private boolean resumesAtCursor;

    private int validationTimeoutCount;
    private boolean reading = true;
    private boolean readSinceIdleCheck;
    private int idleCheckCount;
    private long consumerEpoch;

    /** The stream's owner. */
    interface Sink {
        /** Returns the offset through which every event is handled. */
        long getHandledOffset();

        void onConnectionEnded();

        void onStandby();

        /** The gateway saved the connection after {@code requestNanos}. */
        void onReady(long requestNanos);

        void onAckRequested(long throughOffset, List<String> callIds);

        void onBarriers(Set<String> callIds, long completeOffset);

        void onReleaseRequested();

        void onEvent(Event event);

        void onReadComplete();

        void onAcknowledged(long ackedOffset);

        /** Called for a failure that a new connection cannot fix. */
        void onFatalError(CallswitchException failure);
    }

    ResumingStream(
            EventLoop loop,
            Requests requests,
            EndpointGroup gateways,
            Duration failoverTimeout,
            ConsumerOptions options,
            Assignment assignment,
            ConsumerListener listener,
            Sink sink) {
        this.loop = loop;
        this.requests = requests;
        preferredIndex = Math.floorMod(
                gateways.selector().getAsInt(), gateways.endpoints().size());
        this.gateways = new EndpointGroup(gateways.endpoints(), () -> preferredIndex);

        this.policy = new ReconnectPolicy(gateways, failoverTimeout);
        this.streamRequests = new StreamRequests(requests, gateways, options, assignment);
        this.options = options;
        this.assignment = assignment;
        this.listener = listener;
        this.sink = sink;
        receiver = new StreamReceiver(options, listener, sink);
        validatingOffset = options.subscriptionName() != null && options.afterOffset() != EventConsumer.UNKNOWN_OFFSET;
        if (assignment.hasConnected().get()) {
            policy.recordReady();
        }
    }

    void connect() {
        List<Endpoint> remoteGateways = gateway == null ? List.of() : policy.listRemoteAlternatives(gateway);
        Endpoint selected = (remoteGateways.isEmpty() ? gateways : EndpointGroup.createUniform(remoteGateways))
                .selectEndpoint(gateway);
        gateway = selected;
        attemptCount++;
        attemptStartNanos = System.nanoTime();
        long afterOffset = receiver.startConnection(resumesAtCursor);
        connection = streamRequests.createConnection(selected, afterOffset, resumesAtCursor, consumerEpoch, this);
        connection.connect(loop);
        // A gateway sends nothing while it scans from a stored offset to the cursor.
        long timeoutMillis = policy.getReadyTimeoutMillis()
                << Math.min(Math.max(0, validationTimeoutCount - LINEAR_TIMEOUT_COUNT), MAX_TIMEOUT_DOUBLINGS);
        setTimer(timeoutMillis, () -> {
            policy.recordReadyTimeout();
            validationTimeoutCount += validatingOffset ? 1 : 0;
            abortConnection("did not start the stream in " + timeoutMillis + " ms");
        });
    }

    /** Replaces the connection by one that starts after {@code offset}, which the gateway validates. */
    void restartAfter(long offset) {
        if (ready) {
            retainedConnection = Objects.requireNonNull(connection);
            retainedConnection.detachListener();
            connection = null;
        }
        closeConnection();
        receiver.setReceivedOffset(offset);
        validatingOffset = true;
        resumesAtCursor = false;
        gateway = null;
        connect();
    }

    /** Closes the connection and cancels any reconnect. */
    void close() {
        closed = true;
        closeRetainedConnection();
        closeConnection();
    }

    private void closeRetainedConnection() {
        if (retainedConnection != null) {
            retainedConnection.close();
            retainedConnection = null;
        }
    }

    private void closeConnection() {
        if (timer != null) {
            timer.cancel(false);
        }
        if (connection != null) {
            connection.close();
        }
        connection = null;
        ready = false;
        sink.onConnectionEnded();
    }

    /** Returns whether the latest connection is to {@code endpoint}. Thread-safe. */
    boolean usesGateway(Endpoint endpoint) {
        return endpoint.equals(gateway);
    }

    /** Replaces the connection, if there is one. {@code reason} completes a sentence about its gateway. */
    void abortConnection(String reason) {
        abortConnection("unavailable", reason);
    }

    private void abortConnection(String code, String reason) {
        if (connection != null) {
            connection.fail(
                    CallswitchException.createLocal(code, Outcome.REFUSED, "Gateway " + gateway + " " + reason, null));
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

    boolean isConnecting() {
        return !ready && !closed;
    }

    boolean hasRetainedConnection() {
        return retainedConnection != null;
    }

    /** Returns whether the stream left a working connection for the one that it is opening. */
    boolean isMoving() {
        return !ready && attemptCount > 1 && !policy.hasFailedSinceReady();
    }

    long getConsumerEpoch() {
        return consumerEpoch;
    }

    UnmatchedRange getUnmatchedRange() {
        return receiver.getUnmatchedRange();
    }

    /** Returns the offset through which every matching event was received. */
    long getReceivedOffset() {
        return receiver.getReceivedOffset();
    }

    @Override
    public void onMessage(byte[] bytes, int start, int end) {
        if (!Event.isEvent(bytes, start, end)) {
            handleControlMessage(Json.MAPPER.readTree(bytes, start, end - start));
            return;
        }
        Event event = receiver.createEvent(bytes, start, end);
        long connectionOffset = receiver.getConnectionOffset();
        if (event.getOffset() <= connectionOffset) {
            failPermanently(
                    "protocol_error",
                    "Gateway " + gateway + " sent offset " + event.getOffset() + " after offset " + connectionOffset);
        } else if (receiver.addEvent(event)) {
            policy.recordDelivery();
        }
    }

    @Override
    public void releaseMessages() {
        receiver.releaseEvents();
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
        closeConnection();
        // This consumer's acknowledgment can move the cursor over events that its predecessor acknowledged by call.
        resumesAtCursor = failure.getCode().equals("cursor_conflict")
                && consumerEpoch > 0
                && !validatingOffset
                && !resumesAtCursor;
        if (resumesAtCursor) {
            setTimer(0, this::connect);
            return;
        }
        if (!policy.recordFailure(failure)) {
            close();
            sink.onFatalError(failure);
            return;
        }
        Endpoint failed = Objects.requireNonNull(gateway);
        requests.reportFailure(failed, failureNanos);
        failed.getAddresses().reportFailure(attemptStartNanos);
        long connectingMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - failureNanos);
        setTimer(policy.takeDelayMillis(failure, failed, connectingMillis), this::connect);
        sink.onReadComplete();
        listener.onDisconnected(failure);
    }

    private void handleControlMessage(JsonNode message) {
        switch (message.path("type").asString("")) {
            case "ready" -> handleReady(message);
            case "heartbeat" -> {
                policy.recordDelivery();
                receiver.handleHeartbeat(message);
            }
            case "standby" -> {
                recordReady();
                policy.recordDelivery();
                scheduleIdleCheck();
                sink.onStandby();
            }
            case "ack_request" -> receiver.handleAckRequest(message);
            case "barriers" -> receiver.handleBarriers(message);
            case "release_request" -> sink.onReleaseRequested();
            case "acked" -> sink.onAcknowledged(message.path("acked_offset").asLong());
            case "superseded" ->
                failPermanently(
                        EventConsumer.SUPERSEDED,
                        "Subscription " + options.subscriptionName() + " has a newer consumer epoch than "
                                + consumerEpoch);
            // If the cause of the close is permanent, the next connection gets it as an error response.
            case "closing" -> handleClosing(message);
            case "error" -> LOGGER.debug("Gateway {} refused an acknowledgment: {}", gateway, message);
            default -> LOGGER.trace("Ignoring the unknown control message {}", message);
        }
    }

    private void handleReady(JsonNode message) {
        ready = true;
        validatingOffset = false;
        resumesAtCursor = false;
        validationTimeoutCount = 0;
        closeRetainedConnection();
        recordReady();
        policy.setDirect(formatUrl(Objects.requireNonNull(gateway))
                .equals(message.path("gateway_url").asString("")));
        consumerEpoch = message.path("consumer_epoch").asLong(0);
        long afterOffset = message.path("after_offset").asLong();
        receiver.skipThrough(afterOffset);
        Objects.requireNonNull(connection).setReading(reading);
        scheduleIdleCheck();
        listener.onConnected(Objects.requireNonNull(gateway).getUrl(), consumerEpoch, afterOffset);
        sink.onReady(attemptStartNanos);
    }

    private void recordReady() {
        policy.recordReady();
        assignment.hasConnected().set(true);
    }

    private void scheduleIdleCheck() {
        setTimer(policy.getIdleTimeoutMillis() / policy.getIdleCheckCount(), this::checkIdleness);
    }

    private void checkIdleness() {
        idleCheckCount = reading && !readSinceIdleCheck ? idleCheckCount + 1 : 0;
        if (idleCheckCount >= policy.getIdleCheckCount()) {
            abortConnection("sent no heartbeat in " + policy.getIdleTimeoutMillis() + " ms");

        } else {
            readSinceIdleCheck = false;
            scheduleIdleCheck();
        }
    }

    private void handleClosing(JsonNode message) {
        if (message.has("gateway_url")) {
            moveToGateway(message.path("gateway_url").asString());
        } else {
            policy.setRetryHint(message.path("retry_ms").asLong(0));
            abortConnection(message.path("code").asString("unavailable"), "closed the stream: " + message);
        }
    }

    /** The token goes only to configured URLs. If {@code url} is not one of them, any other gateway is selected. */
    private void moveToGateway(String url) {
        List<String> urls =
                gateways.endpoints().stream().map(ResumingStream::formatUrl).toList();
        preferredIndex =
                urls.contains(url) ? urls.indexOf(url) : gateways.endpoints().indexOf(gateway);
        reconnect("Gateway " + gateway + " moved the stream to " + url);
    }

    private static String formatUrl(Endpoint endpoint) {
        return endpoint.getUrl().toString().replaceFirst("/$", "");
    }

    /** Connects to another gateway at once, and counts no failure. */
    void reconnect(String reason) {
        closeConnection();
        setTimer(0, this::connect);
        sink.onReadComplete();
        listener.onDisconnected(CallswitchException.createLocal("unavailable", Outcome.REFUSED, reason, null));
    }

    private void failPermanently(String code, String detail) {
        onFailure(CallswitchException.createLocal(code, Outcome.REJECTED, detail, null));
    }

    private void setTimer(long delayMillis, Runnable task) {
        if (timer != null) {
            timer.cancel(false);
        }
        timer = loop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }
}

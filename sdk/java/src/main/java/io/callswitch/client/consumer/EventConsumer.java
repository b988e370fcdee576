package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Event;
import io.callswitch.client.transport.Endpoint;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.Paths;
import io.callswitch.client.transport.Requests;
import io.callswitch.client.transport.RetryPolicy;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running consumer. It passes each event to its handler once, reconnects to any gateway after a failure, and
 * acknowledges what the handler has processed. Thread-safe.
 */
public final class EventConsumer implements AutoCloseable {
    /** The {@link CallswitchException#getCode code} with which a consumer stops when a newer one takes over. */
    public static final String SUPERSEDED = "consumer_superseded";

    /** The processed offset of a consumer that has no {@code afterOffset} and has not connected yet. */
    public static final long UNKNOWN_OFFSET = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(EventConsumer.class);
    private static final long MAX_PENDING_BYTES = 2 << 20;
    private static final Duration ACK_TIMEOUT = Duration.ofSeconds(5);
    /** A shorter interval has a timer only while there is progress to acknowledge, so idle consumers cost nothing. */
    private static final long MIN_PERIODIC_ACK_MILLIS = 250;

    private final EventLoop loop;
    private final Requests requests;
    private final EndpointGroup gateways;
    private final RetryPolicy ackPolicy;
    private final ConsumerOptions options;
    private final ResumingStream stream;
    private final Dispatcher dispatcher;
    private final AckPacer ackPacer = new AckPacer();
    private final CompletableFuture<Long> readiness = new CompletableFuture<>();
    private final CompletableFuture<Long> completion = new CompletableFuture<>();
    private volatile long processedOffset;
    private long ackedOffset = UNKNOWN_OFFSET;
    private @Nullable Future<?> ackTimer;
    private boolean earlyAckScheduled;
    private Future<?> ackRequest = CompletableFuture.completedFuture(true);
    private @Nullable Throwable failure;
    private State state = State.RUNNING;

    private enum State {
        RUNNING,
        PAUSED,
        WAITING_FOR_HANDLERS,
        STOPPED
    }

    EventConsumer(
            EventLoop loop,
            Requests requests,
            EndpointGroup gateways,
            RetryPolicy policy,
            ConsumerOptions options,
            EventHandler handler) {
        this.loop = loop;
        this.requests = requests;
        this.gateways = gateways;
        this.ackPolicy = new RetryPolicy(ACK_TIMEOUT, policy.hedgeDelay().multipliedBy(4), true);
        this.options = options;
        this.processedOffset = options.afterOffset();
        var callbacks = new Callbacks();
        this.stream = new ResumingStream(loop, requests, gateways, policy.hedgeDelay(), options, callbacks);
        this.dispatcher = options.parallelism() == 1
                ? new SerialDispatcher(loop, options.executor(), handler, callbacks)
                : new ParallelDispatcher(loop, options.executor(), options.parallelism(), handler, callbacks);
    }

    /** Returns a future for the offset after which the first connection streams. */
    public CompletableFuture<Long> getReadiness() {
        return readiness.copy();
    }

    /**
     * Returns a future for the processed offset after {@link #stop}. It fails with the handler's exception, or with a
     * {@link CallswitchException} such as {@link #SUPERSEDED} or {@code cursor_expired}.
     */
    public CompletableFuture<Long> getCompletion() {
        return completion.copy();
    }

    /** Returns an offset through which every matching event has been handled. */
    public long getProcessedOffset() {
        return processedOffset;
    }

    /** Stops reading and dispatching events. The backlog waits on the gateway's disk. */
    public void pause() {
        changeState(State.RUNNING, State.PAUSED);
    }

    public void resume() {
        changeState(State.PAUSED, State.RUNNING);
    }

    /** Lets running handlers finish, acknowledges their events and disconnects. A handler may call this method. */
    public CompletableFuture<Long> stop() {
        if (!completion.isDone()) {
            dispatcher.stop();
            loop.execute(() -> beginStop(null));
        }
        return getCompletion();
    }

    /** Calls {@link #stop} and waits for it, so a handler must not call this method. */
    @Override
    public void close() {
        stop().exceptionally(reportedByCompletion -> processedOffset).join();
    }

    void start() {
        loop.execute(() -> {
            stream.connect();
            if (options.subscriptionName() != null) {
                long intervalMillis = Math.max(options.ackInterval().toMillis(), MIN_PERIODIC_ACK_MILLIS);
                ackTimer = loop.scheduleWithFixedDelay(
                        this::acknowledgeProgress,
                        ThreadLocalRandom.current().nextLong(intervalMillis),
                        intervalMillis,
                        TimeUnit.MILLISECONDS);
            }
        });
    }

    boolean usesGateway(Endpoint gateway) {
        return stream.usesGateway(gateway);
    }

    void failOverFrom(Endpoint gateway) {
        loop.execute(() -> {
            // A gateway that absorbs a reconnect storm is slow to answer a probe, and a failover would only overload
            // another gateway.
            if (stream.usesGateway(gateway) && (stream.isReady() || stream.isFailingBack())) {
                stream.abortConnection("failed a liveness probe");
            }
        });
    }

    private void changeState(State expected, State next) {
        loop.execute(() -> {
            if (state == expected) {
                state = next;
                advance();
            }
        });
    }

    private void advance() {
        if (state == State.RUNNING) {
            dispatcher.dispatchEvents();
        }
        updateProcessedOffset();
        scheduleEarlyAck();
        stream.setReading(state == State.RUNNING && dispatcher.getPendingBytes() < MAX_PENDING_BYTES);
        if (state == State.WAITING_FOR_HANDLERS && !dispatcher.isHandlerRunning()) {
            finishStop();
        }
    }

    private long updateProcessedOffset() {
        long offset = dispatcher.findFirstPendingOffset().orElse(stream.getReceivedOffset() + 1) - 1;
        processedOffset = offset;
        return offset;
    }

    private void scheduleEarlyAck() {
        long intervalMillis = options.ackInterval().toMillis();
        if (intervalMillis < MIN_PERIODIC_ACK_MILLIS
                && ackTimer != null
                && !earlyAckScheduled
                && processedOffset > ackedOffset) {
            earlyAckScheduled = true;
            var unused = loop.schedule(
                    () -> {
                        earlyAckScheduled = false;
                        if (state == State.RUNNING || state == State.PAUSED) {
                            acknowledgeProgress();
                        }
                    },
                    intervalMillis,
                    TimeUnit.MILLISECONDS);
        }
    }

    /** Acknowledges only while connected: a cursor that passed a connecting stream's after_offset would conflict. */
    private void acknowledgeProgress() {
        if (!stream.isReady()
                || !ackRequest.isDone()
                || updateProcessedOffset() <= ackedOffset
                || !ackPacer.isAckDue(stream.getConsumerEpoch(), processedOffset, ackedOffset, System.nanoTime())) {
            return;
        }
        if (stream.trySendMessage(createAck())) {
            ackPacer.recordSend(stream.getConsumerEpoch(), processedOffset, System.nanoTime());
        } else {
            ackRequest = postAck();
        }
    }

    private Map<String, Long> createAck() {
        return Map.of("consumer_epoch", stream.getConsumerEpoch(), "offset", processedOffset);
    }

    private CompletableFuture<Boolean> postAck() {
        long offset = processedOffset;
        String path =
                Paths.formatResource("subscriptions", Objects.requireNonNull(options.subscriptionName())) + "/acks";
        return requests.sendHttp(gateways, ackPolicy, HttpMethod.POST, path, createAck())
                .handleAsync(
                        (response, error) -> {
                            if (error == null) {
                                recordAck(response.path("acked_offset").asLong(offset));
                            } else {
                                LOGGER.debug("POST {} for offset {} failed: {}", path, offset, error.getMessage());
                            }
                            return error == null;
                        },
                        loop);
    }

    private void recordAck(long offset) {
        if (offset > ackedOffset) {
            ackedOffset = offset;
            scheduleEarlyAck();
            options.listener().onAcknowledged(offset);
        }
    }

    private void beginStop(@Nullable Throwable cause) {
        if (state == State.STOPPED) {
            return;
        }
        state = State.WAITING_FOR_HANDLERS;
        failure = failure == null ? cause : failure;
        dispatcher.stop();
        stream.close();
        if (ackTimer != null) {
            ackTimer.cancel(false);
        }
        advance();
    }

    private void finishStop() {
        state = State.STOPPED;
        // An epoch stays valid after a disconnect, so the last acknowledgment needs no stream.
        if (stream.getConsumerEpoch() > 0 && options.subscriptionName() != null && processedOffset > ackedOffset) {
            ackRequest = postAck().thenRun(this::complete);
        } else {
            complete();
        }
    }

    private void complete() {
        if (failure == null) {
            readiness.cancel(false);
            completion.complete(processedOffset);
        } else {
            LOGGER.warn(
                    "The consumer of {} stopped after offset {}: {}",
                    Objects.requireNonNullElse(options.subscriptionName(), "/v1/events"),
                    processedOffset,
                    failure.toString());
            readiness.completeExceptionally(failure);
            completion.completeExceptionally(failure);
        }
    }

    private final class Callbacks implements ResumingStream.Sink, Dispatcher.Listener {
        @Override
        public long getResumeOffset() {
            return updateProcessedOffset();
        }

        @Override
        public void onReady() {
            readiness.complete(updateProcessedOffset());
        }

        @Override
        public void onEvent(Event event) {
            dispatcher.addEvent(event);
        }

        @Override
        public void onReadComplete() {
            advance();
        }

        @Override
        public void onAcknowledged(long offset) {
            recordAck(offset);
        }

        @Override
        public void onFatalError(CallswitchException cause) {
            beginStop(cause);
        }

        @Override
        public void onProgress() {
            advance();
        }

        @Override
        public void onHandlerFailure(Throwable cause) {
            beginStop(cause);
        }
    }
}

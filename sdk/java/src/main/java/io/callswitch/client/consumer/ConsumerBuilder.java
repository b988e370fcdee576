package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Configures and starts one {@link EventConsumer}. */
public final class ConsumerBuilder {
    private final Consumers consumers;
    private final @Nullable String subscriptionName;
    private final Filter filter;
    private long afterOffset = EventConsumer.UNKNOWN_OFFSET;
    private StreamTransport transport = StreamTransport.WEBSOCKET;
    private @Nullable Instant afterTime;
    private boolean startsAtEarliest;
    private boolean usesCompression;
    private Duration ackInterval = Duration.ofSeconds(1);
    private Executor executor;
    private boolean handlesInPlace;
    private int parallelism = 1;
    private @Nullable Duration handlerTimeout;
    private int maxAttempts = 1;
    private Duration retryDelay = Duration.ofSeconds(1);
    private @Nullable DeadLetterHandler deadLetterHandler;
    private int partition = Assignment.NO_PARTITION;
    private boolean standby;
    private @Nullable OffsetLoader offsetLoader;
    private boolean manualAck;
    private int maxBatchSize = 500;
    private Duration maxBatchDelay = Duration.ZERO;
    private @Nullable URI preferredGateway;
    private boolean movable = true;
    private ConsumerListener listener = new ConsumerListener() {};

    ConsumerBuilder(Consumers consumers, @Nullable String subscriptionName, Filter filter, Executor executor) {
        this.consumers = consumers;
        this.subscriptionName = subscriptionName;
        this.filter = filter;
        this.executor = executor;
    }

    /** Starts after {@code offset}. The default is the subscription's cursor, or else the present. */
    public ConsumerBuilder afterOffset(long offset) {
        if (offset < 0) {
            throw new IllegalArgumentException("offset must not be negative, but is " + offset);
        }
        this.afterOffset = offset;
        return this;
    }

    /** Starts at the first event after {@code time}, unless {@link #afterOffset} is set. To go before a subscription's cursor, seek. */
    public ConsumerBuilder afterTime(Instant time) {
        afterTime = time;
        return this;
    }

    /** Starts a consumer with no subscription at the oldest retained event, unless {@link #afterOffset} is set. */
    public ConsumerBuilder startAtEarliest() {
        if (subscriptionName != null) {
            throw new IllegalStateException(
                    "Subscription " + subscriptionName + " starts at its cursor. Seek to move that.");
        }
        startsAtEarliest = true;
        return this;
    }

    /** Sets the protocol. The default is WebSocket. */
    public ConsumerBuilder transport(StreamTransport transport) {
        this.transport = transport;
        return this;
    }

    /**
     * Sets whether the gateway compresses the stream, to about a quarter of its size. It is off by default, because the
     * lengths of compressed frames are a side channel. Turn it on where bandwidth is scarce and the network is trusted.
     * See journal/decisions/stream-compression.md.
     */
    public ConsumerBuilder compression(boolean enabled) {
        this.usesCompression = enabled && ZstdLibrary.IS_LOADED;
        return this;
    }

    /** Sets how often handled events are acknowledged. The default is 1 second. */
    public ConsumerBuilder ackInterval(Duration ackInterval) {
        requireMillisecond("ackInterval", ackInterval);
        this.ackInterval = ackInterval;
        return this;
    }

    /** Runs the handler on {@code executor}. The default is a pool that the client's consumers share. */
    public ConsumerBuilder executor(Executor executor) {
        this.executor = executor;
        handlesInPlace = false;
        return this;
    }

    /** Runs the handler on the I/O thread, which saves a thread hand-off. The handler must never block. */
    public ConsumerBuilder handleOnIoThread() {
        return executor(Runnable::run);
    }

    /**
     * Does the same as {@link #handleOnIoThread}, and leaves each event in the receive buffer, which saves its allocation. It is off by
     * default, because an event is unreadable after its handler unless that has called {@link Event#getBytes}. Turn it on for a handler
     * that only forwards {@link Event#getBuffer}. See journal/decisions/generator-cache-misses.md.
     */
    public ConsumerBuilder handleInPlace() {
        handleOnIoThread();
        handlesInPlace = true;
        return this;
    }

    /**
     * Handles up to {@code parallelism} calls at once. Each call's events stay in order, and a join or split is handled
     * after the events of its sources and before those of its targets. The default is 1: all events in offset order.
     */
    public ConsumerBuilder parallelism(int parallelism) {
        if (parallelism < 1) {
            throw new IllegalArgumentException("parallelism must be at least 1, but is " + parallelism);
        }
        this.parallelism = parallelism;
        return this;
    }

    /**
     * Fails a handler call that takes longer than {@code timeout} with {@link EventConsumer#HANDLER_TIMEOUT}. The consumer interrupts that call, and
     * does not wait for its end. There is no timeout by default, and none for a handler on the I/O thread.
     */
    public ConsumerBuilder handlerTimeout(Duration timeout) {
        requireMillisecond("timeout", timeout);
        handlerTimeout = timeout;
        return this;
    }

    /**
     * Calls a failing handler up to {@code maxAttempts} times in all. The wait starts at {@code delay}, and doubles up to 32 times that. The
     * default is one attempt.
     */
    public ConsumerBuilder retry(int maxAttempts, Duration delay) {
        if (maxAttempts < 1) {
            throw new IllegalArgumentException("maxAttempts must be at least 1, but is " + maxAttempts);
        }
        requireMillisecond("delay", delay);
        this.maxAttempts = maxAttempts;
        retryDelay = delay;
        return this;
    }

    /** Passes an event or a batch whose last attempt has failed to {@code handler}, and then continues. By default the consumer stops. */
    public ConsumerBuilder deadLetterHandler(DeadLetterHandler handler) {
        deadLetterHandler = handler;
        return this;
    }

    /**
     * Waits while another instance holds the subscription, instead of superseding it, and waits again after losing it. A consumer of all
     * partitions of a partitioned subscription always does so.
     */
    public ConsumerBuilder standby() {
        requireSubscription("standby");
        standby = true;
        return this;
    }

    /** Consumes only this partition. The default is an even share of all partitions. */
    public ConsumerBuilder partition(int partition) {
        requireSubscription("partition");
        if (partition < 0) {
            throw new IllegalArgumentException("partition must not be negative, but is " + partition);
        }
        this.partition = partition;
        return this;
    }

    /** Calls {@code loader} on the handler's executor whenever the consumer has taken a partition, and starts after its result. */
    public ConsumerBuilder offsetLoader(OffsetLoader loader) {
        requireSubscription("offsetLoader");
        offsetLoader = loader;
        return this;
    }

    /** Acknowledges only what a {@link BatchHandler} passes to {@link PartitionContext#acknowledge}, then or later. */
    public ConsumerBuilder manualAck() {
        requireSubscription("manualAck");
        manualAck = true;
        return this;
    }

    /** Limits the batches of {@link #startBatches}: to 500 events by default, with no wait for more. */
    public ConsumerBuilder batchLimits(int maxSize, Duration maxDelay) {
        if (maxSize < 1 || maxDelay.isNegative()) {
            throw new IllegalArgumentException(
                    "maxSize must be at least 1 and maxDelay must not be negative, but they are " + maxSize + " and "
                            + maxDelay);
        }
        maxBatchSize = maxSize;
        maxBatchDelay = maxDelay;
        return this;
    }

    /** Sets whether the gateways may move the stream to balance their load. The default is true. */
    public ConsumerBuilder movable(boolean enabled) {
        this.movable = enabled;
        return this;
    }

    /** Connects first to this one of the client's gateways if it is healthy. The default is a random one. */
    public ConsumerBuilder preferredGateway(URI gatewayUrl) {
        this.preferredGateway = gatewayUrl;
        return this;
    }

    public ConsumerBuilder listener(ConsumerListener listener) {
        this.listener = listener;
        return this;
    }

    /** Starts the consumer in the background. Different partitions call {@code handler} concurrently. */
    public EventConsumer start(EventHandler handler) {
        if (manualAck) {
            throw new IllegalStateException("manualAck requires startBatches, whose handler has the PartitionContext");
        }
        return startConsumer((events, start, end, context) -> handler.handleEvent(events[start]), 1, Duration.ZERO);
    }

    /** The same as {@link #start}, with one batch of each partition at a time. */
    public EventConsumer startBatches(BatchHandler handler) {
        if (parallelism > 1) {
            throw new IllegalStateException(
                    "A batch handler has no parallelism within a partition, but parallelism is " + parallelism);
        }
        return startConsumer(
                (events, start, end, context) ->
                        handler.handleBatch(List.of(Arrays.copyOfRange(events, start, end)), context),
                maxBatchSize,
                maxBatchDelay);
    }

    private static void requireMillisecond(String name, Duration duration) {
        if (duration.toMillis() < 1) {
            throw new IllegalArgumentException(name + " must be at least 1 ms, but is " + duration);
        }
    }

    private void requireSubscription(String option) {
        if (subscriptionName == null) {
            throw new IllegalStateException(option + " requires a subscription");
        }
    }

    private EventConsumer startConsumer(HandlerRunner.RangeHandler handler, int batchSize, Duration batchDelay) {
        if ((afterOffset != EventConsumer.UNKNOWN_OFFSET || afterTime != null) && (standby || offsetLoader != null)) {
            throw new IllegalStateException(
                    "afterOffset and afterTime exclude standby and offsetLoader. Return the offset from an offsetLoader.");
        }
        return consumers.startConsumer(new ConsumerOptions(
                subscriptionName,
                filter,
                afterOffset,
                afterTime,
                startsAtEarliest,
                transport,
                usesCompression,
                ackInterval,
                executor,
                handlesInPlace,
                handler,
                parallelism,
                batchSize,
                batchDelay,
                new FailurePolicy(handlerTimeout, maxAttempts, retryDelay, deadLetterHandler),
                partition,
                standby,
                offsetLoader,
                manualAck,
                preferredGateway,
                movable,
                listener));
    }
}

package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.RequestIds;
import io.callswitch.client.transport.Endpoint;
import io.netty.channel.EventLoopGroup;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running consumer. It passes each event to its handler once, reconnects to any gateway after a failure, and
 * acknowledges what the handler has processed. It shares a partitioned subscription with the other consumers of that name. Thread-safe.
 */
public final class EventConsumer implements AutoCloseable {
    /** The {@link CallswitchException#getCode code} with which a consumer stops when a newer one takes over. */
    public static final String SUPERSEDED = "consumer_superseded";

    /** The code of the failure of a handler call that has exceeded {@link ConsumerBuilder#handlerTimeout}. */
    public static final String HANDLER_TIMEOUT = "handler_timeout";

    /** The processed offset of a consumer that has no {@code afterOffset} and has not connected yet. */
    public static final long UNKNOWN_OFFSET = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(EventConsumer.class);

    private final EventLoopGroup loops;
    private final GatewayAccess access;
    private final ConsumerOptions options;
    private final Set<StreamConsumer> streams = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Long> readiness = new CompletableFuture<>();
    private final CompletableFuture<Long> completion = new CompletableFuture<>();

    /** The lowest processed offset of the streams that have ended for good. */
    private volatile long finalOffset = UNKNOWN_OFFSET;

    // Guarded by this.
    private @Nullable Throwable failure;
    private final BitSet sharedPartitions = new BitSet();
    private boolean paused;
    private boolean stopping;

    EventConsumer(EventLoopGroup loops, GatewayAccess access, ConsumerOptions options) {
        this.loops = loops;
        this.access = access;
        this.options = options;
    }

    /** Returns a future for the offset after which the first connection streams. With shared partitions, it completes once each streams or waits, with their lowest offset. */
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

    /** Returns an offset through which every matching event of the partitions that this consumer holds has been handled. */
    public long getProcessedOffset() {
        return getLowerOffset(
                streams.stream()
                        .mapToLong(StreamConsumer::getProcessedOffset)
                        .reduce(UNKNOWN_OFFSET, EventConsumer::getLowerOffset),
                finalOffset);
    }

    /** Stops reading and dispatching events. The backlog waits on the gateway's disk. */
    public void pause() {
        setPaused(true);
    }

    public void resume() {
        setPaused(false);
    }

    /** Lets running handlers finish, acknowledges their events and disconnects. The result fails if that acknowledgment does. A handler may call this method. */
    public CompletableFuture<Long> stop() {
        stopStreams(null);
        completeIfStopped();
        return getCompletion();
    }

    /** Calls {@link #stop} and waits for it, so a handler must not call this method. */
    @Override
    public void close() {
        stop().exceptionally(reportedByCompletion -> finalOffset).join();
    }

    void start() {
        var assignment = new Assignment(
                options.partition(), options.standby(), RequestIds.generateId(), new AtomicLong(), new AtomicBoolean());
        var unused = startStream(assignment).thenAccept(readiness::complete);
    }

    boolean usesGateway(Endpoint gateway) {
        return streams.stream().anyMatch(stream -> stream.usesGateway(gateway));
    }

    void returnFrom(Endpoint gateway) {
        streams.forEach(stream -> stream.returnFrom(gateway));
    }

    void failOverFrom(Endpoint gateway) {
        streams.forEach(stream -> stream.failOverFrom(gateway));
    }

    /** Returns the stream's readiness. */
    private synchronized CompletableFuture<Long> startStream(Assignment assignment) {
        if (stopping) {
            return new CompletableFuture<>();
        }
        var stream = new StreamConsumer(
                loops.next(),
                access,
                options,
                assignment,
                partitionCount -> handlePartitionCount(assignment, partitionCount));
        streams.add(stream);
        var unused = stream.getCompletion().whenComplete((offset, cause) -> handleStreamEnd(stream, assignment, cause));
        stream.start();
        stream.setPaused(paused);
        return stream.getReadiness();
    }

    private void handleStreamEnd(StreamConsumer stream, Assignment assignment, @Nullable Throwable cause) {
        String code = stream.getFatalErrorCode();
        synchronized (this) {
            if (code.equals("partition_not_found") && options.partition() == Assignment.NO_PARTITION) {
                // A change has removed the partition, after all its events were acknowledged.
                sharedPartitions.clear(assignment.partition());
                stream.getReadiness().complete(UNKNOWN_OFFSET);
            } else if (!stopping
                    && assignment.shared()
                    && (cause == null || code.equals(SUPERSEDED) || stream.hasFailedLastAck())) {
                var unused = startStream(assignment).thenAccept(stream.getReadiness()::complete);
            } else if (cause != null
                    && code.equals("invalid_request")
                    && options.subscriptionName() != null
                    && assignment.partition() == Assignment.NO_PARTITION) {
                sharePartitions(assignment, cause);
            } else {
                finalOffset = getLowerOffset(finalOffset, stream.getProcessedOffset());
                stopStreams(assignment.shared() && code.equals(SUPERSEDED) ? null : cause);
            }
            streams.remove(stream);
        }
        completeIfStopped();
    }

    /** A gateway refuses a stream that names none of several partitions. So a subscription with one partition needs no extra request. */
    private void sharePartitions(Assignment assignment, Throwable refusal) {
        var unused = access.getSubscription(Objects.requireNonNull(options.subscriptionName()))
                .whenComplete((subscription, error) -> {
                    if (error != null
                            && StreamConsumer.unwrapFailure(error) instanceof CallswitchException cause
                            && cause.isRetryable()) {
                        var unusedReadiness = startStream(assignment).thenAccept(readiness::complete);
                    } else if (error != null
                            || (subscription.getPartitionCount() == 1
                                    && !(subscription.isShared() && options.canSharePartitions()))) {
                        stopStreams(error != null ? StreamConsumer.unwrapFailure(error) : refusal);
                    } else if (!options.canSharePartitions()) {
                        stopStreams(
                                new IllegalStateException(
                                        "Subscription " + subscription.getName()
                                                + " has an offset for each partition. Use offsetLoader or a seek instead of afterOffset or afterTime."));
                    } else {
                        var unusedReadiness = startPartitions(assignment, subscription.getPartitionCount())
                                .thenAccept(readiness::complete);
                    }
                    completeIfStopped();
                });
    }

    /** A subscription that is changed, or deleted and created again, can have more partitions than this consumer shares. */
    private synchronized void handlePartitionCount(Assignment assignment, int partitionCount) {
        if (!sharedPartitions.isEmpty()) {
            var unused = startPartitions(assignment, partitionCount);
        }
    }

    /** Starts the missing streams below {@code partitionCount}, and returns the lowest offset of their readiness. */
    private synchronized CompletableFuture<Long> startPartitions(Assignment assignment, int partitionCount) {
        var lowestOffset = CompletableFuture.completedFuture(UNKNOWN_OFFSET);
        for (int index = sharedPartitions.nextClearBit(0);
                index < partitionCount;
                index = sharedPartitions.nextClearBit(index)) {
            sharedPartitions.set(index);
            lowestOffset = lowestOffset.thenCombine(
                    startStream(assignment.sharePartition(index)), EventConsumer::getLowerOffset);
        }
        return lowestOffset;
    }

    private synchronized void setPaused(boolean paused) {
        this.paused = paused;
        streams.forEach(stream -> stream.setPaused(paused));
    }

    private synchronized void stopStreams(@Nullable Throwable cause) {
        stopping = true;
        failure = failure == null ? cause : failure;
        streams.forEach(StreamConsumer::stop);
    }

    /** Completes the futures outside the lock, because they run the application's callbacks. */
    private void completeIfStopped() {
        Throwable cause;
        synchronized (this) {
            if (!stopping || !streams.isEmpty() || completion.isDone()) {
                return;
            }
            cause = failure;
        }
        if (cause == null) {
            readiness.cancel(false);
            completion.complete(finalOffset);
        } else {
            LOGGER.warn(
                    "The consumer of {} stopped after offset {}: {}",
                    Objects.requireNonNullElse(options.subscriptionName(), "/v1/events"),
                    finalOffset,
                    cause.toString());
            readiness.completeExceptionally(cause);
            completion.completeExceptionally(cause);
        }
    }

    private static long getLowerOffset(long first, long second) {
        return first == UNKNOWN_OFFSET || second == UNKNOWN_OFFSET ? Math.max(first, second) : Math.min(first, second);
    }
}

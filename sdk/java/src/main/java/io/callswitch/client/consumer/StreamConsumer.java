package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Event;
import io.callswitch.client.transport.Endpoint;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Consumes one stream, or one partition until it is released. Its state is confined to one event loop. */
final class StreamConsumer implements PartitionContext {
    /** A dispatcher reports progress only after all its events. While an acknowledgment is requested, it is also polled. */
    private static final long PROGRESS_POLL_MILLIS = 5;

    /** How long a stop waits for manual acknowledgments. */
    private static final long MANUAL_ACK_TIMEOUT_MILLIS = 2000;

    private final EventLoop loop;
    private final GatewayAccess access;
    private final ConsumerOptions options;
    private final Assignment assignment;
    private final ConsumerListener listener;
    private final IntConsumer partitionCountListener;
    private final ResumingStream stream;
    private final HandlerRunner runner;
    private final Dispatcher dispatcher;
    private final Acknowledger acknowledger;
    private final HandlerLease lease;
    private final CompletableFuture<Long> readiness = new CompletableFuture<>();
    private final CompletableFuture<Long> completion = new CompletableFuture<>();

    private volatile long processedOffset;
    private long lastEventOffset;
    private long manualAckOffset;

    /** The lowest requested offset of which the listener has not been told, or 0. */
    private long unreportedRequestOffset;

    private boolean pollScheduled;
    private @Nullable Future<?> manualAckTimer;
    private boolean awaitsLoadedOffset;
    private boolean holdsPartition;
    private boolean failedLastAck;
    private @Nullable Throwable failure;
    private String fatalErrorCode = "";
    private State state = State.RUNNING;

    private enum State {
        RUNNING,
        PAUSED,
        STOPPING,
        STOPPED
    }

    /** Calls {@code partitionCountListener} with the partition count in each acknowledgment's response. */
    StreamConsumer(
            EventLoop loop,
            GatewayAccess access,
            ConsumerOptions options,
            Assignment assignment,
            IntConsumer partitionCountListener) {
        this.partitionCountListener = partitionCountListener;
        this.loop = loop;
        this.access = access;
        this.options = options;
        this.assignment = assignment;
        listener = options.listener().forPartition(getPartition());
        processedOffset = options.afterOffset();
        awaitsLoadedOffset = options.offsetLoader() != null;
        lease = new HandlerLease(assignment.shared());
        var callbacks = new Callbacks();
        stream = new ResumingStream(
                loop,
                access.requests(),
                access.gateways(),
                access.policy().hedgeDelay(),
                options,
                assignment,
                listener,
                callbacks);
        runner = new HandlerRunner(loop, options, this, callbacks);
        dispatcher = options.parallelism() > 1
                ? new ParallelDispatcher(runner, options.parallelism(), callbacks)
                : new SerialDispatcher(loop, runner, options.maxBatchSize(), options.maxBatchDelay(), callbacks);
        acknowledger = new Acknowledger(loop, options, assignment, stream, lease, callbacks);
    }

    static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException
                ? Objects.requireNonNullElse(failure.getCause(), failure)
                : failure;
    }

    @Override
    public int getPartition() {
        return Math.max(0, assignment.partition());
    }

    @Override
    public long getProcessedOffset() {
        return processedOffset;
    }

    @Override
    public void acknowledge(long offset) {
        if (!completion.isDone()) {
            loop.execute(() -> {
                manualAckOffset = Math.max(manualAckOffset, Math.min(offset, lastEventOffset));
                advance();
            });
        }
    }

    /** Completes once the stream has started, or waits as a standby. */
    CompletableFuture<Long> getReadiness() {
        return readiness;
    }

    /** Completes normally after {@link #stop} or a release of the partition. */
    CompletableFuture<Long> getCompletion() {
        return completion;
    }

    /** Returns the code of the gateway's error that ended the stream, or an empty string. A handler's exception has none. */
    String getFatalErrorCode() {
        return fatalErrorCode;
    }

    /** Returns whether the only failure is that of the acknowledgment of handled events at the stop. */
    boolean hasFailedLastAck() {
        return failedLastAck;
    }

    void start() {
        loop.execute(() -> {
            stream.connect();
            if (options.subscriptionName() != null) {
                acknowledger.start();
            }
        });
    }

    void setPaused(boolean paused) {
        loop.execute(() -> {
            if (state == State.RUNNING || state == State.PAUSED) {
                state = paused ? State.PAUSED : State.RUNNING;
                advance();
            }
        });
    }

    void stop() {
        runner.stopAfter(0);
        loop.execute(() -> beginStop(null));
    }

    boolean usesGateway(Endpoint gateway) {
        return stream.usesGateway(gateway);
    }

    /** Moves to a gateway of the client's site. {@code gateway} is remote, and has not failed. */
    void returnFrom(Endpoint gateway) {
        loop.execute(() -> {
            if (stream.usesGateway(gateway) && stream.isReady()) {
                stream.reconnect("The stream returns from " + gateway + " to the client's site");
            }
        });
    }

    void failOverFrom(Endpoint gateway) {
        loop.execute(() -> {
            // A gateway that absorbs a reconnect storm is slow to answer a probe, and a failover would only overload
            // another gateway.
            if (stream.usesGateway(gateway) && (stream.isReady() || stream.isMoving())) {
                stream.abortConnection("failed a liveness probe");
            }
        });
    }

    private void advance() {
        if (state == State.RUNNING || state == State.STOPPING) {
            dispatcher.dispatchEvents();
        }
        updateProcessedOffset();
        acknowledger.onProgress();
        followAckRequest();
        stream.setReading(state == State.RUNNING && !dispatcher.isFull() && !(awaitsLoadedOffset && holdsPartition));
        if (state == State.STOPPING && !dispatcher.isHandlerRunning()) {
            if (failure != null
                    || getFinishedOffset() >= processedOffset
                    || manualAckOffset >= dispatcher.getLastHandledOffset()) {
                finishStop();
            } else if (manualAckTimer == null) {
                manualAckTimer = loop.schedule(this::finishStop, MANUAL_ACK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
                listener.onAckRequested(this);
            }
        }
    }

    private void followAckRequest() {
        if (unreportedRequestOffset != 0 && processedOffset >= unreportedRequestOffset) {
            unreportedRequestOffset =
                    acknowledger.getRequestedOffset() > processedOffset ? acknowledger.getRequestedOffset() : 0;
            listener.onAckRequested(this);
        }
        if (unreportedRequestOffset != 0 && dispatcher.isHandlerRunning() && !pollScheduled) {
            pollScheduled = true;
            var unused = loop.schedule(
                    () -> {
                        pollScheduled = false;
                        advance();
                    },
                    PROGRESS_POLL_MILLIS,
                    TimeUnit.MILLISECONDS);
        }
    }

    private long updateProcessedOffset() {
        long offset = awaitsLoadedOffset
                ? EventConsumer.UNKNOWN_OFFSET
                : dispatcher.findFirstPendingOffset().orElse(stream.getReceivedOffset() + 1) - 1;
        processedOffset = offset;
        return offset;
    }

    private long getFinishedOffset() {
        // Read before getLastHandledOffset, which a running handler raises.
        long offset = updateProcessedOffset();
        return options.manualAck() && manualAckOffset < dispatcher.getLastHandledOffset()
                ? Math.min(offset, manualAckOffset)
                : offset;
    }

    private void loadOffset(OffsetLoader loader, long cursor) {
        try {
            long offset = loader.loadOffset(getPartition(), cursor);
            if (offset < 0) {
                throw new IllegalStateException("loadOffset returned " + offset + " for partition " + getPartition());
            }
            loop.execute(() -> {
                if (state == State.RUNNING || state == State.PAUSED) {
                    awaitsLoadedOffset = false;
                    stream.restartAfter(offset);
                    advance();
                }
            });
        } catch (Throwable cause) {
            loop.execute(() -> beginStop(cause));
        }
    }

    private void beginStop(@Nullable Throwable cause) {
        if (state == State.STOPPED) {
            return;
        }
        state = State.STOPPING;
        failure = failure == null ? cause : failure;
        runner.stopAfter(failure == null && options.subscriptionName() != null ? dispatcher.findDrainOffset() : 0);
        // A partition stays connected until its last acknowledgment, so that its next consumer repeats nothing.
        if (options.subscriptionName() == null || !holdsPartition) {
            stream.close();
        }
        runner.cancelRetries();
        advance();
    }

    private void finishStop() {
        if (state == State.STOPPED) {
            return;
        }
        state = State.STOPPED;
        var unused = acknowledger
                .stop()
                .exceptionally(ackFailure -> {
                    if (failure == null && hasUnacknowledgedEvents()) {
                        failure = unwrapFailure(ackFailure);
                        failedLastAck = true;
                    }
                    return null;
                })
                .thenRun(() -> {
                    stream.close();
                    if (holdsPartition) {
                        listener.onReleased();
                    }
                })
                .whenComplete((ignored, listenerFailure) -> {
                    Throwable cause = failure != null ? failure : listenerFailure;
                    if (cause == null) {
                        completion.complete(processedOffset);
                    } else {
                        completion.completeExceptionally(cause);
                    }
                });
    }

    private boolean hasUnacknowledgedEvents() {
        return Math.min(getFinishedOffset(), dispatcher.getLastHandledOffset())
                        > Math.max(0, acknowledger.getAckedOffset())
                || !dispatcher.getHandledSequences().isEmpty();
    }

    private final class Callbacks implements ResumingStream.Sink, Dispatcher.Listener, Acknowledger.Owner {
        @Override
        public long getHandledOffset() {
            return updateProcessedOffset();
        }

        @Override
        public void onConnectionEnded() {
            if (options.subscriptionName() != null) {
                lease.revoke();
            }
        }

        @Override
        public boolean canStartHandler() {
            return lease.isValid();
        }

        @Override
        public void onLeaseRenewed() {
            if (state == State.RUNNING) {
                dispatcher.dispatchEvents();
            }
        }

        @Override
        public long getFinishedOffset() {
            return StreamConsumer.this.getFinishedOffset();
        }

        @Override
        public Map<String, Long> getHandledSequences() {
            return dispatcher.getHandledSequences();
        }

        @Override
        public Map<String, Long> takeAwaitedSequences(int maxCount) {
            return dispatcher.takeAwaitedSequences(maxCount);
        }

        @Override
        public boolean isBufferFull() {
            return dispatcher.isFull();
        }

        @Override
        public CompletableFuture<JsonNode> postAck(Map<String, Object> ack) {
            return access.postAck(Objects.requireNonNull(options.subscriptionName()), ack)
                    .thenApply(response -> {
                        partitionCountListener.accept(
                                response.path("partitions").asInt(0));
                        return response;
                    });
        }

        @Override
        public void onStandby() {
            readiness.complete(EventConsumer.UNKNOWN_OFFSET);
        }

        @Override
        public void onReady(long requestNanos) {
            acknowledger.onConnected(requestNanos);
            OffsetLoader loader = options.offsetLoader();
            if (loader != null && !holdsPartition) {
                long cursor = stream.getReceivedOffset();
                options.executor().execute(() -> loadOffset(loader, cursor));
            } else if (!awaitsLoadedOffset) {
                readiness.complete(updateProcessedOffset());
            }
            holdsPartition = true;
        }

        @Override
        public void onEvent(Event event) {
            if (!awaitsLoadedOffset) {
                dispatcher.addEvent(event);
                lastEventOffset = event.getOffset();
            }
        }

        @Override
        public void onBarriers(Set<String> callIds, long completeOffset) {
            dispatcher.setBarriers(callIds, completeOffset);
        }

        @Override
        public void onAckRequested(long throughOffset, List<String> callIds) {
            acknowledger.requestAck(throughOffset);
            dispatcher.onAckRequested(throughOffset, callIds);
            unreportedRequestOffset = unreportedRequestOffset == 0 ? throughOffset : unreportedRequestOffset;
        }

        @Override
        public void onReleaseRequested() {
            beginStop(null);
        }

        @Override
        public void onCursorSaved(long offset) {
            listener.onAcknowledged(offset);
        }

        @Override
        public void onReadComplete() {
            advance();
        }

        @Override
        public void onAcknowledged(long offset) {
            acknowledger.onStreamConfirmation(offset);
        }

        @Override
        public void onFatalError(CallswitchException cause) {
            // Once the consumer is stopping, only its last acknowledgment can fail it.
            if (state == State.RUNNING || state == State.PAUSED) {
                fatalErrorCode = cause.getCode();
                beginStop(cause);
            }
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

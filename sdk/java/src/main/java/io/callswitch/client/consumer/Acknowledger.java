package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Saves the progress of one subscription stream. Confined to its event loop. */
final class Acknowledger {
    private static final Logger LOGGER = LoggerFactory.getLogger(Acknowledger.class);

    /** A shorter interval has a timer only while there is progress to acknowledge, so idle consumers cost nothing. */
    private static final long MIN_PERIODIC_ACK_MILLIS = 250;

    /** A shared partition goes to another instance after five of these intervals without an acknowledgment. */
    private static final long KEEPALIVE_INTERVAL_MILLIS = 1000;

    /** Keeps a request below the limit of 64 KiB. */
    private static final int MAX_CALLS_PER_REQUEST = 1000;

    /** How long a stop waits for the epoch of a connection that is opening. */
    private static final long STOP_RECONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long RECONNECT_POLL_MILLIS = 5;

    private final EventLoop loop;
    private final ConsumerOptions options;
    private final Assignment assignment;
    private final ResumingStream stream;
    private final HandlerLease lease;
    private final Owner owner;
    private final AckPacer ackPacer = new AckPacer();
    private final List<Future<?>> timers = new ArrayList<>(2);

    private long ackedOffset = EventConsumer.UNKNOWN_OFFSET;
    private long requestedOffset = EventConsumer.UNKNOWN_OFFSET;
    private long lastPostNanos = System.nanoTime();
    private boolean earlyAckScheduled;
    private boolean posting;
    private boolean postingCalls;

    /** The consumer whose progress is saved. */
    interface Owner {
        /** Returns the offset through which the application has finished every event. */
        long getFinishedOffset();

        /** Returns each call's last finished sequence, among the events after the finished offset. */
        Map<String, Long> getHandledSequences();

        /** Returns the new progress of up to {@code maxCount} calls for which other partitions wait. */
        Map<String, Long> takeAwaitedSequences(int maxCount);

        /** Returns whether so many events are pending that the stream is not read. */
        boolean isBufferFull();

        CompletableFuture<JsonNode> postAck(Map<String, Object> ack);

        void onCursorSaved(long offset);

        void onLeaseRenewed();

        void onReleaseRequested();

        void onFatalError(CallswitchException failure);
    }

    Acknowledger(
            EventLoop loop,
            ConsumerOptions options,
            Assignment assignment,
            ResumingStream stream,
            HandlerLease lease,
            Owner owner) {
        this.loop = loop;
        this.options = options;
        this.assignment = assignment;
        this.stream = stream;
        this.lease = lease;
        this.owner = owner;
    }

    void start() {
        scheduleRepeating(
                Math.max(options.ackInterval().toMillis(), MIN_PERIODIC_ACK_MILLIS), this::acknowledgeProgress);
        scheduleRepeating(KEEPALIVE_INTERVAL_MILLIS, assignment.shared() ? this::sendKeepalive : this::verifyEpoch);
    }

    /** Saves the remaining progress. An epoch stays valid after a disconnect, so that needs no stream. */
    CompletableFuture<Void> stop() {
        timers.forEach(timer -> timer.cancel(false));
        timers.clear();
        return options.subscriptionName() == null || stream.getConsumerEpoch() == 0
                ? CompletableFuture.allOf()
                : saveLastProgress(System.nanoTime() + STOP_RECONNECT_TIMEOUT_NANOS);
    }

    private CompletableFuture<Void> saveLastProgress(long deadlineNanos) {
        long epoch = stream.getConsumerEpoch();
        CompletableFuture<Void> saved =
                owner.getFinishedOffset() > ackedOffset ? postFinishedOffset() : CompletableFuture.allOf();
        var sequences = List.copyOf(owner.getHandledSequences().entrySet());
        for (int start = 0; start < sequences.size(); start += MAX_CALLS_PER_REQUEST) {
            Map<String, Long> calls =
                    sequences.subList(start, Math.min(sequences.size(), start + MAX_CALLS_PER_REQUEST)).stream()
                            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
            saved = saved.thenCompose(ignored -> postAck(createAck("calls", calls), ackedOffset));
        }
        // This consumer's own next connection replaces the epoch before its ready message arrives.
        return saved.exceptionallyCompose(error -> {
            var connected = new CompletableFuture<Long>();
            boolean superseded = StreamConsumer.unwrapFailure(error) instanceof CallswitchException failure
                    && failure.getCode().equals(EventConsumer.SUPERSEDED);
            if (!superseded || System.nanoTime() - deadlineNanos >= 0) {
                return CompletableFuture.failedFuture(error);
            }
            waitForEpoch(deadlineNanos, connected);
            return connected.thenCompose(newEpoch ->
                    newEpoch == epoch ? CompletableFuture.failedFuture(error) : saveLastProgress(deadlineNanos));
        });
    }

    private void waitForEpoch(long deadlineNanos, CompletableFuture<Long> result) {
        if (stream.isConnecting() && System.nanoTime() - deadlineNanos < 0) {
            var unused = loop.schedule(
                    () -> waitForEpoch(deadlineNanos, result), RECONNECT_POLL_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            result.complete(stream.getConsumerEpoch());
        }
    }

    /** Acknowledges all progress at once, until it reaches {@code offset}. */
    void requestAck(long offset) {
        requestedOffset = Math.max(requestedOffset, offset);
    }

    long getRequestedOffset() {
        return requestedOffset;
    }

    void onProgress() {
        if (timers.isEmpty()) {
            return;
        }
        if (requestedOffset > ackedOffset) {
            acknowledgeProgress();
        }
        postAwaitedCalls();
        long intervalMillis = options.ackInterval().toMillis();
        if (intervalMillis < MIN_PERIODIC_ACK_MILLIS && !earlyAckScheduled && owner.getFinishedOffset() > ackedOffset) {
            earlyAckScheduled = true;
            var unused = loop.schedule(
                    () -> {
                        earlyAckScheduled = false;
                        acknowledgeProgress();
                    },
                    intervalMillis,
                    TimeUnit.MILLISECONDS);
        }
    }

    long getAckedOffset() {
        return ackedOffset;
    }

    void onConnected(long requestNanos) {
        lease.renewFrom(requestNanos);
        // The request of a standby that has waited is too old for a lease.
        if (assignment.shared() && !timers.isEmpty()) {
            sendKeepalive();
        }
    }

    /** Handles a confirmation on the stream, which does not name the acknowledged offset. */
    void onStreamConfirmation(long cursor) {
        if (cursor <= owner.getFinishedOffset()) {
            recordAck(cursor);
        } else if (!posting && !timers.isEmpty()) {
            postProgress();
        }
        if (!assignment.shared()) {
            lease.renewFrom(System.nanoTime());
        }
    }

    private void recordAck(long offset) {
        if (offset > ackedOffset) {
            ackedOffset = offset;
            onProgress();
            owner.onCursorSaved(offset);
        }
    }

    /** Acknowledges only while connected, because a connection that is opening replaces the epoch. */
    private void acknowledgeProgress() {
        long offset = owner.getFinishedOffset();
        if (!stream.isReady()
                || posting
                || offset <= ackedOffset
                || !ackPacer.isAckDue(
                        stream.getConsumerEpoch(), offset, ackedOffset, requestedOffset, System.nanoTime())) {
            return;
        }
        if (stream.trySendMessage(createOffsetAck(offset))) {
            ackPacer.recordSend(stream.getConsumerEpoch(), offset, System.nanoTime());
        } else {
            postProgress();
        }
    }

    /** A failure needs no retry, because the cursor passes these calls later. */
    private void postAwaitedCalls() {
        Map<String, Long> calls =
                postingCalls || !stream.isReady() ? Map.of() : owner.takeAwaitedSequences(MAX_CALLS_PER_REQUEST);
        if (!calls.isEmpty()) {
            postingCalls = true;
            var unused = postAck(createAck("calls", calls), ackedOffset).whenComplete((ignored, error) -> {
                postingCalls = false;
                onProgress();
            });
        }
    }

    private void postProgress() {
        posting = true;
        var unused = postFinishedOffset().whenComplete((ignored, error) -> {
            posting = false;
            if (error == null) {
                onProgress();
            }
        });
    }

    /** Uses HTTP, because a message on the stream can wait behind a slow handler's backlog. */
    private void sendKeepalive() {
        if (stream.isReady()) {
            var unused = postFinishedOffset();
        } else if (stream.hasRetainedConnection()) {
            var unused = postEmptyAck();
        }
    }

    /** A {@code superseded} message waits behind the unread backlog, so only a refused request reveals a successor. */
    private void verifyEpoch() {
        if (stream.isReady()
                && (owner.isBufferFull() || !lease.isValid())
                && System.nanoTime() - lastPostNanos >= TimeUnit.MILLISECONDS.toNanos(KEEPALIVE_INTERVAL_MILLIS)) {
            var unused = postEmptyAck();
        }
    }

    /** Moves no cursor, but fails unless the epoch is current. */
    private CompletableFuture<Void> postEmptyAck() {
        return postAck(createAck("offset", 0L), 0);
    }

    private CompletableFuture<Void> postFinishedOffset() {
        long offset = Math.max(0, owner.getFinishedOffset());
        return postAck(createOffsetAck(offset), offset);
    }

    /** Completes once {@code ack} is saved, after which the cursor is at least {@code offset}. */
    private CompletableFuture<Void> postAck(Map<String, Object> ack, long offset) {
        long epoch = stream.getConsumerEpoch();
        long sendNanos = System.nanoTime();
        lastPostNanos = sendNanos;
        lease.limitFrom(sendNanos);
        return CompletableFuture.allOf(owner.postAck(ack)
                .whenCompleteAsync(
                        (response, error) -> {
                            boolean sameConnection = stream.isReady() && epoch == stream.getConsumerEpoch();
                            if (error == null) {
                                handleResponse(response, offset, sameConnection, sendNanos);
                            } else {
                                handleFailure(StreamConsumer.unwrapFailure(error), offset, sameConnection);
                            }
                        },
                        loop));
    }

    private void handleResponse(JsonNode response, long offset, boolean sameConnection, long sendNanos) {
        long cursor = response.path("acked_offset").asLong(offset);
        // After a recovery, the cursor is above the offsets of all buffered events, handled or not.
        if (cursor <= owner.getFinishedOffset()) {
            recordAck(cursor);
        } else if (offset > 0) {
            recordAck(offset);
        }
        // A standby may take a shared partition with no recorded connection at any time.
        if (response.has("release_requested")
                || (sameConnection
                        && assignment.shared()
                        && !response.path("connected").asBoolean(true))) {
            owner.onReleaseRequested();
        } else if (sameConnection) {
            lease.renewFrom(sendNanos);
            owner.onLeaseRenewed();
        }
    }

    private void handleFailure(Throwable error, long offset, boolean sameConnection) {
        // An error with no outcome is a proxy's.
        if (sameConnection
                && error instanceof CallswitchException failure
                && failure.getStatus() != 0
                && failure.getProblem().has("outcome")
                && !failure.isRetryable()) {
            owner.onFatalError(failure);
        } else {
            LOGGER.debug(
                    "Acknowledging offset {} of {} failed: {}", offset, options.subscriptionName(), error.getMessage());
        }
    }

    private Map<String, Object> createOffsetAck(long offset) {
        Map<String, Object> ack = createAck("offset", offset);
        long unmatchedCount = stream.getUnmatchedRange().countEventsThrough(offset);
        if (unmatchedCount > 0) {
            ack.put("unmatched_event_count", unmatchedCount);
        }
        return ack;
    }

    private Map<String, Object> createAck(String field, Object value) {
        Map<String, Object> ack = new HashMap<>(Map.of("consumer_epoch", stream.getConsumerEpoch(), field, value));
        if (assignment.partition() != Assignment.NO_PARTITION) {
            ack.put("partition", (long) assignment.partition());
        }
        return ack;
    }

    private void scheduleRepeating(long intervalMillis, Runnable task) {
        timers.add(loop.scheduleWithFixedDelay(
                task, ThreadLocalRandom.current().nextLong(intervalMillis), intervalMillis, TimeUnit.MILLISECONDS));
    }
}

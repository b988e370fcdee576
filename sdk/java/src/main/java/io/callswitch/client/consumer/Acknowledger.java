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

    private final EventLoop loop;
    private final ConsumerOptions options;
    private final Assignment assignment;
    private final ResumingStream stream;
    private final Owner owner;
    private final AckPacer ackPacer = new AckPacer();
    private final List<Future<?>> timers = new ArrayList<>(2);

    private long ackedOffset = EventConsumer.UNKNOWN_OFFSET;
    private long requestedOffset = EventConsumer.UNKNOWN_OFFSET;
    private boolean earlyAckScheduled;
    private boolean posting;

    /** The consumer whose progress is saved. */
    interface Owner {
        /** Returns the offset through which the application has finished every event. */
        long getFinishedOffset();

        /** Returns each call's last finished sequence, among the events after the finished offset. */
        Map<String, Long> getHandledSequences();

        CompletableFuture<JsonNode> postAck(Map<String, Object> ack);

        void onCursorSaved(long offset);

        void onReleaseRequested();

        void onFatalError(CallswitchException failure);
    }

    Acknowledger(EventLoop loop, ConsumerOptions options, Assignment assignment, ResumingStream stream, Owner owner) {
        this.loop = loop;
        this.options = options;
        this.assignment = assignment;
        this.stream = stream;
        this.owner = owner;
    }

    void start() {
        scheduleRepeating(
                Math.max(options.ackInterval().toMillis(), MIN_PERIODIC_ACK_MILLIS), this::acknowledgeProgress);
        if (assignment.shared()) {
            scheduleRepeating(KEEPALIVE_INTERVAL_MILLIS, this::sendKeepalive);
        }
    }

    /** Saves the remaining progress. An epoch stays valid after a disconnect, so that needs no stream. */
    CompletableFuture<?> stop() {
        timers.forEach(timer -> timer.cancel(false));
        timers.clear();
        CompletableFuture<Boolean> saved = CompletableFuture.completedFuture(true);
        if (options.subscriptionName() == null || stream.getConsumerEpoch() == 0) {
            return saved;
        }
        if (owner.getFinishedOffset() > ackedOffset) {
            saved = postFinishedOffset();
        }
        var sequences = List.copyOf(owner.getHandledSequences().entrySet());
        for (int start = 0; start < sequences.size(); start += MAX_CALLS_PER_REQUEST) {
            Map<String, Long> calls = sequences.stream()
                    .skip(start)
                    .limit(MAX_CALLS_PER_REQUEST)
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
            saved = saved.thenCompose(previousSaved -> previousSaved
                    ? postAck(createAck("calls", calls), ackedOffset)
                    : CompletableFuture.completedFuture(false));
        }
        return saved;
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

    void recordAck(long offset) {
        if (offset > ackedOffset) {
            ackedOffset = offset;
            onProgress();
            owner.onCursorSaved(offset);
        }
    }

    /** Acknowledges only while connected: a cursor that passed a connecting stream's after_offset would conflict. */
    private void acknowledgeProgress() {
        long offset = owner.getFinishedOffset();
        if (!stream.isReady()
                || posting
                || offset <= ackedOffset
                || !ackPacer.isAckDue(
                        stream.getConsumerEpoch(), offset, ackedOffset, requestedOffset, System.nanoTime())) {
            return;
        }
        if (stream.trySendMessage(createAck("offset", offset))) {
            ackPacer.recordSend(stream.getConsumerEpoch(), offset, System.nanoTime());
        } else {
            posting = true;
            var unused = postFinishedOffset().thenAccept(saved -> {
                posting = false;
                if (saved) {
                    onProgress();
                }
            });
        }
    }

    /** Uses HTTP, because a message on the stream can wait behind a slow handler's backlog. */
    private void sendKeepalive() {
        if (stream.isReady()) {
            var unused = postFinishedOffset();
        }
    }

    private CompletableFuture<Boolean> postFinishedOffset() {
        long offset = Math.max(0, owner.getFinishedOffset());
        return postAck(createAck("offset", offset), offset);
    }

    /** Returns whether {@code ack} was saved, after which the cursor is at least {@code offset}. */
    private CompletableFuture<Boolean> postAck(Map<String, Object> ack, long offset) {
        long epoch = stream.getConsumerEpoch();
        return owner.postAck(ack)
                .handleAsync(
                        (response, error) -> {
                            if (error == null) {
                                recordAck(response.path("acked_offset").asLong(offset));
                                if (response.has("release_requested")) {
                                    owner.onReleaseRequested();
                                }
                            } else if (assignment.shared()
                                    && stream.isReady()
                                    && epoch == stream.getConsumerEpoch()
                                    && StreamConsumer.unwrapFailure(error) instanceof CallswitchException failure
                                    && failure.getCode().equals(EventConsumer.SUPERSEDED)) {
                                owner.onFatalError(failure);
                            } else {
                                LOGGER.debug(
                                        "Acknowledging offset {} of {} failed: {}",
                                        offset,
                                        options.subscriptionName(),
                                        error.getMessage());
                            }
                            return error == null;
                        },
                        loop);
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

package io.callswitch.delivery.partition;

import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageCalls;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.runtime.CycleEndTask;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds one stream of a causal subscription at its next barrier, or has its consumer hold that call, and requests the acknowledgments for which
 * other partitions wait.
 */
public final class PartitionGate {
    /** Bounds an {@code ack_request}. The cursor passes any further calls later. */
    private static final int MAX_REQUESTED_CALL_COUNT = 4096;

    private final EventStream stream;
    private final StreamSink sink;
    private final SubscriptionKey key;
    private final CycleEndTask messageTask;
    private final @Nullable ClientBarriers clientBarriers;

    /** Null until the scanner's first update. */
    private @Nullable Barriers barriers;

    private long scannedOffset;
    private long limitOffset;
    private volatile long clearOffset = Long.MAX_VALUE;
    private volatile int awaitedPartition = SubscriptionKey.NO_PARTITION;
    private long awaitedOffset;
    private long requestedOffset;
    private boolean listScheduled;

    /** @param windowBytes empty unless the consumer can delay calls, and then how much the stream may send from its first barrier on */
    public PartitionGate(EventStream stream, StreamSink sink, Subscription partition, OptionalLong windowBytes) {
        this.stream = stream;
        this.sink = sink;
        key = partition.key();
        requestedOffset = partition.ackedOffset();
        messageTask = new CycleEndTask(stream.getScheduler(), this::sendMessages);
        clientBarriers =
                windowBytes.isPresent() ? new ClientBarriers(sink, key.partition(), windowBytes.getAsLong()) : null;
    }

    EventStream getStream() {
        return stream;
    }

    SubscriptionKey getSubscriptionKey() {
        return key.withoutPartition();
    }

    /** Returns the last offset that the stream may send. */
    public long getLimitOffset() {
        return limitOffset;
    }

    /** Returns the offset before the first barrier, which the cursor cannot pass. Thread-safe. */
    public long getClearOffset() {
        return clearOffset;
    }

    /** Returns the partition for which the first barrier waits, if there is one. Thread-safe. */
    public OptionalInt findAwaitedPartition() {
        int partition = awaitedPartition;
        return partition == SubscriptionKey.NO_PARTITION ? OptionalInt.empty() : OptionalInt.of(partition);
    }

    /** Takes the barriers among the events up to {@code throughOffset}. */
    void setBarriers(Barriers current, long throughOffset) {
        barriers = current;
        scannedOffset = throughOffset;
        clearOffset = current.getLimitOffset(key.partition());
        awaitedPartition = current.getAwaitedPartition(key.partition());
        awaitedOffset =
                Math.max(awaitedOffset, current.isFull() ? throughOffset : current.getAwaitedOffset(key.partition()));
        updateLimit();
        stream.onLimitChanged();
        scheduleMessages();
    }

    /** Must precede the write of {@code events}. It can lower the limit. */
    public void recordEvents(List<FeedEvent> events, long nowMicros) {
        if (clientBarriers != null) {
            clientBarriers.recordEvents(events, Objects.requireNonNull(barriers), scannedOffset, nowMicros);
            updateLimit();
        }
    }

    /** Sends the messages that are due after the events of this cycle. */
    public void scheduleMessages() {
        if (awaitedOffset > requestedOffset || clientBarriers != null) {
            messageTask.requestRun();
        }
    }

    private void updateLimit() {
        limitOffset = Math.min(scannedOffset, clearOffset);
        if (clientBarriers != null && clientBarriers.isWindowOpen(limitOffset, stream.getStartOffset())) {
            limitOffset = scannedOffset;
        }
    }

    private void sendMessages() {
        if (!stream.isStarted() || barriers == null) {
            return;
        }
        long sentOffset = stream.getScannedOffset();
        List<String> callIds = List.of();
        if (clientBarriers != null && sink.isWritable()) {
            sendListIfDue(clientBarriers, barriers, sentOffset);
            callIds = PageCalls.formatCallIds(
                    barriers.takeAwaitedCalls(key.partition(), sentOffset, MAX_REQUESTED_CALL_COUNT));
        }
        long offset = Math.min(awaitedOffset, sentOffset);
        if (offset > requestedOffset || !callIds.isEmpty()) {
            requestedOffset = Math.max(requestedOffset, offset);
            stream.getUnmatchedRanges().recordAnnouncement();
            sink.sendAckRequest(offset, callIds);
        }
    }

    /** A scanner that is behind a resumed stream soon has the whole list, unless it is full. Then it may wait for a call that a partial list frees. */
    private void sendListIfDue(ClientBarriers client, Barriers current, long sentOffset) {
        if (listScheduled
                || !client.mayHaveDelayedCalls()
                || (scannedOffset < stream.getStartOffset() && !current.isFull())) {
            return;
        }
        long nowMicros = stream.getScheduler().getMonotonicMicros();
        if (nowMicros < client.getNextListMicros()) {
            listScheduled = true;
            stream.getScheduler().schedule(client.getNextListMicros() - nowMicros, () -> {
                listScheduled = false;
                scheduleMessages();
            });
        } else {
            client.sendList(current, sentOffset, scannedOffset, nowMicros);
            updateLimit();
            stream.onLimitChanged();
        }
    }
}

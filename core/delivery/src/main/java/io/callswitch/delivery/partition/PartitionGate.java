package io.callswitch.delivery.partition;

import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.runtime.CycleEndTask;
import java.util.OptionalInt;

/** Holds one stream of a causal subscription at its next barrier, and requests the acknowledgments for which other partitions wait. */
public final class PartitionGate {
    private final EventStream stream;
    private final StreamSink sink;
    private final SubscriptionKey key;
    private final CycleEndTask requestTask;

    private long limitOffset;
    private volatile int awaitedPartition = SubscriptionKey.NO_PARTITION;
    private long awaitedOffset;
    private long requestedOffset;

    public PartitionGate(EventStream stream, StreamSink sink, Subscription partition) {
        this.stream = stream;
        this.sink = sink;
        key = partition.key();
        requestedOffset = partition.ackedOffset();
        requestTask = new CycleEndTask(stream.getScheduler(), this::sendAckRequest);
    }

    EventStream getStream() {
        return stream;
    }

    SubscriptionKey getSubscriptionKey() {
        return key.withoutPartition();
    }

    int getPartition() {
        return key.partition();
    }

    /** Returns the last offset that the stream may send. */
    public long getLimitOffset() {
        return limitOffset;
    }

    /** Returns the partition whose acknowledgment will raise the limit, if there is one. Thread-safe. */
    public OptionalInt findAwaitedPartition() {
        int partition = awaitedPartition;
        return partition == SubscriptionKey.NO_PARTITION ? OptionalInt.empty() : OptionalInt.of(partition);
    }

    void setLimit(long offset, int partition) {
        limitOffset = offset;
        awaitedPartition = partition;
        stream.onLimitChanged();
    }

    void setAwaitedOffset(long offset) {
        awaitedOffset = Math.max(awaitedOffset, offset);
        scheduleAckRequest();
    }

    /** The request follows the events of this cycle. */
    public void scheduleAckRequest() {
        if (awaitedOffset > requestedOffset) {
            requestTask.requestRun();
        }
    }

    private void sendAckRequest() {
        long offset = Math.min(awaitedOffset, stream.getScannedOffset());
        if (stream.isStarted() && offset > requestedOffset) {
            requestedOffset = offset;
            stream.getUnmatchedRanges().recordAnnouncement();
            sink.sendAckRequest(offset);
        }
    }
}

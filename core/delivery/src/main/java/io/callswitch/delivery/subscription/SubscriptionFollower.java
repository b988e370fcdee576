package io.callswitch.delivery.subscription;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.partition.PartitionGate;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.feed.Subscription;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the changes of a subscription to one of its streams. */
public final class SubscriptionFollower {
    private static final long END_POLL_MICROS = 50_000;

    private final DeliveryLoop loop;
    private final EventStream stream;
    private final StreamSink sink;
    private boolean releaseRequested;
    private boolean hasPendingChange;

    public SubscriptionFollower(DeliveryLoop loop, EventStream stream, StreamSink sink) {
        this.loop = loop;
        this.stream = stream;
        this.sink = sink;
    }

    /** Returns the problem that ends all partitions once one of them has expired, or null. */
    public static @Nullable Problem findExpiry(Subscription subscription) {
        return subscription.expired() && subscription.partitioning().count() > 1
                ? new Problem(
                        ErrorCode.CURSOR_EXPIRED,
                        "Retention has removed unacknowledged events of a partition of subscription '%s'. Seek to continue."
                                .formatted(subscription.key().name()))
                : null;
    }

    /** {@code subscription} is the view of all partitions. */
    public void applyUpdate(Subscription subscription) {
        Subscription partition =
                subscription.listPartitions().get(stream.getPartition().index());
        stream.setAckedOffsets(AckedOffsets.of(partition));
        Problem expiry = findExpiry(subscription);
        if (expiry != null) {
            stream.closeWithProblem(expiry);
        }
        PartitionGate gate = stream.getGate();
        if (gate != null && !stream.isClosed()) {
            loop.getFanOut().getScanners().updateCursors(loop, gate, subscription);
        }
        if (!releaseRequested
                && stream.isStarted()
                && !partition.holder().successorId().isEmpty()) {
            releaseRequested = true;
            sink.sendReleaseRequest();
        }
        if (!hasPendingChange && subscription.pendingChange() != null) {
            hasPendingChange = true;
            requestAckAtEnd(subscription.getEndOffset());
        }
    }

    /** Polls, because a filtered stream passes offsets without any call. */
    private void requestAckAtEnd(long endOffset) {
        if (stream.isStarted() && stream.getScannedOffset() >= endOffset) {
            stream.getUnmatchedRanges().recordAnnouncement();
            sink.sendAckRequest(endOffset, List.of());
        } else if (!stream.isClosed()) {
            stream.getScheduler().schedule(END_POLL_MICROS, () -> requestAckAtEnd(endOffset));
        }
    }
}

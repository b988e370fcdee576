package io.callswitch.delivery.subscription;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.partition.PartitionGate;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.feed.Subscription;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import org.jspecify.annotations.Nullable;

/** Applies the changes of a subscription to one of its streams. */
public final class SubscriptionFollower {
    private final DeliveryLoop loop;
    private final EventStream stream;
    private final StreamSink sink;
    private boolean releaseRequested;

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
    }
}

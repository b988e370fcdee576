package io.callswitch.feed;

import io.callswitch.feed.proto.ConnectionState;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.PendingChange;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of a subscription, or of the partition that {@code key} names. Several partitions together have their lowest
 * cursor and their highest epoch.
 *
 * @param consumerEpoch 0 until the first connect or seek
 * @param ackedOffset the cursor: every offset up to it is acknowledged or filtered out
 * @param unmatchedEventCount the number of consecutive events through the cursor that are known not to match
 * @param ackedOffsetsAboveCursor the individually acknowledged offsets, ascending
 * @param lagEvents the feed's end offset minus the cursor
 * @param lagMicros the approximate age of the first event after the cursor, or 0 if there is none
 * @param expired whether retention has removed an event after the cursor of any partition
 * @param shared whether it has or had several partitions, so that its instances wait for each other
 * @param definitionOffset the events up to it were acknowledged under an earlier filter or partitioning
 * @param partitions empty unless this is the view of several partitions
 */
public record Subscription(
        SubscriptionKey key,
        Filter filter,
        long consumerEpoch,
        long ackedOffset,
        long unmatchedEventCount,
        LongList ackedOffsetsAboveCursor,
        long lagEvents,
        long lagMicros,
        boolean expired,
        Partitioning partitioning,
        boolean shared,
        long definitionOffset,
        @Nullable PendingChange pendingChange,
        Holder holder,
        List<Subscription> partitions) {

    /**
     * The latest consumer of a partition.
     *
     * @param connection null if it has disconnected
     * @param lastAckMicros the wall time of the partition's latest acknowledgment, or 0
     * @param successorId the instance to which it should release the partition, or an empty string
     */
    public record Holder(
            String instanceId,
            long attempt,
            @Nullable ConnectionState connection,
            long lastAckMicros,
            String successorId) {}

    /** Returns the last offset to which {@code filter} and {@code partitioning} apply. */
    public long getEndOffset() {
        return pendingChange == null ? Long.MAX_VALUE : pendingChange.getAfterOffset();
    }

    /** Returns the view of each partition. A subscription with one partition is its own. */
    public List<Subscription> listPartitions() {
        return partitions.isEmpty() ? List.of(this) : partitions;
    }
}

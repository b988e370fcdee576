package io.callswitch.feed;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import org.jspecify.annotations.Nullable;

/**
 * How a subscription divides its events.
 *
 * @param causal whether an event waits until its ancestors in other partitions are acknowledged
 */
public record Partitioning(int count, boolean causal) {
    public static final int MAX_COUNT = 64;
    public static final Partitioning NONE = new Partitioning(1, /* causal= */ true);

    /** Returns the partition that has the calls of {@code shard}. */
    public int selectPartition(int shard) {
        return shard % count;
    }

    /** Returns the public name of the order. */
    public String formatOrder() {
        return causal ? "causal" : "call";
    }

    public boolean hasBarriers() {
        return causal && count > 1;
    }

    /** Returns why {@code key} does not identify exactly one partition, or null if it does. */
    public @Nullable Problem validateKey(SubscriptionKey key) {
        if (key.partition() < count && (count == 1 || key.partition() != SubscriptionKey.NO_PARTITION)) {
            return null;
        }
        return new Problem(
                key.partition() == SubscriptionKey.NO_PARTITION
                        ? ErrorCode.INVALID_REQUEST
                        : ErrorCode.PARTITION_NOT_FOUND,
                "Subscription '%s' has \"partitions\": %d, so \"partition\" must be from 0 to %d."
                        .formatted(key.name(), count, count - 1));
    }
}

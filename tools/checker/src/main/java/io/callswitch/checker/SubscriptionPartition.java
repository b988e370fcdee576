package io.callswitch.checker;

/**
 * One of the {@code count} partitions of a subscription. All of them have one filter and one start offset.
 *
 * @param causal whether causal order must hold across the partitions
 */
public record SubscriptionPartition(String subscription, int index, int count, boolean causal) {
    public SubscriptionPartition {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "partition " + index + " of " + subscription + " is not below the count " + count);
        }
    }

    /** Returns the shard of an id of the form {@code c<shard>-<number>}. */
    static int parseShard(String callId) {
        int shard = 0;
        for (int position = 1; position < callId.length() && Character.isDigit(callId.charAt(position)); position++) {
            shard = 10 * shard + Character.digit(callId.charAt(position), 10);
        }
        return shard;
    }

    boolean containsShard(int shard) {
        return shard % count == index;
    }
}

package io.callswitch.delivery.partition;

import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;

/** The part of the feed's calls that one stream receives. */
public record Partition(Partitioning partitioning, int index) {
    public static final Partition ALL = new Partition(Partitioning.NONE, 0);

    public static Partition of(Subscription partition) {
        return partition.partitioning().count() == 1
                ? ALL
                : new Partition(partition.partitioning(), partition.key().partition());
    }

    public boolean hasAllShards() {
        return partitioning.count() == 1;
    }

    public boolean containsShard(int shard) {
        return partitioning.selectPartition(shard) == index;
    }

    public boolean containsEvent(FeedEvent event) {
        return hasAllShards() || containsShard(event.getShard());
    }
}

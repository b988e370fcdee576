package io.callswitch.delivery;

import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import java.util.ArrayList;
import java.util.List;

/** The part of the feed's calls that one stream receives. */
record Partition(Partitioning partitioning, int index) {
    static final Partition ALL = new Partition(Partitioning.NONE, 0);

    static Partition of(Subscription partition) {
        return partition.partitioning().count() == 1
                ? ALL
                : new Partition(partition.partitioning(), partition.key().partition());
    }

    boolean hasAllShards() {
        return partitioning.count() == 1;
    }

    boolean containsShard(int shard) {
        return partitioning.selectPartition(shard) == index;
    }

    List<FeedEvent> selectEvents(List<FeedEvent> events) {
        if (hasAllShards()) {
            return events;
        }
        List<FeedEvent> selected = new ArrayList<>();
        for (FeedEvent event : events) {
            if (containsShard(event.getShard())) {
                selected.add(event);
            }
        }
        return selected;
    }
}

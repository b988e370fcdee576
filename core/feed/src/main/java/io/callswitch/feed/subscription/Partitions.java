package io.callswitch.feed.subscription;

import io.callswitch.feed.Partitioning;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import java.util.List;
import java.util.function.Function;

/** Reads and replaces the partitions of a {@link SubscriptionState}. A subscription with one partition is that partition. */
final class Partitions {
    private Partitions() {}

    static Partitioning getPartitioning(SubscriptionState subscription) {
        return new Partitioning(Math.max(1, subscription.getPartitionsCount()), !subscription.getCallOrder());
    }

    static List<SubscriptionState> listPartitions(SubscriptionState subscription) {
        return subscription.getPartitionsCount() == 0 ? List.of(subscription) : subscription.getPartitionsList();
    }

    /** Throws a {@link ProblemException} unless {@code key} identifies one partition. */
    static void requirePartition(SubscriptionState subscription, SubscriptionKey key) {
        Problem problem = getPartitioning(subscription).validateKey(key);
        if (problem != null) {
            throw new ProblemException(problem.code(), problem.detail());
        }
    }

    static SubscriptionState getPartition(SubscriptionState subscription, SubscriptionKey key) {
        return subscription.getPartitionsCount() == 0 ? subscription : subscription.getPartitions(key.partition());
    }

    /** Applies {@code change} to the partition that {@code key} names, or to all if it names none. */
    static SubscriptionState changePartitions(
            SubscriptionState subscription,
            SubscriptionKey key,
            Function<SubscriptionState, SubscriptionState.Builder> change) {
        if (subscription.getPartitionsCount() == 0) {
            return change.apply(subscription).build();
        }
        var changed = subscription.toBuilder().setAckedOffset(Long.MAX_VALUE);
        for (int index = 0; index < subscription.getPartitionsCount(); index++) {
            if (key.partition() == index || key.partition() == SubscriptionKey.NO_PARTITION) {
                changed.setPartitions(index, change.apply(subscription.getPartitions(index)));
            }
            SubscriptionState partition = changed.getPartitions(index);
            changed.setAckedOffset(Math.min(changed.getAckedOffset(), partition.getAckedOffset()));
            changed.setConsumerEpoch(Math.max(changed.getConsumerEpoch(), partition.getConsumerEpoch()));
        }
        return changed.build();
    }
}

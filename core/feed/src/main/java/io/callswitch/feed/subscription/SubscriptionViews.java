package io.callswitch.feed.subscription;

import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.SubscriptionState;
import it.unimi.dsi.fastutil.longs.AbstractLongList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.LongUnaryOperator;

/**
 * Describes the subscriptions of a feed that retains the offsets in ({@code floorOffset}, {@code endOffset}].
 *
 * @param ageMicros returns the age of the event at an offset
 */
public record SubscriptionViews(long floorOffset, long endOffset, LongUnaryOperator ageMicros) {
    public Subscription describeSubscription(SubscriptionState state) {
        return describeKey(new SubscriptionKey(state.getApplication(), state.getName()), state);
    }

    /** Describes the partition of {@code state} that {@code key} names, or all if it names none. */
    public Subscription describeKey(SubscriptionKey key, SubscriptionState state) {
        boolean whole = key.partition() == SubscriptionKey.NO_PARTITION || state.getPartitionsCount() == 0;
        SubscriptionState described = whole ? state : state.getPartitions(key.partition());
        List<Subscription> partitions = new ArrayList<>(described.getPartitionsCount());
        for (int index = 0; index < described.getPartitionsCount(); index++) {
            partitions.add(describeKey(key.withPartition(index), state));
        }
        long cursor = described.getAckedOffset();
        return new Subscription(
                key,
                state.getFilter(),
                described.getConsumerEpoch(),
                cursor,
                described.getUnmatchedEventCount(),
                new OffsetsAboveCursor(described),
                endOffset - cursor,
                cursor == endOffset ? 0 : ageMicros.applyAsLong(cursor + 1),
                state.getAckedOffset() < floorOffset,
                Partitions.getPartitioning(state),
                state.getPartitionsCount() > 0 || state.getHadPartitions(),
                described.getDefinitionOffset(),
                state.hasPendingChange() ? state.getPendingChange() : null,
                new Subscription.Holder(
                        described.getInstanceId(),
                        described.getAttempt(),
                        described.hasConnection() ? described.getConnection() : null,
                        described.getLastAckMicros(),
                        described.getSuccessorId()),
                partitions);
    }

    /** A view, so that describing a subscription takes constant time. */
    private static final class OffsetsAboveCursor extends AbstractLongList implements RandomAccess {
        private final SubscriptionState state;

        OffsetsAboveCursor(SubscriptionState state) {
            this.state = state;
        }

        @Override
        public long getLong(int index) {
            return state.getAckedOffsetsAboveCursor(index);
        }

        @Override
        public int size() {
            return state.getAckedOffsetsAboveCursorCount();
        }
    }
}

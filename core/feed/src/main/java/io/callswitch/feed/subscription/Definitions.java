package io.callswitch.feed.subscription;

import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.PendingChange;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares and changes a subscription's filter and partitions.
 *
 * <p>A change divides the feed at {@code after_offset}, its end when the change was applied. The old definition selects the events up to there, and the
 * new one those after it. No stream had passed that offset, and none does under the old definition. The new one replaces it only once every cursor has
 * reached the offset. So no event is lost or sent under both, and none overtakes an ancestor that was in another partition. A stream therefore has one
 * definition for its whole life.
 */
final class Definitions {
    private Definitions() {}

    /** Accepts the pending definition too, so that old and new instances of an application can both start during a change. */
    static SubscriptionState requireSame(SubscriptionState current, Operation.Put put) {
        var requested = PendingChange.newBuilder()
                .setFilter(put.getFilter())
                .setPartitionCount(Math.max(1, put.getPartitionCount()))
                .setCallOrder(put.getCallOrder())
                .build();
        PendingChange latest = getLatest(current);
        if (isSame(getActive(current), requested) || isSame(latest, requested)) {
            return current;
        }
        throw new ProblemException(
                ErrorCode.SUBSCRIPTION_CONFLICT,
                "Subscription '%s' exists with %s. Change it with PATCH."
                        .formatted(
                                current.getName(),
                                hasSameValues(latest.getFilter(), put.getFilter())
                                        ? "\"partitions\": %d and \"order\": \"%s\""
                                                .formatted(
                                                        latest.getPartitionCount(),
                                                        latest.getCallOrder() ? "call" : "causal")
                                        : "another filter"));
    }

    /** A second change keeps the offset of a pending one, which no stream has passed. A change back to the active definition cancels it. */
    static SubscriptionState beginChange(SubscriptionState current, Operation.Change change, long endOffset) {
        var pending = getLatest(current).toBuilder()
                .setAfterOffset(
                        current.hasPendingChange() ? current.getPendingChange().getAfterOffset() : endOffset);
        if (change.hasFilter()) {
            pending.setFilter(change.getFilter());
        }
        if (change.hasPartitionCount()) {
            pending.setPartitionCount(change.getPartitionCount());
        }
        if (change.hasCallOrder()) {
            pending.setCallOrder(change.getCallOrder());
        }
        return isSame(getActive(current), pending.build())
                ? current.toBuilder()
                        .clearPendingChange()
                        .setCallOrder(pending.getCallOrder())
                        .build()
                : current.toBuilder().setPendingChange(pending).build();
    }

    static boolean isChangeDue(SubscriptionState current) {
        return current.hasPendingChange()
                && current.getAckedOffset() >= current.getPendingChange().getAfterOffset();
    }

    /** A partition that remains keeps its consumer and its epoch, so that the consumer can resume. */
    static SubscriptionState finishChange(SubscriptionState current) {
        PendingChange change = current.getPendingChange();
        List<SubscriptionState> previous = Partitions.listPartitions(current);
        var outer = SubscriptionState.newBuilder();
        for (int index = 0; index < change.getPartitionCount(); index++) {
            var partition = index < previous.size()
                    ? previous.get(index).toBuilder()
                            .clearApplication()
                            .clearFilter()
                            .clearCallOrder()
                            .clearPendingChange()
                    : SubscriptionState.newBuilder().setName(current.getName());
            if (change.getPartitionCount() != previous.size()) {
                partition
                        .setAckedOffset(current.getAckedOffset())
                        .clearAckedOffsetsAboveCursor()
                        .clearSuccessorId();
            }
            outer.addPartitions(partition.clearUnmatchedEventCount().setDefinitionOffset(change.getAfterOffset()));
            outer.setConsumerEpoch(Math.max(outer.getConsumerEpoch(), partition.getConsumerEpoch()));
        }
        // With instance_id, the consumer of a single partition learns that there are now several, and not that it is
        // superseded.
        var changed = change.getPartitionCount() == 1
                ? outer.getPartitions(0).toBuilder().setHadPartitions(previous.size() > 1 || current.getHadPartitions())
                : outer.setName(current.getName())
                        .setAckedOffset(current.getAckedOffset())
                        .setInstanceId(current.getInstanceId());
        return changed.setApplication(current.getApplication())
                .setFilter(change.getFilter())
                .setCallOrder(change.getCallOrder())
                .build();
    }

    /** Moves the offset of a pending change by {@code distance}, as a recovery moves the cursors. */
    static SubscriptionState moveChange(SubscriptionState current, long distance) {
        PendingChange change = current.getPendingChange();
        return current.hasPendingChange()
                ? current.toBuilder()
                        .setPendingChange(change.toBuilder().setAfterOffset(change.getAfterOffset() + distance))
                        .build()
                : current;
    }

    private static PendingChange getActive(SubscriptionState current) {
        return PendingChange.newBuilder()
                .setFilter(current.getFilter())
                .setPartitionCount(Partitions.getPartitioning(current).count())
                .setCallOrder(current.getCallOrder())
                .build();
    }

    private static PendingChange getLatest(SubscriptionState current) {
        return current.hasPendingChange() ? current.getPendingChange() : getActive(current);
    }

    private static boolean isSame(PendingChange first, PendingChange second) {
        return hasSameValues(first.getFilter(), second.getFilter())
                && first.getPartitionCount() == second.getPartitionCount()
                && (first.getPartitionCount() == 1 || first.getCallOrder() == second.getCallOrder());
    }

    private static boolean hasSameValues(Filter first, Filter second) {
        return toValueSets(first).equals(toValueSets(second));
    }

    private static List<Set<String>> toValueSets(Filter filter) {
        return Stream.of(
                        filter.getTypesList(),
                        filter.getAgentIdsList(),
                        filter.getQueuesList(),
                        filter.getCallIdsList(),
                        filter.getInteractionIdsList())
                .map(Set::<String>copyOf)
                .toList();
    }
}

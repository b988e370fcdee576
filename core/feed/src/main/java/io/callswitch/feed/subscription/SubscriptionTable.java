package io.callswitch.feed.subscription;

import io.callswitch.feed.FeedListener;
import io.callswitch.feed.FeedListener.Cause;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.PendingChange;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.feed.subscription.SubscriptionRows.Row;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.SharedBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated subscriptions. */
public final class SubscriptionTable {
    private static final int PARTITION_BYTES = 1024;

    /** The objects that hold one value of a filter. */
    private static final int VALUE_OVERHEAD_BYTES = 48;

    private final SubscriptionRows subscriptions = new SubscriptionRows();
    /** Counts each subscription as one byte. */
    private final SharedBudget<String> countBudget = new SharedBudget<>(Tenants::getTenant);

    private final NavigableMap<String, SubscriptionKey> keysByPosition = new TreeMap<>();
    private final SharedBudget<String> budget = new SharedBudget<>(Tenants::getTenant);
    private final ConnectionIndex connections = new ConnectionIndex();
    private final FeedListener listener;

    /** One counter for all subscriptions, so that a name that is deleted and created again never reuses an epoch. */
    private long lastConsumerEpoch;

    public SubscriptionTable(FeedSnapshot snapshot, FeedListener listener) {
        this.listener = listener;
        lastConsumerEpoch = snapshot.getLastConsumerEpoch();
        snapshot.getSubscriptionsList().forEach(this::addSubscription);
    }

    /** Copies only references. Any thread may run the result. */
    public Consumer<FeedSnapshot.Builder> captureState() {
        long epoch = lastConsumerEpoch;
        List<Row> rows = new ArrayList<>(listRows());
        return snapshot -> snapshot.setLastConsumerEpoch(epoch)
                .addAllSubscriptions(rows.stream().map(Row::toState).toList());
    }

    public List<Row> listRows() {
        return subscriptions.listRows();
    }

    /** Iterates in the order of positions, over one application or over all if {@code application} is null. */
    public Iterator<SubscriptionKey> iterateKeys(@Nullable String application, String afterPosition) {
        String prefix = application == null ? "" : new SubscriptionKey(application, "").formatPosition();
        return Stream.iterate(
                        keysByPosition.higherEntry(afterPosition.compareTo(prefix) > 0 ? afterPosition : prefix),
                        entry -> entry != null && entry.getKey().startsWith(prefix),
                        entry -> keysByPosition.higherEntry(entry.getKey()))
                .map(Map.Entry::getValue)
                .filter(key -> application == null || key.application().equals(application))
                .iterator();
    }

    /** Estimates the memory of the parts of a subscription that have no small bound. Replicas must agree on the result. */
    public static long countBytes(SubscriptionState subscription) {
        long partitionBytes = 0;
        for (SubscriptionState partition : subscription.getPartitionsList()) {
            partitionBytes += PARTITION_BYTES + (long) Long.BYTES * partition.getAckedOffsetsAboveCursorCount();
        }
        PendingChange change = subscription.getPendingChange();
        return countBytes(subscription.getFilter())
                + countBytes(change.getFilter())
                + (long) PARTITION_BYTES * change.getPartitionCount()
                + partitionBytes
                + (long) Long.BYTES * subscription.getAckedOffsetsAboveCursorCount();
    }

    private static long countBytes(Filter filter) {
        long valueCount = (long) filter.getAgentIdsCount()
                + filter.getQueuesCount()
                + filter.getCallIdsCount()
                + filter.getInteractionIdsCount();
        return filter.getSerializedSize() + valueCount * VALUE_OVERHEAD_BYTES;
    }

    /** Returns null if the subscription, or the partition that {@code key} names, does not exist. */
    public @Nullable SubscriptionState findSubscription(SubscriptionKey key) {
        SubscriptionState subscription = subscriptions.findState(key.withoutPartition());
        return subscription != null && key.partition() < Math.max(1, subscription.getPartitionsCount())
                ? subscription
                : null;
    }

    public ConnectionIndex getConnections() {
        return connections;
    }

    public boolean hasBarriers(SubscriptionKey key) {
        SubscriptionState subscription = findSubscription(key);
        return subscription != null && Partitions.getPartitioning(subscription).hasBarriers();
    }

    /** Returns whether a claim of the partition {@code key} by {@code instanceId} would succeed. */
    public boolean canClaim(SubscriptionKey key, String instanceId) {
        SubscriptionState subscription = findSubscription(key);
        return subscription != null
                && key.partition() != SubscriptionKey.NO_PARTITION
                && Assignments.canClaim(subscription, Partitions.getPartition(subscription, key), instanceId);
    }

    /** Moves every cursor by {@code distance}, and skips the consumer epochs through {@code lastSkippedEpoch}. */
    public void moveCursors(long distance, long lastSkippedEpoch) {
        lastConsumerEpoch = Math.max(lastConsumerEpoch, lastSkippedEpoch);
        for (Row row : List.copyOf(listRows())) {
            subscriptions.putState(
                    row.key(),
                    Partitions.changePartitions(
                            Definitions.moveChange(row.toState(), distance),
                            row.key(),
                            partition -> Cursors.move(partition, distance)));
        }
    }

    /** Returns whether {@code operation} would now have the same effect as a {@link CompactAcknowledgment}. */
    public boolean hasCompactForm(Operation operation) {
        if (!operation.hasAcknowledge()
                || operation.getAcknowledge().getOffsetsCount() > 0
                || operation.getPartition() != 0) {
            return false;
        }
        Row row = subscriptions.findPlainRow(operation.getAcknowledge().getConsumerEpoch());
        return row != null && row.key().equals(Operations.getKey(operation).withoutPartition());
    }

    /** Returns the changed subscription. Returns null, with no effect, if the acknowledgment needs the checks of its whole operation. */
    public @Nullable Row applyAcknowledgment(CompactAcknowledgment acknowledgment, long endOffset) {
        Row current = subscriptions.findPlainRow(acknowledgment.consumerEpoch());
        if (current == null || acknowledgment.throughOffset() < 0 || acknowledgment.throughOffset() > endOffset) {
            return null;
        }
        Row changed = Cursors.acknowledge(current, acknowledgment);
        subscriptions.replacePlainRow(acknowledgment.consumerEpoch(), changed);
        listener.onCursorMoved(changed.key(), acknowledgment.consumerEpoch(), changed.cursor());
        return changed;
    }

    /** Applies a committed operation to a feed that retains the offsets in ({@code floorOffset}, {@code endOffset}]. */
    public Result<SubscriptionState> applyOperation(Operation operation, long floorOffset, long endOffset) {
        SubscriptionKey partitionKey = Operations.getKey(operation);
        SubscriptionKey key = partitionKey.withoutPartition();
        SubscriptionState current = subscriptions.findState(key);
        try {
            if (current == null) {
                return operation.hasPut()
                        ? Result.of(create(
                                key,
                                operation.getPut(),
                                operation.getPut().getStartEarliest() ? floorOffset : endOffset))
                        : Result.ofError(
                                ErrorCode.SUBSCRIPTION_NOT_FOUND,
                                "Application '" + key.application() + "' has no subscription '" + key.name() + "'");
            }
            if (operation.hasPartition() || operation.hasConnect() || operation.hasAcknowledge()) {
                Partitions.requirePartition(current, partitionKey);
            }
            SubscriptionState changed = switch (operation.getActionCase()) {
                case ACTION_NOT_SET -> current;
                case PUT -> Definitions.requireSame(current, operation.getPut());
                case DELETE -> delete(key, current);
                case SEEK_OFFSET ->
                    raiseEpoch(
                            partitionKey,
                            current,
                            Cause.SEEK,
                            partition -> Assignments.replaceInstance(
                                    Cursors.seek(partition, operation, floorOffset, endOffset), ""));
                case CONNECT ->
                    raiseEpoch(
                            partitionKey,
                            current,
                            Cause.CONNECT,
                            partition -> Assignments.connect(partition, operation.getConnect()));
                case ACKNOWLEDGE -> acknowledge(partitionKey, current, operation.getAcknowledge(), endOffset);
                case REPORT ->
                    changeConnections(
                            partitionKey,
                            current,
                            partition -> Assignments.applyReport(partition, operation.getReport()));
                case CLAIMING_INSTANCE_ID -> claim(partitionKey, current, operation.getClaimingInstanceId());
                case CHANGE -> beginChange(key, current, operation.getChange(), endOffset);
            };
            if (!operation.hasDelete() && Definitions.isChangeDue(changed)) {
                SubscriptionState finished = replaceDefinition(key, changed, Definitions.finishChange(changed));
                // The result of one partition's operation describes that partition, which may no longer exist.
                return Result.of(operation.hasPartition() || operation.hasAcknowledge() ? changed : finished);
            }
            return Result.of(changed);
        } catch (ProblemException exception) {
            return new Result.Failure<>(exception.getProblem());
        }
    }

    private SubscriptionState create(SubscriptionKey key, Operation.Put put, long cursor) {
        if (countBudget.getUsedBytes(key.application()) >= put.getApplicationQuota()) {
            throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "Application '" + key.application() + "' has reached its limit of " + put.getApplicationQuota()
                            + " subscriptions");
        }
        if (listRows().size() >= put.getClusterQuota()) {
            throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "The cluster has reached its limit of " + put.getClusterQuota() + " subscriptions");
        }
        if (!countBudget.hasTenantCapacity(key.application(), put.getClusterQuota())) {
            throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "The tenant of application '" + key.application() + "' has its share of the cluster's "
                            + put.getClusterQuota() + " subscriptions");
        }
        requireCapacity(key.application(), put.getMaxTableBytes());
        var partition = SubscriptionState.newBuilder()
                .setName(key.name())
                .setAckedOffset(cursor)
                .build();
        var created = partition.toBuilder()
                .setApplication(key.application())
                .setFilter(put.getFilter())
                .setCallOrder(put.getCallOrder())
                .addAllPartitions(
                        Collections.nCopies(put.getPartitionCount() > 1 ? put.getPartitionCount() : 0, partition))
                .build();
        addSubscription(created);
        return created;
    }

    private void addSubscription(SubscriptionState subscription) {
        var key = new SubscriptionKey(subscription.getApplication(), subscription.getName());
        subscriptions.putState(key, subscription);
        keysByPosition.put(key.formatPosition(), key);
        connections.addSubscription(key, subscription);
        budget.addBytes(key.application(), countBytes(subscription));
        countBudget.addBytes(key.application(), 1);
    }

    private SubscriptionState delete(SubscriptionKey key, SubscriptionState current) {
        subscriptions.removeState(key);
        keysByPosition.remove(key.formatPosition());
        connections.removeSubscription(current);
        budget.addBytes(key.application(), -countBytes(current));
        countBudget.addBytes(key.application(), -1);
        listener.onSuperseded(key, ++lastConsumerEpoch, Cause.DELETE);
        return current;
    }

    private SubscriptionState beginChange(
            SubscriptionKey key, SubscriptionState current, Operation.Change change, long endOffset) {
        SubscriptionState changed = Definitions.beginChange(current, change, endOffset);
        if (current.hasPendingChange() && !changed.hasPendingChange()) {
            return replaceDefinition(key, current, changed);
        }
        if (countBytes(changed) > countBytes(current)) {
            requireCapacity(key.application(), change.getMaxTableBytes());
        }
        store(key, current, changed);
        listener.onPartitionChanged(key);
        return changed;
    }

    private SubscriptionState replaceDefinition(
            SubscriptionKey key, SubscriptionState current, SubscriptionState changed) {
        store(key, current, changed);
        connections.removeSubscription(current);
        connections.addSubscription(key, changed);
        listener.onDefinitionChanged(key);
        return changed;
    }

    private SubscriptionState raiseEpoch(
            SubscriptionKey key,
            SubscriptionState current,
            Cause cause,
            Function<SubscriptionState, SubscriptionState.Builder> change) {
        SubscriptionState subscription = changeConnections(
                key, current, change.andThen(changed -> changed.setConsumerEpoch(lastConsumerEpoch + 1)));
        listener.onSuperseded(key, ++lastConsumerEpoch, cause);
        if (cause == Cause.SEEK) {
            listener.onPartitionChanged(key);
        }
        return subscription;
    }

    private SubscriptionState changeConnections(
            SubscriptionKey key,
            SubscriptionState current,
            Function<SubscriptionState, SubscriptionState.Builder> change) {
        SubscriptionState subscription = replace(key, current, change);
        connections.removeSubscription(current);
        connections.addSubscription(key, subscription);
        return subscription;
    }

    private SubscriptionState claim(SubscriptionKey key, SubscriptionState current, String instanceId) {
        if (!canClaim(key, instanceId)) {
            return current;
        }
        SubscriptionState subscription =
                replace(key, current, partition -> partition.toBuilder().setSuccessorId(instanceId));
        listener.onPartitionChanged(key);
        return subscription;
    }

    private void requireCapacity(String application, long maxTableBytes) {
        if (maxTableBytes > 0 && !budget.hasCapacity(application, maxTableBytes)) {
            throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "The filters and the acknowledged events above the cursors of application '" + application
                            + "' use " + budget.getUsedBytes(application)
                            + " bytes, which is its part of the cluster's " + maxTableBytes);
        }
    }

    private SubscriptionState acknowledge(
            SubscriptionKey key, SubscriptionState current, Operation.Acknowledge acknowledgment, long endOffset) {
        SubscriptionState partition = Partitions.getPartition(current, key);
        SubscriptionState.Builder changed = Cursors.acknowledge(partition, acknowledgment, endOffset);
        if (changed.getAckedOffsetsAboveCursorCount() > partition.getAckedOffsetsAboveCursorCount()) {
            requireCapacity(key.application(), acknowledgment.getMaxTableBytes());
        }
        SubscriptionState subscription = replace(key, current, _ -> changed);
        listener.onPartitionChanged(key);
        return subscription;
    }

    private SubscriptionState replace(
            SubscriptionKey key,
            SubscriptionState current,
            Function<SubscriptionState, SubscriptionState.Builder> change) {
        SubscriptionState subscription = Partitions.changePartitions(current, key, change);
        store(key, current, subscription);
        return subscription;
    }

    private void store(SubscriptionKey key, SubscriptionState current, SubscriptionState changed) {
        subscriptions.putState(key.withoutPartition(), changed);
        budget.addBytes(key.application(), countBytes(changed) - countBytes(current));
    }

    /** Returns the epoch of a subscription or partition, or 0 if it does not exist. */
    public long getConsumerEpoch(SubscriptionKey key) {
        SubscriptionState subscription = findSubscription(key);
        return subscription == null
                ? 0
                : Partitions.listPartitions(subscription)
                        .get(Math.max(0, key.partition()))
                        .getConsumerEpoch();
    }
}

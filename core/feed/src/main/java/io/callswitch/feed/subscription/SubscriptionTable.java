package io.callswitch.feed.subscription;

import io.callswitch.feed.FeedListener;
import io.callswitch.feed.FeedListener.Cause;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.SharedBudget;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated subscriptions. */
public final class SubscriptionTable {
    private static final int MAX_SUPERSEDED_INSTANCE_COUNT = 4;

    /** The objects that hold one value of a filter. */
    private static final int VALUE_OVERHEAD_BYTES = 48;

    private final Map<SubscriptionKey, SubscriptionState> subscriptions = new LinkedHashMap<>();
    private final Map<String, Integer> countsByApplication = new HashMap<>();
    private final NavigableMap<String, SubscriptionKey> keysByPosition = new TreeMap<>();
    private final SharedBudget budget = new SharedBudget();
    private final FeedListener listener;

    /** One counter for all subscriptions, so that a name that is deleted and created again never reuses an epoch. */
    private long lastConsumerEpoch;

    public SubscriptionTable(FeedSnapshot snapshot, FeedListener listener) {
        this.listener = listener;
        lastConsumerEpoch = snapshot.getLastConsumerEpoch();
        snapshot.getSubscriptionsList().forEach(this::addSubscription);
    }

    public void writeState(FeedSnapshot.Builder snapshot) {
        snapshot.setLastConsumerEpoch(lastConsumerEpoch).addAllSubscriptions(subscriptions.values());
    }

    public Collection<SubscriptionState> getSubscriptions() {
        return Collections.unmodifiableCollection(subscriptions.values());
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
        Filter filter = subscription.getFilter();
        long valueCount = (long) filter.getAgentIdsCount()
                + filter.getQueuesCount()
                + filter.getCallIdsCount()
                + filter.getInteractionIdsCount();
        return filter.getSerializedSize()
                + valueCount * VALUE_OVERHEAD_BYTES
                + (long) Long.BYTES * subscription.getAckedOffsetsAboveCursorCount();
    }

    public @Nullable SubscriptionState findSubscription(SubscriptionKey key) {
        return subscriptions.get(key);
    }

    /** Moves every cursor by {@code distance}, and skips the consumer epochs through {@code lastSkippedEpoch}. */
    public void moveCursors(long distance, long lastSkippedEpoch) {
        lastConsumerEpoch = Math.max(lastConsumerEpoch, lastSkippedEpoch);
        subscriptions.replaceAll((_, subscription) -> subscription.toBuilder()
                .setAckedOffset(subscription.getAckedOffset() + distance)
                .clearAckedOffsetsAboveCursor()
                .addAllAckedOffsetsAboveCursor(subscription.getAckedOffsetsAboveCursorList().stream()
                        .map(offset -> offset + distance)
                        .toList())
                .build());
    }

    /** Applies a committed operation to a feed that retains the offsets in ({@code floorOffset}, {@code endOffset}]. */
    public Result<SubscriptionState> applyOperation(Operation operation, long floorOffset, long endOffset) {
        var key = new SubscriptionKey(operation.getApplication(), operation.getName());
        SubscriptionState current = subscriptions.get(key);
        try {
            if (current == null) {
                return operation.hasPut()
                        ? Result.of(create(
                                key,
                                operation.getPut(),
                                operation.getPut().getStartEarliest() ? floorOffset : endOffset))
                        : Result.ofError(
                                ErrorCode.SUBSCRIPTION_NOT_FOUND, "Subscription '" + key.name() + "' does not exist");
            }
            return Result.of(
                    switch (operation.getActionCase()) {
                        case ACTION_NOT_SET -> current;
                        case PUT ->
                            requireSameFilter(current, operation.getPut().getFilter());
                        case DELETE -> delete(key, current);
                        case SEEK_OFFSET ->
                            raiseEpoch(
                                    key,
                                    replaceInstance(
                                            Cursors.seek(current, operation.getSeekOffset(), floorOffset, endOffset),
                                            ""),
                                    Cause.SEEK);
                        case CONNECT -> raiseEpoch(key, connect(current, operation.getConnect()), Cause.CONNECT);
                        case ACKNOWLEDGE -> acknowledge(key, current, operation.getAcknowledge(), endOffset);
                    });
        } catch (ProblemException exception) {
            return new Result.Failure<>(exception.getProblem());
        }
    }

    private SubscriptionState create(SubscriptionKey key, Operation.Put put, long cursor) {
        if (countsByApplication.getOrDefault(key.application(), 0) >= put.getApplicationQuota()) {
            throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "Application '" + key.application() + "' has reached its limit of " + put.getApplicationQuota()
                            + " subscriptions");
        }
        if (subscriptions.size() >= put.getClusterQuota()) {
            throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "The cluster has reached its limit of " + put.getClusterQuota() + " subscriptions");
        }
        requireCapacity(key.application(), put.getMaxTableBytes());
        var created = SubscriptionState.newBuilder()
                .setApplication(key.application())
                .setName(key.name())
                .setFilter(put.getFilter())
                .setAckedOffset(cursor)
                .build();
        addSubscription(created);
        return created;
    }

    private void addSubscription(SubscriptionState subscription) {
        var key = new SubscriptionKey(subscription.getApplication(), subscription.getName());
        subscriptions.put(key, subscription);
        keysByPosition.put(key.formatPosition(), key);
        budget.addBytes(key.application(), countBytes(subscription));
        countsByApplication.merge(subscription.getApplication(), 1, Integer::sum);
    }

    private SubscriptionState delete(SubscriptionKey key, SubscriptionState current) {
        subscriptions.remove(key);
        keysByPosition.remove(key.formatPosition());
        budget.addBytes(key.application(), -countBytes(current));
        countsByApplication.computeIfPresent(key.application(), (_, count) -> count == 1 ? null : count - 1);
        listener.onSuperseded(key, ++lastConsumerEpoch, Cause.DELETE);
        return current;
    }

    private SubscriptionState raiseEpoch(SubscriptionKey key, SubscriptionState.Builder changed, Cause cause) {
        SubscriptionState subscription = replace(key, changed.setConsumerEpoch(++lastConsumerEpoch));
        listener.onSuperseded(key, lastConsumerEpoch, cause);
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
        SubscriptionState.Builder changed = Cursors.acknowledge(current, acknowledgment, endOffset);
        if (changed.getAckedOffsetsAboveCursorCount() > current.getAckedOffsetsAboveCursorCount()) {
            requireCapacity(key.application(), acknowledgment.getMaxTableBytes());
        }
        SubscriptionState subscription = replace(key, changed);
        listener.onAcknowledged(key);
        return subscription;
    }

    private SubscriptionState replace(SubscriptionKey key, SubscriptionState.Builder changed) {
        SubscriptionState subscription = changed.build();
        SubscriptionState previous = Objects.requireNonNull(subscriptions.put(key, subscription));
        budget.addBytes(key.application(), countBytes(subscription) - countBytes(previous));
        return subscription;
    }

    /** Attempt numbers order the connections of one instance exactly. Otherwise the gateway's epoch must be current. */
    private static SubscriptionState.Builder connect(SubscriptionState current, Operation.Connect connect) {
        if (current.getSupersededInstanceIdsList().contains(connect.getInstanceId())) {
            throw new ProblemException(
                    ErrorCode.CONSUMER_SUPERSEDED,
                    "Another consumer or a seek took subscription '" + current.getName() + "' from instance_id '"
                            + connect.getInstanceId() + "'");
        }
        boolean sameInstance =
                !connect.getInstanceId().isEmpty() && connect.getInstanceId().equals(current.getInstanceId());
        boolean stale = (sameInstance && connect.getAttempt() != current.getAttempt())
                ? connect.getAttempt() < current.getAttempt()
                : connect.getExpectedEpoch() < current.getConsumerEpoch();
        if (stale) {
            throw new ProblemException(
                    ErrorCode.UNAVAILABLE,
                    "Subscription '" + current.getName() + "' moved to consumer_epoch " + current.getConsumerEpoch()
                            + " while this connection was opening");
        }
        return replaceInstance(current.toBuilder(), connect.getInstanceId()).setAttempt(connect.getAttempt());
    }

    /** Remembers the previous instance: if it is disconnected now, it gets no {@code superseded} message. */
    private static SubscriptionState.Builder replaceInstance(SubscriptionState.Builder state, String instanceId) {
        String previousId = state.getInstanceId();
        if (!previousId.isEmpty() && !previousId.equals(instanceId)) {
            List<String> supersededIds = Stream.concat(
                            Stream.of(previousId), state.getSupersededInstanceIdsList().stream())
                    .limit(MAX_SUPERSEDED_INSTANCE_COUNT)
                    .toList();
            state.clearSupersededInstanceIds().addAllSupersededInstanceIds(supersededIds);
        }
        return state.setInstanceId(instanceId);
    }

    private static SubscriptionState requireSameFilter(SubscriptionState current, Filter filter) {
        if (!toValueSets(current.getFilter()).equals(toValueSets(filter))) {
            throw new ProblemException(
                    ErrorCode.SUBSCRIPTION_CONFLICT,
                    "Subscription '" + current.getName() + "' exists with another filter");
        }
        return current;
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

    /** Returns the epoch of a subscription, or 0 if it does not exist. */
    public long getConsumerEpoch(SubscriptionKey key) {
        return subscriptions
                .getOrDefault(key, SubscriptionState.getDefaultInstance())
                .getConsumerEpoch();
    }
}

package io.callswitch.delivery.partition;

import io.callswitch.delivery.page.PageCalls;
import io.callswitch.delivery.subscription.AckedOffsets;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The events of one causal subscription that wait for acknowledgments of other partitions. It must be given every matching
 * event, join and split after the subscription's lowest cursor, in offset order.
 *
 * <p>A call's dependency is its latest matching event. Until it has one, it has the dependencies of its sources, so order passes through
 * joins that the filter omits. A matching event is a barrier while a dependency in another partition is unacknowledged.
 * It then replaces those dependencies, because it cannot be acknowledged before them. The call keeps those in its own partition, because
 * an acknowledgment by call can cover its events and not theirs. Every dependency has a lower offset than its barrier,
 * so waits form no cycle. See journal/decisions/partitioned-subscriptions.md.
 */
final class Barriers {
    /** The least number of entries that is worth a pass to remove the acknowledged ones. */
    private static final int MIN_PURGE_COUNT = 4096;

    /** At the limit on entries, every acknowledgment would otherwise cause a pass. */
    private static final long MIN_PURGE_INTERVAL_MICROS = 200_000;

    /** Above this count, a call's dependencies become one for each partition, which bounds the cost of a join. */
    private static final int MAX_EXACT_DEPENDENCY_COUNT = 16;

    private final Partitioning partitioning;
    private final int maxEntryCount;
    private final List<PartitionState> partitions;
    private final Long2LongMap lastOffsetsByCall = new Long2LongOpenHashMap();
    private final Long2ObjectMap<List<Dependency>> inheritedByCall = new Long2ObjectOpenHashMap<>();

    /** The dependencies in {@link #inheritedByCall} and in barriers. */
    private int dependencyCount;

    private int purgeCount;
    private long nextPurgeMicros = Long.MIN_VALUE;

    /** The event at {@code offset} or, if {@code cumulative}, every event of the partition up to it. */
    private record Dependency(int partition, long offset, boolean cumulative) {
        Dependency(int partition, long offset) {
            this(partition, offset, /* cumulative= */ false);
        }
    }

    private record Barrier(long offset, Dependency dependency) {}

    private static final class PartitionState {
        final Queue<Barrier> barriers = new ArrayDeque<>();
        AckedOffsets acked = AckedOffsets.NONE;
        long awaitedOffset;
    }

    Barriers(Partitioning partitioning, int maxEntryCount) {
        this.partitioning = partitioning;
        this.maxEntryCount = maxEntryCount;
        partitions =
                Stream.generate(PartitionState::new).limit(partitioning.count()).toList();
    }

    /** Returns whether no more events should be added until some are acknowledged. */
    boolean isFull() {
        return countEntries() >= maxEntryCount;
    }

    /** Returns the offset before the first barrier of {@code partition}. */
    long getLimitOffset(int partition) {
        Barrier first = partitions.get(partition).barriers.peek();
        return first == null ? Long.MAX_VALUE : first.offset() - 1;
    }

    /** Returns the partition for which the first barrier of {@code partition} waits, or {@link SubscriptionKey#NO_PARTITION}. */
    int getAwaitedPartition(int partition) {
        Barrier first = partitions.get(partition).barriers.peek();
        return first == null ? SubscriptionKey.NO_PARTITION : first.dependency().partition();
    }

    /** Returns the highest offset of {@code partition} for which a barrier has waited. */
    long getAwaitedOffset(int partition) {
        return partitions.get(partition).awaitedOffset;
    }

    void updateCursors(Subscription subscription, long nowMicros) {
        for (int index = 0; index < partitions.size(); index++) {
            partitions.get(index).acked =
                    AckedOffsets.of(subscription.partitions().get(index));
        }
        for (PartitionState partition : partitions) {
            while (!partition.barriers.isEmpty()
                    && isAcknowledged(partition.barriers.element().dependency())) {
                partition.barriers.remove();
                dependencyCount--;
            }
        }
        if (countEntries() >= purgeCount && nowMicros >= nextPurgeMicros) {
            nextPurgeMicros = nowMicros + MIN_PURGE_INTERVAL_MICROS;
            purgeCalls();
        }
    }

    /** Adds a join or split. A join is an event of its target, so its {@link #addMatch} follows. That of a split precedes. */
    void addSuccession(PageCalls.Succession succession) {
        Set<Dependency> merged = new LinkedHashSet<>();
        for (long sourceKey : succession.sourceKeys()) {
            merged.addAll(removeInherited(sourceKey));
            merged.add(new Dependency(selectPartition(sourceKey), lastOffsetsByCall.remove(sourceKey)));
        }
        merged.removeIf(this::isAcknowledged);
        List<Dependency> dependencies =
                merged.size() > MAX_EXACT_DEPENDENCY_COUNT ? combineByPartition(merged) : List.copyOf(merged);
        for (long targetKey : succession.targetKeys()) {
            putInherited(targetKey, dependencies);
        }
    }

    private static List<Dependency> combineByPartition(Set<Dependency> dependencies) {
        Map<Integer, Long> offsetsByPartition = new TreeMap<>();
        dependencies.forEach(
                dependency -> offsetsByPartition.merge(dependency.partition(), dependency.offset(), Math::max));
        return offsetsByPartition.entrySet().stream()
                .map(entry -> new Dependency(entry.getKey(), entry.getValue(), /* cumulative= */ true))
                .toList();
    }

    /** Adds an event that matches the filter. */
    void addMatch(long callKey, long offset) {
        if (lastOffsetsByCall.put(callKey, offset) != 0) {
            return;
        }
        int partition = selectPartition(callKey);
        List<Dependency> inherited = removeInherited(callKey);
        if (!inherited.isEmpty()) {
            inherited.forEach(dependency -> addBarrier(partition, offset, dependency));
            putInherited(
                    callKey,
                    inherited.stream()
                            .filter(dependency -> dependency.partition() == partition)
                            .toList());
        }
    }

    /** Adds a join or split of an unfiltered subscription, which then needs no other event. A split's targets are in its source's shard. */
    void addLiveSuccession(LiveJoins.Succession live) {
        lastOffsetsByCall.putAll(live.lastOffsetsBySource());
        addSuccession(live.calls());
        if (live.calls().targetKeys().contains(live.callKey())) {
            addMatch(live.callKey(), live.offset());
        }
    }

    private void addBarrier(int partition, long offset, Dependency dependency) {
        if (dependency.partition() != partition && !isAcknowledged(dependency)) {
            partitions.get(partition).barriers.add(new Barrier(offset, dependency));
            dependencyCount++;
            PartitionState awaited = partitions.get(dependency.partition());
            awaited.awaitedOffset = Math.max(awaited.awaitedOffset, dependency.offset());
        }
    }

    private void putInherited(long callKey, List<Dependency> dependencies) {
        if (!dependencies.isEmpty()) {
            inheritedByCall.put(callKey, dependencies);
            dependencyCount += dependencies.size();
        }
    }

    private List<Dependency> removeInherited(long callKey) {
        List<Dependency> dependencies = Objects.requireNonNullElse(inheritedByCall.remove(callKey), List.of());
        dependencyCount -= dependencies.size();
        return dependencies;
    }

    private void purgeCalls() {
        lastOffsetsByCall
                .long2LongEntrySet()
                .removeIf(entry ->
                        isAcknowledged(new Dependency(selectPartition(entry.getLongKey()), entry.getLongValue())));
        for (long callKey : inheritedByCall.keySet().toLongArray()) {
            if (inheritedByCall.get(callKey).stream().allMatch(this::isAcknowledged)) {
                removeInherited(callKey);
            }
        }
        purgeCount = Math.min(maxEntryCount, Math.max(MIN_PURGE_COUNT, 2 * countEntries()));
    }

    private int countEntries() {
        return lastOffsetsByCall.size() + dependencyCount;
    }

    private boolean isAcknowledged(Dependency dependency) {
        AckedOffsets acked = partitions.get(dependency.partition()).acked;
        return dependency.cumulative()
                ? dependency.offset() <= acked.cursor()
                : acked.containsOffset(dependency.offset());
    }

    private int selectPartition(long callKey) {
        return partitioning.selectPartition(PageCalls.getShard(callKey));
    }
}

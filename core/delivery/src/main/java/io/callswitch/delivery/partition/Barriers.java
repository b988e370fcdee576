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
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The events of one causal subscription that wait for acknowledgments of other partitions. It must be given every matching
 * event, join and split after the subscription's lowest cursor, in offset order.
 *
 * <p>A call's dependencies are its latest matching event and those that it has inherited from its sources, so order passes through joins that the
 * filter omits. Its first matching event is a barrier while an inherited dependency in another partition is unacknowledged. The call keeps each
 * dependency until that is acknowledged: an acknowledgment by call can cover its events and not its ancestors', and a parallel consumer need not know that
 * a later call of its partition descends from this one. Every dependency has a lower offset than its barrier, so waits form no cycle.
 * See journal/decisions/partitioned-subscriptions.md.
 */
final class Barriers {
    /** The least number of entries that is worth a pass to remove the acknowledged ones. */
    private static final int MIN_PURGE_COUNT = 4096;

    /** At the limit on entries, every acknowledgment would otherwise cause a pass. */
    private static final long MIN_PURGE_INTERVAL_MICROS = 200_000;

    /** Above this count, a call's dependencies become one for each partition, which bounds the cost of a join. */
    private static final int MAX_EXACT_DEPENDENCY_COUNT = 16;

    private static final long ALL_CALLS = -1;

    private final Partitioning partitioning;
    private final int maxEntryCount;
    private final List<PartitionState> partitions;
    private final Long2LongMap lastOffsetsByCall = new Long2LongOpenHashMap();
    private final Long2ObjectMap<List<Dependency>> inheritedByCall = new Long2ObjectOpenHashMap<>();

    /** The dependencies in {@link #inheritedByCall} and in barriers. */
    private int dependencyCount;

    private int purgeCount;
    private long nextPurgeMicros = Long.MIN_VALUE;

    /** The event of {@code callKey} at {@code offset} or, with {@link #ALL_CALLS}, every event of the partition up to it. */
    private record Dependency(int partition, long offset, long callKey) {}

    /** The first matching event of {@code callKey} waits for {@code dependency}. One event can have several. */
    record Barrier(long offset, long callKey, Dependency dependency) {}

    private static final class PartitionState {
        /** In offset order. The first is not cleared, but any other may be. */
        final Queue<Barrier> barriers = new ArrayDeque<>();

        /** The dependencies above this partition's cursor for which a barrier has waited, and no consumer has been asked. */
        final Queue<Dependency> awaitedCalls = new PriorityQueue<>(Comparator.comparingLong(Dependency::offset));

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

    Iterable<Barrier> getBarriers(int partition) {
        return partitions.get(partition).barriers;
    }

    boolean isCleared(Barrier barrier) {
        return isAcknowledged(barrier.dependency());
    }

    /** Returns up to {@code maxCount} calls of {@code partition} for whose last event, up to {@code throughOffset}, a barrier waits. Each is returned once. */
    LongSet takeAwaitedCalls(int partition, long throughOffset, int maxCount) {
        LongSet callKeys = new LongLinkedOpenHashSet(0);
        Queue<Dependency> awaited = partitions.get(partition).awaitedCalls;
        while (!awaited.isEmpty() && awaited.element().offset() <= throughOffset && callKeys.size() < maxCount) {
            Dependency dependency = awaited.remove();
            if (!isAcknowledged(dependency)) {
                callKeys.add(dependency.callKey());
            }
        }
        return callKeys;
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
            while (!partition.awaitedCalls.isEmpty() && isAcknowledged(partition.awaitedCalls.element())) {
                partition.awaitedCalls.remove();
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
            merged.add(new Dependency(selectPartition(sourceKey), lastOffsetsByCall.remove(sourceKey), sourceKey));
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
                .map(entry -> new Dependency(entry.getKey(), entry.getValue(), ALL_CALLS))
                .toList();
    }

    /** Adds an event that matches the filter. */
    void addMatch(long callKey, long offset) {
        if (lastOffsetsByCall.put(callKey, offset) == 0) {
            inheritedByCall
                    .getOrDefault(callKey, List.of())
                    .forEach(dependency -> addBarrier(callKey, offset, dependency));
        }
    }

    /** Adds a join or split of an unfiltered subscription, which then needs no other event. It stands for the first event of each target. */
    void addLiveSuccession(LiveJoins.Succession live) {
        lastOffsetsByCall.putAll(live.lastOffsetsBySource());
        addSuccession(live.calls());
        live.calls().targetKeys().forEach(targetKey -> addMatch(targetKey, live.offset()));
    }

    private void addBarrier(long callKey, long offset, Dependency dependency) {
        int partition = selectPartition(callKey);
        if (dependency.partition() != partition && !isAcknowledged(dependency)) {
            partitions.get(partition).barriers.add(new Barrier(offset, callKey, dependency));
            dependencyCount++;
            PartitionState awaited = partitions.get(dependency.partition());
            awaited.awaitedOffset = Math.max(awaited.awaitedOffset, dependency.offset());
            if (dependency.callKey() != ALL_CALLS) {
                awaited.awaitedCalls.add(dependency);
            }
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
                .removeIf(entry -> isAcknowledged(
                        new Dependency(selectPartition(entry.getLongKey()), entry.getLongValue(), entry.getLongKey())));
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
        return dependency.callKey() == ALL_CALLS
                ? dependency.offset() <= acked.cursor()
                : acked.containsOffset(dependency.offset());
    }

    private int selectPartition(long callKey) {
        return partitioning.selectPartition(PageCalls.getShard(callKey));
    }
}

package io.callswitch.checker;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks causal order across the recorded partitions of one subscription. Deliveries get ordinals from one counter, and the first
 * delivery of an event must have a higher one than those of all its ancestors. A parallel handler's call takes one ordinal at its start and
 * one at its end. With {@code order: call}, only the earlier events of the same call are ancestors. Thread-safe.
 */
final class PartitionOrder {
    private static final int VERIFY_INTERVAL_EVENTS = 1024;
    private static final int MAX_WAITING_EVENT_COUNT = 1 << 21;

    private final SubscriptionPartition first;
    private final Findings findings;
    private final AtomicLong deliveryCount = new AtomicLong();
    private final Map<Integer, Deliveries> deliveriesByIndex = new HashMap<>();

    /** The events that some partition has not passed. */
    private final Queue<EventSummary> waitingEvents = new ArrayDeque<>();

    /** The highest ordinal among the deliveries of each live call and its ancestors. */
    private final Long2LongMap ordinalsByCall = new Long2LongOpenHashMap();

    private record Ordinals(long start, long end) {
        static final Ordinals UNDELIVERED = new Ordinals(0, 0);
    }

    /** The first deliveries of one partition that are not verified. */
    final class Deliveries {
        private final LongQueue offsetsAndOrdinals = new LongQueue();
        private long position;

        long takeOrdinal() {
            return deliveryCount.incrementAndGet();
        }

        synchronized void addDelivery(long offset, long startOrdinal, long endOrdinal) {
            if (offset > position) {
                position = offset;
                offsetsAndOrdinals.add(offset);
                offsetsAndOrdinals.add(startOrdinal);
                offsetsAndOrdinals.add(endOrdinal);
            }
        }

        synchronized void addProgress(long offset) {
            position = Math.max(position, offset);
        }

        private synchronized long getPosition() {
            return position;
        }

        private synchronized Ordinals removeOrdinals(long offset) {
            Ordinals ordinals = Ordinals.UNDELIVERED;
            while (!offsetsAndOrdinals.isEmpty() && offsetsAndOrdinals.get(0) <= offset) {
                boolean found = offsetsAndOrdinals.remove() == offset;
                var removed = new Ordinals(offsetsAndOrdinals.remove(), offsetsAndOrdinals.remove());
                ordinals = found ? removed : Ordinals.UNDELIVERED;
            }
            return ordinals;
        }
    }

    PartitionOrder(SubscriptionPartition first, Findings findings) {
        this.first = first;
        this.findings = findings;
    }

    synchronized Deliveries addPartition(int index) {
        return deliveriesByIndex.computeIfAbsent(index, _ -> new Deliveries());
    }

    synchronized void addEvent(EventSummary event) {
        waitingEvents.add(event);
        if (event.offset() % VERIFY_INTERVAL_EVENTS == 0) {
            verifyThrough(deliveriesByIndex.values().stream()
                    .mapToLong(Deliveries::getPosition)
                    .min()
                    .orElse(0));
        }
        if (waitingEvents.size() > MAX_WAITING_EVENT_COUNT) {
            findings.countUnverified(UnverifiedCause.REPLAY_WINDOW);
            verifyEvent(waitingEvents.remove());
        }
    }

    synchronized void verifyThrough(long offset) {
        while (!waitingEvents.isEmpty() && waitingEvents.element().offset() <= offset) {
            verifyEvent(waitingEvents.remove());
        }
    }

    /** A 64-bit key avoids the two cache misses of comparing strings. */
    private static long hashCallId(String callId) {
        long hash = 0;
        for (int index = 0; index < callId.length(); index++) {
            hash = HashCommon.mix(hash + callId.charAt(index));
        }
        return hash;
    }

    private void verifyEvent(EventSummary event) {
        long callHash = hashCallId(event.callId());
        long ancestorOrdinal = ordinalsByCall.get(callHash);
        for (Event.RelatedCall source : event.sources()) {
            long sourceOrdinal = ordinalsByCall.remove(hashCallId(source.callId()));
            ancestorOrdinal = Math.max(ancestorOrdinal, first.causal() ? sourceOrdinal : 0);
        }
        int index = SubscriptionPartition.parseShard(event.callId()) % first.count();
        Deliveries deliveries = deliveriesByIndex.get(index);
        Ordinals ordinals = deliveries == null ? Ordinals.UNDELIVERED : deliveries.removeOrdinals(event.offset());
        if (ordinals.start() != 0 && ordinals.start() < ancestorOrdinal) {
            findings.report(
                    Rule.PARTITION_BEFORE_ANCESTOR,
                    "partition %d of %s got offset %d (%s %s#%d) before one of its ancestors was handled"
                            .formatted(
                                    index,
                                    first.subscription(),
                                    event.offset(),
                                    event.type(),
                                    event.callId(),
                                    event.sequence()));
        }
        long highestOrdinal = Math.max(ordinals.end(), ancestorOrdinal);
        if (event.type().equals("call.ended") || event.type().equals(CorrectionRules.EVENT_TYPE)) {
            ordinalsByCall.remove(callHash);
        } else if (event.targets().isEmpty()) {
            ordinalsByCall.put(callHash, highestOrdinal);
        } else {
            for (Event.RelatedCall target : event.targets()) {
                boolean ordered = first.causal() || target.callId().equals(event.callId());
                ordinalsByCall.put(hashCallId(target.callId()), ordered ? highestOrdinal : 0);
            }
        }
    }
}

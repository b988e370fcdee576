package io.callswitch.delivery.filter;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The part of an event by which a filter finds its candidates. A signature is a 64-bit Bloom filter of that field's
 * values: each sets one bit in each of four 16-bit lanes.
 */
public enum IndexedField {
    /** Call ids and interaction ids. */
    LINEAGE,
    AGENT,
    QUEUE,
    TYPE;

    private static final int LANE_BITS = 16;
    private static final int HASH_BITS_PER_LANE = 4;
    private static final long LANE_LOW_BITS = 0x0001_0001_0001_0001L;
    private static final long LANE_HIGH_BITS = 0x8000_8000_8000_8000L;

    /** Returns false only if the two signatures have no value in common, which an empty lane proves. */
    static boolean mayShareValue(long first, long second) {
        long common = first & second;
        return ((common - LANE_LOW_BITS) & ~common & LANE_HIGH_BITS) == 0;
    }

    /**
     * Returns the most selective field of {@code filter}. Lineage comes first in any case, because the filter must see
     * every join and split of the calls that it follows, even one that its other fields exclude.
     */
    static IndexedField selectField(Filter filter) {
        if (Filters.followsLineage(filter)) {
            return LINEAGE;
        }
        if (filter.getAgentIdsCount() > 0) {
            return AGENT;
        }
        return filter.getQueuesCount() > 0 ? QUEUE : TYPE;
    }

    public long computeSignature(Event event) {
        if (this == TYPE) {
            return selectBits(event.getTypeValue());
        }
        return hashCall(event.getCallId(), event.getInteractionId(), event.getAgentIdsList(), event.getQueue())
                | hashCalls(event.getSourcesList())
                | hashCalls(event.getTargetsList());
    }

    long computeSignature(EventMatcher matcher) {
        Filter filter = matcher.getFilter();
        return switch (this) {
            case LINEAGE -> hashValues(matcher.getFollowedCallIds()) | hashValues(filter.getInteractionIdsList());
            case AGENT -> hashValues(filter.getAgentIdsList());
            case QUEUE -> hashValues(filter.getQueuesList());
            case TYPE -> hashTypes(matcher.getTypes());
        };
    }

    private long hashCalls(List<RelatedCall> calls) {
        long signature = 0;
        for (RelatedCall call : calls) {
            signature |= hashCall(call.getCallId(), call.getInteractionId(), call.getAgentIdsList(), call.getQueue());
        }
        return signature;
    }

    private long hashCall(String callId, String interactionId, List<String> agentIds, String queue) {
        return switch (this) {
            case LINEAGE -> selectBits(callId.hashCode()) | selectBits(interactionId.hashCode());
            case AGENT -> hashValues(agentIds);
            case QUEUE -> selectBits(queue.hashCode());
            case TYPE -> 0;
        };
    }

    private static long hashValues(Collection<String> values) {
        long signature = 0;
        for (String value : values) {
            signature |= selectBits(value.hashCode());
        }
        return signature;
    }

    private static long hashTypes(Set<EventType> types) {
        if (types.isEmpty() || types.contains(EventType.UNRECOGNIZED)) {
            return ~0L;
        }
        return types.stream().mapToLong(type -> selectBits(type.getNumber())).reduce(0, (left, right) -> left | right);
    }

    private static long selectBits(int hash) {
        int remainingHash = HashCommon.murmurHash3(hash);
        long signature = 0;
        for (int laneStart = 0; laneStart < Long.SIZE; laneStart += LANE_BITS) {
            signature |= 1L << (laneStart + (remainingHash & (LANE_BITS - 1)));
            remainingHash >>>= HASH_BITS_PER_LANE;
        }
        return signature;
    }
}

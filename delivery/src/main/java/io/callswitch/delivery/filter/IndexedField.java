package io.callswitch.delivery.filter;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The part of an event by which a filter finds its candidates. A signature has one of 64 bits set for each value, so an
 * event whose signature shares no bit with a filter's cannot match it.
 */
public enum IndexedField {
    /** Call ids and interaction ids. */
    LINEAGE,
    AGENT,
    QUEUE,
    TYPE;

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
            return getBit(event.getTypeValue());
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
            case LINEAGE -> getBit(callId.hashCode()) | getBit(interactionId.hashCode());
            case AGENT -> hashValues(agentIds);
            case QUEUE -> getBit(queue.hashCode());
            case TYPE -> 0;
        };
    }

    private static long hashValues(Collection<String> values) {
        long signature = 0;
        for (String value : values) {
            signature |= getBit(value.hashCode());
        }
        return signature;
    }

    private static long hashTypes(Set<EventType> types) {
        if (types.isEmpty() || types.contains(EventType.UNRECOGNIZED)) {
            return ~0L;
        }
        return types.stream().mapToLong(type -> getBit(type.getNumber())).reduce(0, (left, right) -> left | right);
    }

    private static long getBit(int hash) {
        return 1L << (hash & (Long.SIZE - 1));
    }
}

package io.callswitch.delivery.filter;

import io.callswitch.calls.WireEvent;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of an event by which a filter finds its candidates.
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

    /** Returns whether this field's signature is that of {@link RoutingKeys}. */
    public boolean isRoutingKey() {
        return this == AGENT || this == QUEUE;
    }

    /** Returns the signature of the event's values of this field, for {@link EventMatcher#isCandidate}. */
    public long computeSignature(WireMessage event) {
        return switch (this) {
            case AGENT, QUEUE -> RoutingKeys.computeSignature(event);
            case TYPE ->
                Signatures.extendSignature(
                        Signatures.EMPTY, WireEvent.readType(event).name());
            case LINEAGE -> {
                FilterKeys keys = FilterKeys.fromEvent(event);
                yield addCalls(addCalls(addCall(Signatures.EMPTY, keys.call()), keys.sources()), keys.targets());
            }
        };
    }

    Signatures collectValues(EventMatcher matcher) {
        Filter filter = matcher.getFilter();
        return new Signatures(
                switch (this) {
                    case LINEAGE ->
                        Stream.concat(matcher.getFollowedCallIds().stream(), filter.getInteractionIdsList().stream())
                                .toList();
                    case AGENT -> filter.getAgentIdsList();
                    case QUEUE -> filter.getQueuesList();
                    case TYPE ->
                        matcher.getTypes().stream().map(EventType::name).toList();
                });
    }

    private static long addCalls(long signature, List<FilterKeys.Call> calls) {
        long extended = signature;
        for (int index = 0; index < calls.size(); index++) {
            extended = addCall(extended, calls.get(index));
        }
        return extended;
    }

    private static long addCall(long signature, FilterKeys.Call call) {
        return Signatures.extendSignature(Signatures.extendSignature(signature, call.callId()), call.interactionId());
    }
}

package io.callswitch.delivery.filter;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.EventType;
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

    /** Returns the signature of the event's values of this field, for {@link EventMatcher#isCandidate}. */
    public long computeSignature(FilterKeys event) {
        if (this == TYPE) {
            return Signatures.extendSignature(Signatures.EMPTY, event.type().name());
        }
        long signature = addCall(Signatures.EMPTY, event.call());
        return addCalls(addCalls(signature, event.sources()), event.targets());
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

    private long addCalls(long signature, List<FilterKeys.Call> calls) {
        long extended = signature;
        for (int index = 0; index < calls.size(); index++) {
            extended = addCall(extended, calls.get(index));
        }
        return extended;
    }

    private long addCall(long signature, FilterKeys.Call call) {
        return switch (this) {
            case LINEAGE ->
                Signatures.extendSignature(Signatures.extendSignature(signature, call.callId()), call.interactionId());
            case AGENT -> addValues(signature, call.agentIds());
            case QUEUE ->
                call.otherQueue().isEmpty()
                        ? Signatures.extendSignature(signature, call.queue())
                        : addValues(signature, List.of(call.queue(), call.otherQueue()));
            case TYPE -> signature;
        };
    }

    private static long addValues(long signature, List<String> values) {
        long extended = signature;
        for (int index = 0; index < values.size(); index++) {
            extended = Signatures.extendSignature(extended, values.get(index));
        }
        return extended;
    }
}

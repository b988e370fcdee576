package io.callswitch.delivery.filter;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.EventType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Finds the filters that an event may match, in time that does not depend on the other filters. Each filter is indexed
 * by its {@link IndexedField}.
 *
 * @param <T> the value that is stored with a filter
 */
public final class FilterIndex<T> {
    private final PostingLists<String, T> byCallId = new PostingLists<>();
    private final PostingLists<String, T> byInteractionId = new PostingLists<>();
    private final PostingLists<String, T> byAgentId = new PostingLists<>();
    private final PostingLists<String, T> byQueue = new PostingLists<>();
    private final PostingLists<EventType, T> byType = new PostingLists<>();

    /** Indexes {@code value} by the calls that {@code matcher} follows now. Returns the action that removes it. */
    public Runnable addFilter(EventMatcher matcher, T value) {
        Filter filter = matcher.getFilter();
        return switch (matcher.getIndexedField()) {
            case LINEAGE -> {
                Runnable removeCallIds = byCallId.addValue(matcher.getFollowedCallIds(), value);
                Runnable removeInteractionIds = byInteractionId.addValue(filter.getInteractionIdsList(), value);
                yield () -> {
                    removeCallIds.run();
                    removeInteractionIds.run();
                };
            }
            case AGENT -> byAgentId.addValue(filter.getAgentIdsList(), value);
            case QUEUE -> byQueue.addValue(filter.getQueuesList(), value);
            case TYPE ->
                byType.addValue(matcher.matchesAll() ? EnumSet.allOf(EventType.class) : matcher.getTypes(), value);
        };
    }

    /** Visits the value of every filter that {@code event} may match, some of them more than once. */
    public void visitCandidates(FilterKeys event, Consumer<T> visitor) {
        byType.visitValues(event.type(), visitor);
        visitCall(event.call(), visitor);
        visitCalls(event.sources(), visitor);
        visitCalls(event.targets(), visitor);
    }

    private void visitCalls(List<FilterKeys.Call> calls, Consumer<T> visitor) {
        for (int index = 0; index < calls.size(); index++) {
            visitCall(calls.get(index), visitor);
        }
    }

    private void visitCall(FilterKeys.Call call, Consumer<T> visitor) {
        if (!byCallId.isEmpty()) {
            byCallId.visitValues(call.callId(), visitor);
        }
        if (!byInteractionId.isEmpty()) {
            byInteractionId.visitValues(call.interactionId(), visitor);
        }
        byQueue.visitValues(call.queue(), visitor);
        if (!call.otherQueue().isEmpty()) {
            byQueue.visitValues(call.otherQueue(), visitor);
        }
        for (int index = 0; index < call.agentIds().size(); index++) {
            byAgentId.visitValues(call.agentIds().get(index), visitor);
        }
    }

    private static final class PostingLists<K, T> {
        private final Map<K, List<T>> valuesByKey = new HashMap<>();

        Runnable addValue(Collection<K> keys, T value) {
            keys.forEach(key ->
                    valuesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(value));
            return () -> keys.forEach(key -> removeValue(key, value));
        }

        boolean isEmpty() {
            return valuesByKey.isEmpty();
        }

        void visitValues(K key, Consumer<T> visitor) {
            List<T> values = isEmpty() ? null : valuesByKey.get(key);
            if (values != null) {
                for (int index = 0; index < values.size(); index++) {
                    visitor.accept(values.get(index));
                }
            }
        }

        private void removeValue(K key, T value) {
            List<T> values = Objects.requireNonNull(valuesByKey.get(key));
            values.remove(value);
            if (values.isEmpty()) {
                valuesByKey.remove(key);
            }
        }
    }
}

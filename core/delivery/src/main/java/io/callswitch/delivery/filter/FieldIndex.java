package io.callswitch.delivery.filter;

import io.callswitch.calls.WireEvent;
import io.callswitch.calls.json.EventJson;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The filters of one tenant in a {@link FilterIndex}. Each filter is indexed
 * by its {@link IndexedField}.
 *
 * @param <T> the value that is stored with a filter
 */
final class FieldIndex<T> {
    private final PostingLists<T> byCallId;
    private final PostingLists<T> byInteractionId;
    private final PostingLists<T> byAgentId;
    private final PostingLists<T> byQueue;
    private final Map<EventType, Set<T>> byType = new EnumMap<>(EventType.class);
    private final Set<T> ofAllTypes = new ObjectLinkedOpenHashSet<>(0);

    FieldIndex(long hashSeed) {
        byCallId = new PostingLists<>(hashSeed);
        byInteractionId = new PostingLists<>(hashSeed);
        byAgentId = new PostingLists<>(hashSeed);
        byQueue = new PostingLists<>(hashSeed);
    }

    /** Indexes {@code value} by the calls that {@code matcher} follows now. Returns the action that removes it. */
    Runnable addFilter(EventMatcher matcher, T value) {
        if (matcher.matchesWholeTenant()) {
            ofAllTypes.add(value);
            return () -> ofAllTypes.remove(value);
        }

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
            case TYPE -> {
                Set<EventType> types = matcher.getTypes();
                types.forEach(type -> getTypeValues(type).add(value));
                yield () -> types.forEach(type -> getTypeValues(type).remove(value));
            }
        };
    }

    /** Visits the value of every filter that {@code event} may match, some of them more than once. Threads may share it while no filter changes. */
    void visitCandidates(WireMessage event, Consumer<T> visitor) {
        ofAllTypes.forEach(visitor);
        Set<T> ofType = byType.get(WireEvent.readType(event));
        if (ofType != null) {
            ofType.forEach(visitor);
        }
        byCallId.visitValues(event, Event.CALL_ID_FIELD_NUMBER, visitor);
        byCallId.visitValues(event, Event.SOURCE_CALL_ID_FIELD_NUMBER, visitor);
        byInteractionId.visitValues(event, Event.INTERACTION_ID_FIELD_NUMBER, visitor);
        byQueue.visitValues(event, Event.QUEUE_FIELD_NUMBER, visitor);
        byQueue.visitValues(event, Event.OTHER_QUEUE_FIELD_NUMBER, visitor);
        byAgentId.visitValues(event, Event.AGENT_IDS_FIELD_NUMBER, visitor);
        visitRelatedCalls(event, Event.SOURCES_FIELD_NUMBER, visitor);
        visitRelatedCalls(event, Event.TARGETS_FIELD_NUMBER, visitor);
    }

    private void visitRelatedCalls(WireMessage event, int field, Consumer<T> visitor) {
        if (!event.hasField(field)) {
            return;
        }
        for (WireMessage call : event.listMessages(field, EventJson.MAX_FIELD_NUMBER)) {
            byCallId.visitValues(call, RelatedCall.CALL_ID_FIELD_NUMBER, visitor);
            byInteractionId.visitValues(call, RelatedCall.INTERACTION_ID_FIELD_NUMBER, visitor);
            byQueue.visitValues(call, RelatedCall.QUEUE_FIELD_NUMBER, visitor);
            byAgentId.visitValues(call, RelatedCall.AGENT_IDS_FIELD_NUMBER, visitor);
        }
    }

    private Set<T> getTypeValues(EventType type) {
        return byType.computeIfAbsent(type, _ -> new ObjectLinkedOpenHashSet<>());
    }
}

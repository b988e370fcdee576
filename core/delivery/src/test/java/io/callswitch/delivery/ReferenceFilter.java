package io.callswitch.delivery;

import io.callswitch.calls.json.EnumNames;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;

/** The definition of a filter, as a function of the whole feed, with no index and no state. */
final class ReferenceFilter {
    private ReferenceFilter() {}

    static List<Long> findMatchingOffsets(Filter filter, List<Event> events, long afterOffset) {
        Descendants descendants = findDescendants(filter, events);
        return LongStream.rangeClosed(afterOffset + 1, events.size())
                .filter(offset -> matchesEvent(filter, descendants, events.get((int) offset - 1)))
                .boxed()
                .toList();
    }

    static Descendants findDescendants(Filter filter, List<Event> events) {
        var descendants = new Descendants(new HashSet<>(filter.getCallIdsList()), new HashSet<>());
        for (Event event : events) {
            for (RelatedCall source : event.getSourcesList()) {
                List<String> targetIds = event.getTargetsList().stream()
                        .map(RelatedCall::getCallId)
                        .toList();
                if (descendants.ofCallIds().contains(source.getCallId())) {
                    descendants.ofCallIds().addAll(targetIds);
                }
                if (hasInteraction(filter, descendants, source)) {
                    descendants.ofInteractionIds().addAll(targetIds);
                }
            }
        }
        return descendants;
    }

    private static boolean matchesEvent(Filter filter, Descendants descendants, Event event) {
        List<RelatedCall> calls = new ArrayList<>(event.getSourcesList());
        calls.addAll(event.getTargetsList());
        calls.add(RelatedCall.newBuilder()
                .setCallId(event.getCallId())
                .setInteractionId(event.getInteractionId())
                .setQueue(event.getQueue())
                .addAllAgentIds(event.getAgentIdsList())
                .build());
        if (!event.getOtherQueue().isEmpty()) {
            calls.add(
                    calls.getLast().toBuilder().setQueue(event.getOtherQueue()).build());
        }
        return (filter.getTypesCount() == 0
                        || filter.getTypesList().contains(EnumNames.EVENT_TYPES.getName(event.getType())))
                && calls.stream().anyMatch(call -> matchesCall(filter, descendants, call));
    }

    private static boolean matchesCall(Filter filter, Descendants descendants, RelatedCall call) {
        return (filter.getQueuesCount() == 0 || filter.getQueuesList().contains(call.getQueue()))
                && (filter.getAgentIdsCount() == 0
                        || !Collections.disjoint(filter.getAgentIdsList(), call.getAgentIdsList()))
                && (filter.getCallIdsCount() == 0 || descendants.ofCallIds().contains(call.getCallId()))
                && (filter.getInteractionIdsCount() == 0 || hasInteraction(filter, descendants, call));
    }

    private static boolean hasInteraction(Filter filter, Descendants descendants, RelatedCall call) {
        return filter.getInteractionIdsList().contains(call.getInteractionId())
                || descendants.ofInteractionIds().contains(call.getCallId());
    }
}

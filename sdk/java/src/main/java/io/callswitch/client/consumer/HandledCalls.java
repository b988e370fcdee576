package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The last handled event of each call that is ahead of a pending event. It takes the place of those events, which need not stay in memory. */
final class HandledCalls {
    /** In the order of handling, so a call follows its ancestors. */
    private final Map<String, Position> positionsByCall = new LinkedHashMap<>();

    /** The calls for which another partition waits, each with an offset after which it has no event. */
    private final Map<String, Long> endOffsetsByAwaitedCall = new LinkedHashMap<>();

    /** The awaited calls that may have progress to acknowledge. */
    private final Set<String> dueCallIds = new LinkedHashSet<>();

    private record Position(long offset, long sequence) {}

    void addEvent(Event event) {
        String callId = event.getCallId();
        positionsByCall.remove(callId);
        positionsByCall.put(callId, new Position(event.getOffset(), event.getSequence()));
        if (endOffsetsByAwaitedCall.containsKey(callId)) {
            dueCallIds.add(callId);
        }
    }

    void addAwaitedCalls(List<String> callIds, long throughOffset) {
        callIds.forEach(callId -> endOffsetsByAwaitedCall.put(callId, throughOffset));
        dueCallIds.addAll(callIds);
    }

    /** Returns the new progress of up to {@code maxCount} awaited calls, unless an acknowledgment of {@code cursor} covers it. */
    Map<String, Long> takeAwaitedSequences(long cursor, int maxCount) {
        Map<String, Long> sequences = new LinkedHashMap<>();
        for (Iterator<String> callIds = dueCallIds.iterator(); callIds.hasNext() && sequences.size() < maxCount; ) {
            String callId = callIds.next();
            callIds.remove();
            Position position = positionsByCall.get(callId);
            if (position != null && position.offset() > cursor) {
                sequences.put(callId, position.sequence());
            }
        }
        return sequences;
    }

    /** Removes most of the calls whose last handled event is before {@code offset}, in constant time for each. */
    void removeBefore(long offset) {
        Iterator<Position> positions = positionsByCall.values().iterator();
        while (positions.hasNext() && positions.next().offset() < offset) {
            positions.remove();
        }
        Iterator<Long> endOffsets = endOffsetsByAwaitedCall.values().iterator();
        while (endOffsets.hasNext() && endOffsets.next() < offset) {
            endOffsets.remove();
        }
    }

    int getCallCount() {
        return positionsByCall.size();
    }

    /** Returns the last sequence of each call that has a handled event after {@code offset}. */
    Map<String, Long> getSequencesAfter(long offset) {
        Map<String, Long> sequences = new LinkedHashMap<>();
        positionsByCall.forEach((callId, position) -> {
            if (position.offset() > offset) {
                sequences.put(callId, position.sequence());
            }
        });
        return sequences;
    }
}

package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** The last handled event of each call that is ahead of a pending event. It takes the place of those events, which need not stay in memory. */
final class HandledCalls {
    /** In the order of handling, so a call follows its ancestors. */
    private final Map<String, Position> positionsByCall = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private record Position(long offset, long sequence) {}

    void addEvent(Event event) {
        positionsByCall.put(event.getCallId(), new Position(event.getOffset(), event.getSequence()));
    }

    /** Removes most of the calls whose last handled event is before {@code offset}, in constant time for each. */
    void removeBefore(long offset) {
        Iterator<Position> positions = positionsByCall.values().iterator();
        while (positions.hasNext() && positions.next().offset() < offset) {
            positions.remove();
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

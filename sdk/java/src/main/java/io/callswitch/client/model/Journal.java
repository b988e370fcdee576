package io.callswitch.client.model;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** The retained events of one call, in sequence order. Immutable. */
public final class Journal extends AbstractList<Event> implements RandomAccess {
    private final List<Event> events;
    private final boolean truncated;
    private final List<String> successorIds;

    public Journal(List<Event> events, boolean truncated, List<String> successorIds) {
        this.events = List.copyOf(events);
        this.truncated = truncated;
        this.successorIds = List.copyOf(successorIds);
    }

    /** Returns whether some of the requested events are missing, as they are after retention has removed them. */
    public boolean isTruncated() {
        return truncated;
    }

    /** Returns the calls that replaced this one by a join or split. */
    public List<String> getSuccessorIds() {
        return successorIds;
    }

    @Override
    public Event get(int index) {
        return events.get(index);
    }

    @Override
    public int size() {
        return events.size();
    }
}

package io.callswitch.delivery.fanout;

import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.stream.StreamReader;
import io.callswitch.protocol.Tenants;
import java.util.ArrayList;
import java.util.List;

/** The streams of one {@link ReaderGroup} that have one {@link RenderingKey}, and the events that they have yet to be sent. */
public final class Selection {
    final ReaderGroup group;
    final RenderingKey key;
    final EventMatcher matcher;
    final List<StreamReader> readers = new ArrayList<>(1);
    Runnable removeFromIndex = () -> {};

    /** Whether every candidate of the index is selected, so that matching reads no other object. */
    private final boolean decidedByIndex;

    private final boolean unfiltered;

    private List<FeedEvent> pendingEvents = List.of();
    private long pendingBytes;
    private long lastAddedOffset;

    Selection(ReaderGroup group, RenderingKey key, EventMatcher matcher) {
        this.group = group;
        this.key = key;
        this.matcher = matcher;
        decidedByIndex = matcher.isDecidedByIndex() && key.partition().hasAllShards();
        String tenant = matcher.getFilter().getTenant();
        unfiltered = decidedByIndex
                && matcher.matchesWholeTenant()
                && (tenant.equals(Tenants.DEFAULT) || tenant.equals(Tenants.ALL));
    }

    /** Returns the offset through which every selected event was offered to the streams. */
    public long getSentOffset() {
        return pendingEvents.isEmpty()
                ? group.getOffset()
                : pendingEvents.getFirst().getOffset() - 1;
    }

    public void removeReader(StreamReader reader) {
        group.removeReader(this, reader);
    }

    /** Returns whether the selection usually has every event of a page, and so needs no index. That of a named tenant has a small part. */
    boolean isUnfiltered() {
        return unfiltered;
    }

    /** Tests an event that the index has found. Any thread may call it while the loop waits. */
    boolean acceptsCandidate(FeedEvent event) {
        return decidedByIndex
                || (key.partition().containsEvent(event)
                        && (matcher.matchesWholeTenant() || matcher.matchesEvent(event.getKeys())));
    }

    /** Ignores a repeat of the last event. Returns whether {@code event} is the first pending one. */
    boolean addEvent(FeedEvent event) {
        if (event.getOffset() == lastAddedOffset) {
            return false;
        }
        lastAddedOffset = event.getOffset();
        boolean first = pendingEvents.isEmpty();
        if (first) {
            pendingEvents = new ArrayList<>();
        }
        pendingEvents.add(event);
        pendingBytes += event.getEncodedSize();
        return first;
    }

    /** Returns whether the pending events are exactly those of the latest {@code pages}. Otherwise those pages have another tenant's events. */
    boolean hasAllEvents(List<EventPage> pages) {
        return !pendingEvents.isEmpty()
                && pendingEvents.getFirst().getOffset() == pages.getFirst().getFirstOffset()
                && pendingEvents.size()
                        == pages.getLast().getLastOffset()
                                + 1
                                - pages.getFirst().getFirstOffset();
    }

    long getPendingBytes() {
        return pendingBytes;
    }

    /**
     * Sends the pending events to each stream that lacks them. A stream that cannot take them all leaves the group. Returns
     * false if {@code budget} ended before the last stream.
     *
     * @param pages the pages that hold exactly the pending events, if the streams should send their encodings, and otherwise none
     */
    boolean sendPendingEvents(List<EventPage> pages, long nowMicros, WorkBudget budget) {
        if (pendingEvents.isEmpty()) {
            return true;
        }
        if (pages.isEmpty() && !key.encoder().equals(PageEncoder.NONE)) {
            budget.chargeBytes(pendingBytes, WorkBudget.RENDERED_BYTES_PER_MICROSECOND);
        }

        boolean hasSent = false;
        // Backwards, because a reader that leaves is removed from the list.
        for (int index = readers.size() - 1; index >= 0; index--) {
            StreamReader reader = readers.get(index);
            if (reader.getPosition() < lastAddedOffset) {
                if (hasSent && budget.isSpent()) {
                    // The sinks keep the list, and more events may be added before the next call.
                    pendingEvents = new ArrayList<>(pendingEvents);
                    return false;
                }
                hasSent = true;
                budget.chargeWrite(pendingBytes);
                reader.offerEvents(pendingEvents, pages, nowMicros);
            }
        }
        pendingEvents = List.of();
        pendingBytes = 0;
        return true;
    }
}

package io.callswitch.delivery.page;

import io.callswitch.calls.json.EventJson;
import io.callswitch.protocol.wire.WireMessage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The latest events that one loop rendered from compact pages. In a storm, several readers need each of them. */
public final class RenderedEventCache {
    private static final int CAPACITY = 8192;

    private final @Nullable FeedEvent[] events = new FeedEvent[CAPACITY];
    private final EventJson renderer = new EventJson();

    @Nullable
    FeedEvent findEvent(long offset) {
        FeedEvent event = events[Math.floorMod(offset, CAPACITY)];
        return event != null && event.getOffset() == offset ? event : null;
    }

    /** Copies the event, because a view would keep the array of a whole read in memory after its pages are evicted. */
    FeedEvent renderEvent(EventPage page, int index) {
        byte[] copy = page.getEncodedEvent(index).toByteArray();
        var event = new FeedEvent(
                page.getFirstOffset() + index,
                new WireMessage(copy, 0, copy.length, EventJson.MAX_FIELD_NUMBER),
                renderer);
        events[Math.floorMod(event.getOffset(), CAPACITY)] = event;
        return event;
    }

    public void clear() {
        Arrays.fill(events, null);
    }
}

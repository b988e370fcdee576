package io.callswitch.delivery;

import io.callswitch.calls.json.EventJson;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The latest events that one loop decoded from compact pages. In a storm, several readers need each of them. */
final class DecodedEventCache {
    private static final int CAPACITY = 8192;

    private final @Nullable FeedEvent[] events = new FeedEvent[CAPACITY];
    private final EventJson renderer = new EventJson();

    @Nullable
    FeedEvent findEvent(long offset) {
        FeedEvent event = events[Math.floorMod(offset, CAPACITY)];
        return event != null && event.getOffset() == offset ? event : null;
    }

    FeedEvent decodeEvent(EventPage page, int index) {
        FeedEvent event = page.decodeEvent(index, renderer);
        events[Math.floorMod(event.getOffset(), CAPACITY)] = event;
        return event;
    }

    void clear() {
        Arrays.fill(events, null);
    }
}

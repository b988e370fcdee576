package io.callswitch.delivery;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One or more consecutive events, which are decoded once, by the first thread that needs them. */
final class EventPage {
    private final EventBatch batch;
    private final long byteCount;
    private final boolean rendersJson;
    private volatile @Nullable List<FeedEvent> events;

    /** {@code rendersJson} renders every event while decoding, which a page that several loops share needs. */
    EventPage(EventBatch batch, boolean rendersJson) {
        this.batch = batch;
        this.byteCount = batch.countBytes();
        this.rendersJson = rendersJson;
    }

    long getFirstOffset() {
        return batch.firstOffset();
    }

    long getLastOffset() {
        return batch.getLastOffset();
    }

    long getByteCount() {
        return byteCount;
    }

    boolean containsOffset(long offset) {
        return offset >= getFirstOffset() && offset <= getLastOffset();
    }

    List<FeedEvent> getEvents() {
        List<FeedEvent> decoded = events;
        return decoded != null ? decoded : decodeEvents();
    }

    /** Returns the events above {@code offset}. The page must contain the first of them. */
    List<FeedEvent> getEventsAfter(long offset) {
        return getEvents()
                .subList((int) (offset + 1 - getFirstOffset()), batch.events().size());
    }

    private synchronized List<FeedEvent> decodeEvents() {
        List<FeedEvent> decoded = events;
        if (decoded == null) {
            decoded = new ArrayList<>(batch.events().size());
            for (ByteString encoded : batch.events()) {
                FeedEvent event = FeedEvent.decode(batch.firstOffset() + decoded.size(), encoded);
                if (rendersJson) {
                    event.getJson();
                }
                decoded.add(event);
            }
            events = decoded;
        }
        return decoded;
    }
}

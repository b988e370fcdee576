package io.callswitch.feed;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * Events with consecutive offsets. Immutable, so it may be passed to any thread.
 *
 * @param events encoded {@code Event} messages
 */
public record EventBatch(long firstOffset, List<ByteString> events) {
    public EventBatch {
        events = List.copyOf(events);
    }

    /** Returns the offset of the last event, or {@code firstOffset - 1} if there is none. */
    public long getLastOffset() {
        return firstOffset + events.size() - 1;
    }

    public long countBytes() {
        long byteCount = 0;
        for (ByteString event : events) {
            byteCount += event.size();
        }
        return byteCount;
    }

    /** Returns the events whose offset is above {@code offset}. */
    public EventBatch sliceAfter(long offset) {
        int skippedCount = Math.clamp(offset + 1 - firstOffset, 0, events.size());
        return skippedCount == 0
                ? this
                : new EventBatch(firstOffset + skippedCount, events.subList(skippedCount, events.size()));
    }
}

package io.callswitch.delivery.page;

import io.callswitch.calls.json.EventJson;
import io.callswitch.calls.json.Redaction;
import io.callswitch.delivery.filter.FilterKeys;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event that can be matched and sent. It is decoded and rendered only as far as a stream needs it. Thread-safe. */
public final class FeedEvent {

    private final long offset;
    private final WireMessage encoded;

    /** Threads may race to set it to equal values. */
    private volatile byte @Nullable [] json;

    /** Threads may race to set it, which is safe because a record's fields are final. */
    private @Nullable FilterKeys keys;

    /** Threads may race to set it to the same value. */
    private int shard = CallIds.INVALID;

    public FeedEvent(long offset, WireMessage encoded) {
        this.offset = offset;
        this.encoded = encoded;
    }

    public long getOffset() {
        return offset;
    }

    /** Decodes the whole event, on each call. */
    public Event getEvent() {
        return encoded.parseMessage(Event.parser());
    }

    /** Returns the size in the feed, which is about half of that of the JSON. */
    public int getEncodedSize() {
        return encoded.getSizeBytes();
    }

    /** Returns the public JSON with no redaction. The caller must not modify it. */
    public byte[] getJson() {
        byte[] result = json;
        return result != null ? result : renderJson(new EventJson(Redaction.NONE));
    }

    /**
     * Returns the JSON with a reader's redaction. A redacted one is not stored, so that other readers pay nothing for it.
     *
     * @param redactor a renderer that only the calling thread uses, or null for no redaction
     */
    public byte[] getJson(@Nullable EventJson redactor) {
        return redactor == null ? getJson() : redactor.renderEncodedEvent(offset, encoded);
    }

    /** Renders those of {@code events} that have no JSON yet, which costs less than one {@link #getJson} for each. */
    public static void renderEvents(List<FeedEvent> events) {
        EventJson renderer = null;
        for (int index = 0; index < events.size(); index++) {
            FeedEvent event = events.get(index);
            if (event.json == null) {
                renderer = renderer != null ? renderer : new EventJson(Redaction.NONE);
                var _ = event.renderJson(renderer);
            }
        }
    }

    public int getShard() {
        int result = shard;
        if (result == CallIds.INVALID) {
            result = CallIds.parseShard(encoded.getString(Event.CALL_ID_FIELD_NUMBER));
            shard = result;
        }
        return result;
    }

    public FilterKeys getKeys() {
        FilterKeys result = keys;
        if (result == null) {
            result = FilterKeys.fromEvent(encoded);
            keys = result;
        }
        return result;
    }

    WireMessage getEncoded() {
        return encoded;
    }

    private byte[] renderJson(EventJson renderer) {
        byte[] result = renderer.renderEncodedEvent(offset, encoded);
        json = result;
        return result;
    }
}

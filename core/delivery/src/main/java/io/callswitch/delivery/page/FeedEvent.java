package io.callswitch.delivery.page;

import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.filter.FilterKeys;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import org.jspecify.annotations.Nullable;

/** An event that can be matched and sent. It is decoded and rendered only as far as a stream needs it. Thread-safe. */
public final class FeedEvent {
    private static final ThreadLocal<EventJson> RENDERER = ThreadLocal.withInitial(EventJson::new);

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

    /** Returns the public JSON. The caller must not modify it. */
    public byte[] getJson() {
        byte[] result = json;
        if (result == null) {
            result = RENDERER.get().renderEncodedEvent(offset, encoded);
            json = result;
        }
        return result;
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
}

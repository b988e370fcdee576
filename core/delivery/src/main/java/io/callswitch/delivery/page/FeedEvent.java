package io.callswitch.delivery.page;

import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.filter.FilterKeys;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import org.jspecify.annotations.Nullable;

/** An event that is ready to be matched and sent. Thread-safe. */
public final class FeedEvent {
    private final long offset;
    private final WireMessage encoded;
    private final byte[] json;

    /** Threads may race to set it, which is safe because a record's fields are final. */
    private @Nullable FilterKeys keys;

    /** Threads may race to set it to the same value. */
    private int shard = CallIds.INVALID;

    public FeedEvent(long offset, WireMessage encoded, EventJson renderer) {
        this.offset = offset;
        this.encoded = encoded;
        json = renderer.renderEncodedEvent(offset, encoded);
    }

    public long getOffset() {
        return offset;
    }

    /** Decodes the whole event, on each call. */
    public Event getEvent() {
        return encoded.parseMessage(Event.parser());
    }

    /** Returns the public JSON. The caller must not modify it. */
    public byte[] getJson() {
        return json;
    }

    public int getShard() {
        int result = shard;
        if (result == CallIds.INVALID) {
            result = CallIds.parseShard(encoded.getString(Event.CALL_ID_FIELD_NUMBER));
            shard = result;
        }
        return result;
    }

    public WireMessage getEncoded() {
        return encoded;
    }

    public FilterKeys getKeys() {
        FilterKeys result = keys;
        if (result == null) {
            result = FilterKeys.fromEvent(encoded);
            keys = result;
        }
        return result;
    }
}

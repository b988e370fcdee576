package io.callswitch.delivery;

import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.filter.FilterKeys;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;

/** An event that is ready to be matched and sent. Immutable. */
public final class FeedEvent {
    private final long offset;
    private final WireMessage encoded;
    private final FilterKeys keys;
    private final byte[] json;

    FeedEvent(long offset, WireMessage encoded, EventJson renderer) {
        this.offset = offset;
        this.encoded = encoded;
        keys = FilterKeys.fromEvent(encoded);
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

    FilterKeys getKeys() {
        return keys;
    }
}

package io.callswitch.delivery;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.calls.json.EventJson;
import io.callswitch.protocol.proto.Event;
import org.jspecify.annotations.Nullable;

/** A decoded event with its offset. It may be shared between threads only after {@link #getJson} was called. */
public final class FeedEvent {
    private final long offset;
    private final Event event;
    private byte @Nullable [] json;

    private FeedEvent(long offset, Event event) {
        this.offset = offset;
        this.event = event;
    }

    static FeedEvent decode(long offset, ByteString encoded) {
        try {
            return new FeedEvent(offset, Event.parseFrom(encoded));
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("The event at offset " + offset + " is malformed", exception);
        }
    }

    public long getOffset() {
        return offset;
    }

    public Event getEvent() {
        return event;
    }

    /** Returns the public JSON, which is rendered once. The caller must not modify it. */
    public byte[] getJson() {
        if (json == null) {
            json = EventJson.renderEvent(offset, event);
        }
        return json;
    }
}

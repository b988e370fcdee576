package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.ShardEntry;

/** An encoded {@link ShardEntry}. A replica applies it in place, and never reads its events. */
public final class WireEntry extends WireMessage {
    static final int LAST_FIELD = ShardEntry.EVENT_BLOCK_FIELD_NUMBER;

    private final Control control;

    WireEntry(WireMessage entry, Control control) {
        super(entry);
        this.control = control;
    }

    public static WireEntry wrapPayload(ByteString payload) {
        WireMessage entry = wrapContent(payload, LAST_FIELD);
        ShardFormat.requireFormatVersion((int) entry.getLong(ShardEntry.FORMAT_VERSION_FIELD_NUMBER));
        requireKnownFields("ShardEntry", entry);
        return new WireEntry(
                entry,
                entry.hasField(ShardEntry.CONTROL_FIELD_NUMBER)
                        ? Messages.requireKnownFields(
                                entry.parseField(ShardEntry.CONTROL_FIELD_NUMBER, Control.parser()))
                        : Control.getDefaultInstance());
    }

    /** Like {@link Messages#requireKnownFields}, for the top level of a part of an entry. */
    static WireMessage requireKnownFields(String messageName, WireMessage message) {
        if (message.findUnknownField() != 0) {
            throw Messages.createUnknownFieldError(messageName, message.findUnknownField());
        }
        return message;
    }

    public Control getControl() {
        return control;
    }

    public int getEventCount() {
        return (int) getLong(ShardEntry.EVENT_COUNT_FIELD_NUMBER);
    }

    public ByteString getEventBlock() {
        return getContent(ShardEntry.EVENT_BLOCK_FIELD_NUMBER);
    }
}

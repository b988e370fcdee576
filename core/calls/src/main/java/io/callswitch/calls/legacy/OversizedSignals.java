package io.callswitch.calls.legacy;

import com.google.protobuf.ByteString;
import io.callswitch.calls.CallLimits;
import io.callswitch.calls.WireEvent;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;

/** Releases before 0.3.0 saved a trunk's signals of any size. The event of a large one would block the feed or its consumers for good. */
public final class OversizedSignals {
    /** JSON takes up to six times this size, which a consumer's message of 16 MiB still holds. */
    private static final int MAX_EVENT_BYTES = 2 << 20;

    private OversizedSignals() {}

    /** Returns {@code eventBlock} with the {@code text} and {@code user_data} of each oversized event truncated. */
    public static ByteString truncateEvents(ByteString eventBlock) {
        if (eventBlock.size() <= MAX_EVENT_BYTES) {
            return eventBlock;
        }
        var output = new WireWriter(0);
        WireReader input = WireReader.wrapContent(eventBlock);
        while (input.getRemainingBytes() > 0) {
            ByteString event = input.readRawBytes();
            output.appendDelimited(
                    event.size() <= MAX_EVENT_BYTES
                            ? event
                            : truncateEvent(WireMessage.wrapContent(event, WireEvent.LAST_FIELD)));
        }
        return output.toByteString();
    }

    /** The same for one event that is already in the feed. */
    public static WireMessage truncateIfOversized(WireMessage event) {
        return event.getFieldBytes(Event.TEXT_FIELD_NUMBER) + event.getFieldBytes(Event.USER_DATA_FIELD_NUMBER)
                        <= MAX_EVENT_BYTES
                ? event
                : WireMessage.wrapContent(truncateEvent(event), WireEvent.LAST_FIELD);
    }

    private static ByteString truncateEvent(WireMessage encoded) {
        Event.Builder event = encoded.parseMessage(Event.parser()).toBuilder();
        if (event.hasText()) {
            event.setText(truncateText(event.getText()));
        }
        return event.setUserData(truncateText(event.getUserData())).build().toByteString();
    }

    private static String truncateText(String text) {
        int length = CallLimits.MAX_REQUEST_BYTES;
        return text.length() <= length
                ? text
                : text.substring(0, Character.isLowSurrogate(text.charAt(length)) ? length - 1 : length);
    }
}

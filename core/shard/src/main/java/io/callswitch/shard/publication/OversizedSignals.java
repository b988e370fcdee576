package io.callswitch.shard.publication;

import com.google.protobuf.ByteString;
import io.callswitch.calls.CallLimits;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;

/** Releases before 0.3.0 saved a trunk's signals of any size. The event of a large one would block the feed or its consumers for good. */
final class OversizedSignals {
    /** JSON takes up to six times this size, which a consumer's message of 16 MiB still holds. */
    private static final int MAX_EVENT_BYTES = 2 << 20;

    private OversizedSignals() {}

    /** Returns {@code eventBlock} with the {@code text} and {@code user_data} of each oversized event truncated. */
    static ByteString truncateEvents(ByteString eventBlock) {
        if (eventBlock.size() <= MAX_EVENT_BYTES) {
            return eventBlock;
        }
        var output = new WireWriter(0);
        WireReader input = WireReader.wrapContent(eventBlock);
        while (input.getRemainingBytes() > 0) {
            ByteString event = input.readRawBytes();
            output.appendDelimited(event.size() <= MAX_EVENT_BYTES ? event : truncateEvent(event));
        }
        return output.toByteString();
    }

    private static ByteString truncateEvent(ByteString encoded) {
        Event.Builder event = Messages.parseMessage(Event.parser(), encoded).toBuilder();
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

package io.callswitch.bench.consumers;

import io.callswitch.client.model.Event;
import io.callswitch.client.model.EventType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Finds an event's first fields in its bytes, which takes a tenth of the time of the SDK's parser. They contain no escapes. */
final class EventFields {
    private static final byte[] CALL_ID_PREFIX = toBytes("\"call_id\":\"");
    private static final byte[] OWNER_PREFIX = toBytes("\"owner\":\"");
    private static final byte[] TYPE_PREFIX = toBytes("\"type\":\"");
    private static final byte[] CALL_TYPE_PREFIX = toBytes("call.");
    private static final byte[] ATTRIBUTES_TYPE_PREFIX = toBytes("call.attr");

    private final byte[] json;
    private final int start;
    private final int end;

    EventFields(Event event) {
        ByteBuffer buffer = event.getBuffer();
        json = buffer.array();
        end = buffer.arrayOffset() + buffer.limit();
        start = end - buffer.remaining();
    }

    String getCallId() {
        return readValue(CALL_ID_PREFIX);
    }

    String getOwner() {
        return readValue(OWNER_PREFIX);
    }

    EventType getType() {
        return EventType.fromName(readValue(TYPE_PREFIX));
    }

    /** Returns whether the event can start, move or end a call. */
    boolean hasLifecycleType() {
        int index = findValue(TYPE_PREFIX);
        return matchesAt(index, CALL_TYPE_PREFIX) && !matchesAt(index, ATTRIBUTES_TYPE_PREFIX);
    }

    private String readValue(byte[] prefix) {
        int valueStart = findValue(prefix);
        int valueEnd = valueStart;
        while (valueEnd < end && json[valueEnd] != '"') {
            valueEnd++;
        }
        return new String(json, valueStart, valueEnd - valueStart, StandardCharsets.ISO_8859_1);
    }

    /** Returns the index after the first {@code prefix}, or {@code end}. */
    private int findValue(byte[] prefix) {
        for (int index = start; index + prefix.length <= end; index++) {
            if (json[index + 1] == prefix[1] && json[index] == '"' && matchesAt(index, prefix)) {
                return index + prefix.length;
            }
        }
        return end;
    }

    private boolean matchesAt(int index, byte[] expected) {
        return Arrays.equals(json, index, Math.min(end, index + expected.length), expected, 0, expected.length);
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}

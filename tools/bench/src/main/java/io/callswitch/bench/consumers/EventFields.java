package io.callswitch.bench.consumers;

import io.callswitch.client.model.Event;
import io.callswitch.client.model.EventType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds an event's first fields in its bytes, which takes a tenth of the time of the SDK's parser. They contain no escapes. */
final class EventFields {
    private static final byte[] CALL_ID_PREFIX = toBytes("\"call_id\":\"");
    private static final byte[] OWNER_PREFIX = toBytes("\"owner\":\"");
    private static final byte[] TYPE_PREFIX = toBytes("\"type\":\"");
    private static final byte[] SOURCES_PREFIX = toBytes("\"sources\":[");
    private static final byte[] TARGETS_PREFIX = toBytes("\"targets\":[");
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

    /** The event must be a join or a split. */
    List<String> listSourceIds() {
        int sourcesIndex = findValue(SOURCES_PREFIX, start);
        return listCallIds(sourcesIndex, findValue(TARGETS_PREFIX, sourcesIndex));
    }

    List<String> listTargetIds() {
        return listCallIds(findValue(TARGETS_PREFIX, start), end);
    }

    /** Returns whether the event can start, move or end a call. */
    boolean hasLifecycleType() {
        int index = findValue(TYPE_PREFIX, start);
        return matchesAt(index, CALL_TYPE_PREFIX) && !matchesAt(index, ATTRIBUTES_TYPE_PREFIX);
    }

    private List<String> listCallIds(int fromIndex, int toIndex) {
        List<String> callIds = new ArrayList<>(2);
        for (int index = findValue(CALL_ID_PREFIX, fromIndex);
                index < toIndex;
                index = findValue(CALL_ID_PREFIX, index)) {
            callIds.add(readString(index));
        }
        return callIds;
    }

    private String readValue(byte[] prefix) {
        return readString(findValue(prefix, start));
    }

    private String readString(int valueStart) {
        int valueEnd = valueStart;
        while (valueEnd < end && json[valueEnd] != '"') {
            valueEnd++;
        }
        return new String(json, valueStart, valueEnd - valueStart, StandardCharsets.ISO_8859_1);
    }

    /** Returns the index after the first {@code prefix} from {@code fromIndex}, or {@code end}. */
    private int findValue(byte[] prefix, int fromIndex) {
        for (int index = fromIndex; index + prefix.length <= end; index++) {
            if (json[index + 1] == prefix[1]
                    && json[index] == '"'
                    && json[index + 2] == prefix[2]
                    && matchesAt(index, prefix)) {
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

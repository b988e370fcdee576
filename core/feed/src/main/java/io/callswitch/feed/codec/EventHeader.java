package io.callswitch.feed.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.callswitch.calls.WireEvent;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** A view of an encoded event that reads only the fields up to its type, unless it is asked for the sources or targets. */
public final class EventHeader {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final byte TIME_TAG = Event.TIME_MICROS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;

    private final byte[] array;
    private final int start;
    private final int end;
    private final int headerEnd;
    private int callIdStart;
    private int callIdEnd;
    private long sequence;
    private int typeNumber;

    /** Reads the event from {@code start} to {@code end}. */
    public EventHeader(byte[] array, int start, int end) {
        this.array = array;
        this.start = start;
        this.end = end;
        int position = start;
        while (typeNumber == 0 && position < end) {
            int nextPosition = Wire.skipField(array, position);
            switch (WireFormat.getTagFieldNumber(array[position])) {
                case Event.CALL_ID_FIELD_NUMBER -> {
                    callIdStart = Wire.skipHeader(array, position);
                    callIdEnd = nextPosition;
                }
                case Event.SEQUENCE_FIELD_NUMBER -> sequence = Wire.readVarint(array, position + 1);
                case Event.TYPE_FIELD_NUMBER -> typeNumber = (int) Wire.readVarint(array, position + 1);
                default -> {}
            }
            position = nextPosition;
        }
        headerEnd = position;
        if (position > end) {
            throw new IllegalStateException("An event of " + (end - start) + " bytes is malformed");
        }
    }

    /** Reads the event whose length is at {@code position}. */
    public static EventHeader readDelimited(byte[] array, int position) {
        int start = Wire.skipVarint(array, position);
        return new EventHeader(array, start, start + (int) Wire.readVarint(array, position));
    }

    /** Returns a view of a copy of {@code event}, which keeps no larger array alive. */
    public static EventHeader copyEvent(ByteString event) {
        return new EventHeader(event.toByteArray(), 0, event.size());
    }

    /** Part of the file format. {@link String#hashCode} would not do: base-36 numbers collide under its multiplier 31. */
    public static int hashCallId(String callId) {
        byte[] encoded = callId.getBytes(UTF_8);
        return hashRange(encoded, 0, encoded.length);
    }

    public ByteString getEvent() {
        return UnsafeByteOperations.unsafeWrap(array, start, end - start);
    }

    /** Returns the position after the event in its array. */
    public int getEnd() {
        return end;
    }

    public String getCallId() {
        return new String(array, callIdStart, callIdEnd - callIdStart, UTF_8);
    }

    public boolean hasCallId(byte[] encodedCallId) {
        return Arrays.equals(array, callIdStart, callIdEnd, encodedCallId, 0, encodedCallId.length);
    }

    public long getCallKey() {
        return CallKeys.toCallKey(array, callIdStart, callIdEnd);
    }

    /** Returns the {@link #hashCallId} of the call's id. */
    public int getCallIdHash() {
        return hashRange(array, callIdStart, callIdEnd);
    }

    public long getSequence() {
        return sequence;
    }

    /** An owner writes the time right after the type, so this seldom reads any other field. */
    public long readTimeMicros() {
        return headerEnd + Long.BYTES < end && array[headerEnd] == TIME_TAG
                ? ByteBuffer.wrap(array).order(ByteOrder.LITTLE_ENDIAN).getLong(headerEnd + 1)
                : new WireMessage(array, start, end, Event.TIME_MICROS_FIELD_NUMBER)
                        .getLong(Event.TIME_MICROS_FIELD_NUMBER);
    }

    /** Returns the call's sequence after the event, or 0 if the event closes the call. */
    public long getLiveSequence() {
        return switch (typeNumber) {
            case EventType.CALL_ENDED_VALUE, EventType.CALL_SPLIT_VALUE, EventType.BILL_CORRECTED_VALUE -> 0;
            case EventType.CALL_RESYNCHRONIZED_VALUE -> decodeCall().getSequence();
            default -> sequence;
        };
    }

    /** Returns the state that a creation, join or resynchronization holds. */
    public CallState decodeCall() {
        return new WireMessage(array, start, end, Event.CALL_FIELD_NUMBER)
                .parseField(Event.CALL_FIELD_NUMBER, CallState.parser());
    }

    public List<WireRelatedCall> readSources() {
        return readRelatedCalls(Event.SOURCES_FIELD_NUMBER);
    }

    public List<WireRelatedCall> readTargets() {
        return readRelatedCalls(Event.TARGETS_FIELD_NUMBER);
    }

    /** Returns the call whose hangup a correction replaces. */
    public String readSourceCallId() {
        return new WireMessage(array, start, end, Event.SOURCE_CALL_ID_FIELD_NUMBER)
                .getString(Event.SOURCE_CALL_ID_FIELD_NUMBER);
    }

    public String readTenant() {
        return new WireMessage(array, start, end, Event.TENANT_FIELD_NUMBER).getString(Event.TENANT_FIELD_NUMBER);
    }

    public boolean isHangup() {
        return typeNumber == EventType.LEG_HANGUP_VALUE;
    }

    public boolean hasEstimatedBill() {
        return WireEvent.hasEstimatedBill(new WireMessage(array, start, end, Event.BILL_FIELD_NUMBER));
    }

    public boolean isCorrection() {
        return typeNumber == EventType.BILL_CORRECTED_VALUE;
    }

    public boolean isEnd() {
        return typeNumber == EventType.CALL_ENDED_VALUE;
    }

    public boolean isJoin() {
        return typeNumber == EventType.CALL_JOINED_VALUE;
    }

    public boolean isSplit() {
        return typeNumber == EventType.CALL_SPLIT_VALUE;
    }

    public boolean isResynchronization() {
        return typeNumber == EventType.CALL_RESYNCHRONIZED_VALUE;
    }

    private List<WireRelatedCall> readRelatedCalls(int field) {
        return isJoin() || isSplit()
                ? new WireMessage(array, start, end, field).listElements(field, WireRelatedCall::new)
                : List.of();
    }

    private static int hashRange(byte[] array, int start, int end) {
        long hash = 0;
        for (int position = start; position < end; position++) {
            hash = (hash + array[position]) * HASH_MULTIPLIER;
        }
        return (int) (hash >>> Integer.SIZE);
    }
}

package io.callswitch.feed.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.callswitch.feed.proto.RelatedCalls;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.runtime.Messages;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.List;

/**
 * The fields of an event that determine its order.
 *
 * @param liveSequence the call's sequence after the event, or 0 if the event closes the call
 */
public record EventHeader(
        String callId,
        long sequence,
        long liveSequence,
        int typeNumber,
        List<RelatedCall> sources,
        List<RelatedCall> targets) {
    private static final int CALL_ID_TAG = (Event.CALL_ID_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int SEQUENCE_TAG = (Event.SEQUENCE_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;
    private static final int STRING_HASH_MULTIPLIER = 31;
    private static final Parser<RelatedCalls> RELATED_CALLS_PARSER =
            DiscardUnknownFieldsParser.wrap(RelatedCalls.parser());

    /** Reads fields up to {@code type}, which is encoded after the id and sequence. Only a join or split is decoded further. */
    public static EventHeader parse(ByteString event) {
        CodedInputStream input = event.newCodedInput();
        String callId = "";
        long sequence = 0;
        int typeNumber = 0;
        try {
            while (typeNumber == 0 && !input.isAtEnd()) {
                int tag = input.readTag();
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case Event.CALL_ID_FIELD_NUMBER -> callId = input.readString();
                    case Event.SEQUENCE_FIELD_NUMBER -> sequence = input.readUInt64();
                    case Event.TYPE_FIELD_NUMBER -> typeNumber = input.readEnum();
                    default -> input.skipField(tag);
                }
            }
        } catch (IOException exception) {
            throw new IllegalStateException("An event of " + event.size() + " bytes is malformed", exception);
        }
        if (typeNumber == EventType.CALL_JOINED_VALUE || typeNumber == EventType.CALL_SPLIT_VALUE) {
            RelatedCalls decoded = Messages.parseMessage(RELATED_CALLS_PARSER, event);
            return new EventHeader(
                    callId,
                    sequence,
                    typeNumber == EventType.CALL_SPLIT_VALUE ? 0 : sequence,
                    typeNumber,
                    decoded.getSourcesList(),
                    decoded.getTargetsList());
        }
        long liveSequence = switch (typeNumber) {
            case EventType.CALL_ENDED_VALUE -> 0;
            case EventType.CALL_RESYNCHRONIZED_VALUE ->
                Messages.parseMessage(Event.parser(), event).getCall().getSequence();
            default -> sequence;
        };
        return new EventHeader(callId, sequence, liveSequence, typeNumber, List.of(), List.of());
    }

    /** Returns whether any event of {@code block} starts a call, or has a call id whose hash code is in {@code hashes}. */
    public static boolean hasFirstEventOrCallIdHash(ByteString block, IntSet hashes) {
        CodedInputStream input = block.newCodedInput();
        try {
            while (!input.isAtEnd()) {
                int eventEnd = input.readRawVarint32() + input.getTotalBytesRead();
                input.readTag();
                input.checkLastTagWas(CALL_ID_TAG);
                int hash = 0;
                for (int remainingBytes = input.readRawVarint32(); remainingBytes > 0; remainingBytes--) {
                    hash = STRING_HASH_MULTIPLIER * hash + input.readRawByte();
                }
                if (hashes.contains(hash) || input.readTag() != SEQUENCE_TAG || input.readUInt64() <= 1) {
                    return true;
                }
                input.skipRawBytes(eventEnd - input.getTotalBytesRead());
            }
        } catch (IOException exception) {
            throw new IllegalStateException("A block of " + block.size() + " bytes is malformed", exception);
        }
        return false;
    }

    public boolean hasSource(String sourceCallId) {
        return !sources.isEmpty()
                && sources.stream().anyMatch(source -> source.getCallId().equals(sourceCallId));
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
}

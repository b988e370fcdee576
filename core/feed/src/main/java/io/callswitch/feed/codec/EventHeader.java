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

package io.callswitch.calls.json;

import io.callswitch.calls.HangupCause;
import io.callswitch.calls.WireEvent;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.Digits;
import io.callswitch.calls.legacy.OversizedSignals;
import io.callswitch.protocol.proto.AttributeChanges;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ConferenceRole;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.NewLeg;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Recording;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Renders the public JSON of events from their encoded form. An instance reuses a buffer, so it is not thread-safe. */
public final class EventJson {
    /** The highest field number that an event, or a message within one, may have. */
    public static final int MAX_FIELD_NUMBER = Math.max(WireEvent.LAST_FIELD, WireLeg.LAST_FIELD);

    private static final int INITIAL_CAPACITY = 2048;
    private static final Event.PayloadCase[] PAYLOAD_CASES = Event.PayloadCase.values();
    private static final List<HangupCause> NAMED_CAUSES = List.of(HangupCause.values());

    private final JsonOutput output;

    public EventJson(Redaction redaction) {
        output = new JsonOutput(INITIAL_CAPACITY, redaction);
    }

    /** Returns null for {@link Redaction#NONE}, whose JSON its readers share. */
    public static @Nullable EventJson createRedactor(Redaction redaction) {
        return redaction == Redaction.NONE ? null : new EventJson(redaction);
    }

    public static byte[] renderEvent(long offset, Event event) {
        return new EventJson(Redaction.NONE)
                .renderEncodedEvent(offset, WireMessage.wrapContent(event.toByteString(), MAX_FIELD_NUMBER));
    }

    /** Returns UTF-8 with no line break, which starts with the property {@code offset} and ends with {@code data}. */
    public byte[] renderEncodedEvent(long offset, WireMessage storedEvent) {
        WireMessage event = OversizedSignals.truncateIfOversized(storedEvent);
        output.startDocument();
        output.writeNumber("offset", offset);
        output.writeString("call_id", event, Event.CALL_ID_FIELD_NUMBER);
        output.writeNumber("sequence", event.getLong(Event.SEQUENCE_FIELD_NUMBER));
        output.writeNumber("epoch", event.getLong(Event.EPOCH_FIELD_NUMBER));
        output.writeString("owner", event, Event.OWNER_FIELD_NUMBER);
        output.writeEnum("type", EnumNames.EVENT_TYPES, WireEvent.readType(event));
        output.writeOptionalTime("time", event.getLong(Event.TIME_MICROS_FIELD_NUMBER));
        output.writeOptionalString("tenant", event, Event.TENANT_FIELD_NUMBER);
        output.writeString("interaction_id", event, Event.INTERACTION_ID_FIELD_NUMBER);
        output.writeOptionalString("leg_id", event, Event.LEG_ID_FIELD_NUMBER);
        output.writeStrings("agent_ids", event, Event.AGENT_IDS_FIELD_NUMBER);
        output.writeOptionalString("queue", event, Event.QUEUE_FIELD_NUMBER);
        output.writeOptionalString("other_queue", event, Event.OTHER_QUEUE_FIELD_NUMBER);
        output.writeOptionalString("request_id", event, Event.REQUEST_ID_FIELD_NUMBER);
        output.writeOptionalString("application", event, Event.APPLICATION_FIELD_NUMBER);
        if (event.getLong(Event.SIGNAL_SEQUENCE_FIELD_NUMBER) != 0) {
            output.writeNumber("signal_sequence", event.getLong(Event.SIGNAL_SEQUENCE_FIELD_NUMBER));
        }
        output.writeObject("data", event, EventJson::writeData);
        return output.finishDocument();
    }

    private static void writeData(JsonOutput output, WireMessage event) {
        if (event.hasField(Event.REASON_FIELD_NUMBER)) {
            output.writeEnum("reason", EnumNames.REASONS, Event.Reason.forNumber((int)
                    event.getLong(Event.REASON_FIELD_NUMBER)));
        }
        if (WireEvent.readType(event) == EventType.CALL_RESYNCHRONIZED) {
            output.writeBoolean("live", event.hasField(Event.CALL_FIELD_NUMBER));
            if (event.hasField(Event.CALL_FIELD_NUMBER)) {
                output.writeNumber(
                        "last_sequence",
                        output.readMessage(event, Event.CALL_FIELD_NUMBER).getLong(CallState.SEQUENCE_FIELD_NUMBER));
            }
        }
        output.writeOptionalString("source_call_id", event, Event.SOURCE_CALL_ID_FIELD_NUMBER);
        if (event.hasField(Event.SOURCES_FIELD_NUMBER)) {
            output.writeObjects("sources", event, Event.SOURCES_FIELD_NUMBER, EventJson::writeRelatedCall);
            output.writeObjects("targets", event, Event.TARGETS_FIELD_NUMBER, EventJson::writeRelatedCall);
        }
        switch (findPayloadCase(event)) {
            case CALL -> CallJson.writeContent(output, output.readMessage(event, Event.CALL_FIELD_NUMBER));
            case NEW_LEG -> writeNewLeg(output, event);
            case BILL -> writeBill(output, output.readMessage(event, Event.BILL_FIELD_NUMBER));
            case ATTRIBUTE_CHANGES ->
                output.writeAttributes(
                        output.readMessage(event, Event.ATTRIBUTE_CHANGES_FIELD_NUMBER),
                        AttributeChanges.ATTRIBUTES_FIELD_NUMBER);
            case QUEUE_STAY -> writeQueueStay(output, event);
            case PLAYBACK -> CallJson.writePlayback(output, output.readMessage(event, Event.PLAYBACK_FIELD_NUMBER));
            case GATHER -> CallJson.writeGather(output, output.readMessage(event, Event.GATHER_FIELD_NUMBER));
            case RECORDING -> writeRecording(output, event);
            case TEXT -> writeText(output, event);
            case ROLE ->
                output.writeEnum("role", EnumNames.ROLES, ConferenceRole.forNumber((int)
                        event.getLong(Event.ROLE_FIELD_NUMBER)));
            case MEDIA, PAYLOAD_NOT_SET -> {}
        }
        if (event.hasField(Event.CALL_CONTEXT_FIELD_NUMBER)) {
            output.writeObject(
                    "call", output.readMessage(event, Event.CALL_CONTEXT_FIELD_NUMBER), CallJson::writeContent);
        }
        if (WireEvent.readType(event) == EventType.LEG_UPDATED) {
            output.writeBoolean("keep_alone", event.hasField(Event.KEEP_ALONE_FIELD_NUMBER));
        }
        FallbackJson.writeFallback(output, event, Event.FALLBACK_FIELD_NUMBER);
        if (event.hasField(Event.IS_FALLBACK_FIELD_NUMBER)) {
            output.writeBoolean("by_fallback", true);
        }
        output.writeOptionalString("gather_id", event, Event.GATHER_ID_FIELD_NUMBER);
        output.writeOptionalTime("stay_answered_at", event.getLong(Event.STAY_ANSWERED_AT_MICROS_FIELD_NUMBER));
        output.writeOptionalTime("occurred_at", event.getLong(Event.OCCURRED_AT_MICROS_FIELD_NUMBER));
        output.writeOptionalContent("user_data", event, Event.USER_DATA_FIELD_NUMBER);
    }

    private static Event.PayloadCase findPayloadCase(WireMessage event) {
        for (Event.PayloadCase payload : PAYLOAD_CASES) {
            if (payload != Event.PayloadCase.PAYLOAD_NOT_SET && event.hasField(payload.getNumber())) {
                return payload;
            }
        }
        return Event.PayloadCase.PAYLOAD_NOT_SET;
    }

    private static void writeText(JsonOutput output, WireMessage event) {
        int field = Event.TEXT_FIELD_NUMBER;
        switch (WireEvent.readType(event)) {
            case DTMF_SENT -> output.writeContent("digits", event, field);
            case DTMF_RECEIVED -> {
                if (output.getRedaction().hidesContent()) {
                    output.writeString("digit", Digits.MASK);
                } else {
                    output.writeString("digit", event, field);
                }
            }
            // The text of an error may quote any argument of the fallback's command.
            case FALLBACK_SKIPPED ->
                output.writeRedactable("detail", event, field, output.getRedaction() != Redaction.NONE);
            default -> output.writeContent("text", event, field);
        }
    }

    private static void writeRelatedCall(JsonOutput output, WireMessage related) {
        output.writeString("call_id", related, RelatedCall.CALL_ID_FIELD_NUMBER);
        if (related.getLong(RelatedCall.LAST_SEQUENCE_FIELD_NUMBER) != 0) {
            output.writeNumber("last_sequence", related.getLong(RelatedCall.LAST_SEQUENCE_FIELD_NUMBER));
        } else {
            output.writeStrings("leg_ids", related, RelatedCall.LEG_IDS_FIELD_NUMBER);
        }
        output.writeString("interaction_id", related, RelatedCall.INTERACTION_ID_FIELD_NUMBER);
        output.writeStrings("agent_ids", related, RelatedCall.AGENT_IDS_FIELD_NUMBER);
        output.writeOptionalString("queue", related, RelatedCall.QUEUE_FIELD_NUMBER);
    }

    private static void writeNewLeg(JsonOutput output, WireMessage event) {
        WireMessage newLeg = output.readMessage(event, Event.NEW_LEG_FIELD_NUMBER);
        CallJson.writeLegDetails(output, output.readMessage(newLeg, NewLeg.LEG_FIELD_NUMBER));
        output.writeOptionalAddress("caller", newLeg, NewLeg.CALLER_FIELD_NUMBER);
        output.writeOptionalString("queue", event, Event.QUEUE_FIELD_NUMBER);
        output.writeAttributes(newLeg, NewLeg.ATTRIBUTES_FIELD_NUMBER);
    }

    private static void writeBill(JsonOutput output, WireMessage bill) {
        WireMessage leg = output.readMessage(bill, Bill.LEG_FIELD_NUMBER);
        long endedAtMicros = bill.getLong(Bill.ENDED_AT_MICROS_FIELD_NUMBER);
        long causeCode = bill.getLong(Bill.CAUSE_FIELD_NUMBER);
        output.writeNumber("cause", causeCode);
        for (HangupCause cause : NAMED_CAUSES) {
            if (cause.getCode() == causeCode) {
                output.writeEnum("cause_name", EnumNames.CAUSES, cause);
            }
        }
        output.writeEnum("hung_up_by", EnumNames.INITIATORS, Bill.Initiator.forNumber((int)
                bill.getLong(Bill.HUNG_UP_BY_FIELD_NUMBER)));
        CallJson.writeLegDetails(output, leg);
        output.writeOptionalTime("ended_at", endedAtMicros);
        output.writeDuration("duration_ms", endedAtMicros - leg.getLong(Leg.CREATED_AT_MICROS_FIELD_NUMBER));
        Leg.State state = Leg.State.forNumber((int) leg.getLong(Leg.STATE_FIELD_NUMBER));
        boolean held = state == Leg.State.HELD;
        long talkMicros = held || state == Leg.State.ANSWERED
                ? endedAtMicros - leg.getLong(Leg.ANSWERED_AT_MICROS_FIELD_NUMBER)
                : 0;
        output.writeDuration("talk_ms", talkMicros);
        long openHoldMicros = held ? Math.max(0, endedAtMicros - leg.getLong(Leg.HELD_AT_MICROS_FIELD_NUMBER)) : 0;
        // Commands can hold a leg after the time of a delayed hangup signal.
        output.writeDuration(
                "hold_ms", Math.min(talkMicros, leg.getLong(Leg.HOLD_MICROS_FIELD_NUMBER) + openHoldMicros));
        output.writeBoolean("estimated", bill.hasField(Bill.ESTIMATED_FIELD_NUMBER));
    }

    private static void writeQueueStay(JsonOutput output, WireMessage event) {
        WireMessage stay = output.readMessage(event, Event.QUEUE_STAY_FIELD_NUMBER);
        CallJson.writeQueueStay(output, stay);
        if (WireEvent.readType(event) == EventType.CALL_DEQUEUED) {
            boolean answered = stay.hasField(QueueStay.ANSWERED_AT_MICROS_FIELD_NUMBER);
            long waitEndMicros = answered
                    ? stay.getLong(QueueStay.ANSWERED_AT_MICROS_FIELD_NUMBER)
                    : getEndMicros(event, stay, QueueStay.ENDED_AT_MICROS_FIELD_NUMBER);
            output.writeDuration("wait_ms", waitEndMicros - stay.getLong(QueueStay.ENQUEUED_AT_MICROS_FIELD_NUMBER));
            output.writeBoolean(
                    "abandoned",
                    !answered
                            && Event.Reason.forNumber((int) event.getLong(Event.REASON_FIELD_NUMBER))
                                    == Event.Reason.HANGUP);
            writeEstimateMark(output, stay, QueueStay.ESTIMATED_FIELD_NUMBER);
        }
    }

    private static void writeEstimateMark(JsonOutput output, WireMessage activity, int estimatedField) {
        if (activity.hasField(estimatedField)) {
            output.writeBoolean("estimated", true);
        }
    }

    private static long getEndMicros(WireMessage event, WireMessage activity, int endField) {
        return activity.hasField(endField) ? activity.getLong(endField) : event.getLong(Event.TIME_MICROS_FIELD_NUMBER);
    }

    private static void writeRecording(JsonOutput output, WireMessage event) {
        WireMessage recording = output.readMessage(event, Event.RECORDING_FIELD_NUMBER);
        CallJson.writeRecording(output, recording);
        if (WireEvent.readType(event) == EventType.RECORDING_STOPPED) {
            output.writeDuration(
                    "duration_ms",
                    getEndMicros(event, recording, Recording.ENDED_AT_MICROS_FIELD_NUMBER)
                            - recording.getLong(Recording.STARTED_AT_MICROS_FIELD_NUMBER));
            writeEstimateMark(output, recording, Recording.ESTIMATED_FIELD_NUMBER);
        }
    }
}

package io.callswitch.calls.json;

import io.callswitch.calls.Calls;
import io.callswitch.calls.HangupCause;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.List;

/** Renders the public JSON of events. Thread-safe. */
public final class EventJson {
    private static final List<HangupCause> NAMED_CAUSES = List.of(HangupCause.values());

    private EventJson() {}

    /** Returns UTF-8 with no line break, which starts with the property {@code offset} and ends with {@code data}. */
    public static byte[] renderEvent(long offset, Event event) {
        return JsonOutput.renderObject(output -> {
            output.writeNumber("offset", offset);
            output.writeString("call_id", event.getCallId());
            output.writeNumber("sequence", event.getSequence());
            output.writeNumber("epoch", event.getEpoch());
            output.writeString("owner", event.getOwner());
            output.writeString("type", EnumNames.EVENT_TYPES.getName(event.getType()));
            output.writeOptionalTime("time", event.getTimeMicros());
            output.writeString("interaction_id", event.getInteractionId());
            output.writeOptionalString("leg_id", event.getLegId());
            output.writeStrings("agent_ids", event.getAgentIdsList());
            output.writeOptionalString("queue", event.getQueue());
            output.writeOptionalString("request_id", event.getRequestId());
            if (event.getSignalSequence() != 0) {
                output.writeNumber("signal_sequence", event.getSignalSequence());
            }
            output.writeObject("data", event, EventJson::writeData);
        });
    }

    private static void writeData(JsonOutput output, Event event) {
        if (event.getReason() != Event.Reason.REASON_UNSPECIFIED) {
            output.writeString("reason", EnumNames.REASONS.getName(event.getReason()));
        }
        if (event.getType() == EventType.CALL_RESYNCHRONIZED) {
            output.writeBoolean("live", event.hasCall());
            if (event.hasCall()) {
                output.writeNumber("last_sequence", event.getCall().getSequence());
            }
        }
        output.writeOptionalString("source_call_id", event.getSourceCallId());
        if (event.getSourcesCount() > 0) {
            output.writeObjects("sources", event.getSourcesList(), EventJson::writeRelatedCall);
            output.writeObjects("targets", event.getTargetsList(), EventJson::writeRelatedCall);
        }
        switch (event.getPayloadCase()) {
            case CALL -> CallJson.writeContent(output, event.getCall());
            case NEW_LEG -> writeNewLeg(output, event);
            case BILL -> writeBill(output, event.getBill());
            case ATTRIBUTE_CHANGES ->
                output.writeAttributes(event.getAttributeChanges().getAttributesList());
            case QUEUE_STAY -> writeQueueStay(output, event);
            case PLAYBACK -> CallJson.writePlayback(output, event.getPlayback());
            case GATHER -> CallJson.writeGather(output, event.getGather());
            case RECORDING -> writeRecording(output, event);
            case TEXT -> output.writeString(getTextProperty(event.getType()), event.getText());
            case ROLE -> output.writeString("role", EnumNames.ROLES.getName(event.getRole()));
            case PAYLOAD_NOT_SET -> {}
        }
        output.writeOptionalTime("occurred_at", event.getOccurredAtMicros());
        output.writeOptionalString("user_data", event.getUserData());
    }

    private static String getTextProperty(EventType type) {
        return switch (type) {
            case DTMF_SENT -> "digits";
            case DTMF_RECEIVED -> "digit";
            default -> "text";
        };
    }

    private static void writeRelatedCall(JsonOutput output, RelatedCall call) {
        output.writeString("call_id", call.getCallId());
        if (call.getLastSequence() != 0) {
            output.writeNumber("last_sequence", call.getLastSequence());
        } else {
            output.writeStrings("leg_ids", call.getLegIdsList());
        }
        output.writeString("interaction_id", call.getInteractionId());
        output.writeStrings("agent_ids", call.getAgentIdsList());
        output.writeOptionalString("queue", call.getQueue());
    }

    private static void writeNewLeg(JsonOutput output, Event event) {
        CallJson.writeLegDetails(output, event.getNewLeg().getLeg());
        output.writeOptionalString("caller", event.getNewLeg().getCaller());
        output.writeOptionalString("queue", event.getQueue());
        output.writeAttributes(event.getNewLeg().getAttributesList());
    }

    private static void writeBill(JsonOutput output, Bill bill) {
        Leg leg = bill.getLeg();
        long endedAtMicros = bill.getEndedAtMicros();
        output.writeNumber("cause", bill.getCause());
        for (HangupCause cause : NAMED_CAUSES) {
            if (cause.getCode() == bill.getCause()) {
                output.writeString("cause_name", EnumNames.CAUSES.getName(cause));
            }
        }
        output.writeString("hung_up_by", EnumNames.INITIATORS.getName(bill.getHungUpBy()));
        CallJson.writeLegDetails(output, leg);
        output.writeOptionalTime("ended_at", endedAtMicros);
        output.writeDuration("duration_ms", endedAtMicros - leg.getCreatedAtMicros());
        output.writeDuration("talk_ms", Calls.isAnswered(leg) ? endedAtMicros - leg.getAnsweredAtMicros() : 0);
        output.writeDuration("hold_ms", Calls.getHoldMicros(leg, endedAtMicros));
    }

    private static void writeQueueStay(JsonOutput output, Event event) {
        CallJson.writeQueueStay(output, event.getQueueStay());
        if (event.getType() == EventType.CALL_DEQUEUED) {
            output.writeDuration(
                    "wait_ms", event.getTimeMicros() - event.getQueueStay().getEnqueuedAtMicros());
            output.writeBoolean("abandoned", event.getReason() == Event.Reason.HANGUP);
        }
    }

    private static void writeRecording(JsonOutput output, Event event) {
        CallJson.writeRecording(output, event.getRecording());
        if (event.getType() == EventType.RECORDING_STOPPED) {
            output.writeDuration(
                    "duration_ms", event.getTimeMicros() - event.getRecording().getStartedAtMicros());
        }
    }
}

package io.callswitch.calls.json;

import io.callswitch.calls.Calls;
import io.callswitch.calls.LiveCall;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ConferenceRole;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Header;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Recording;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;

/** Renders a call for {@code GET /v1/calls/{call_id}} and {@code GET /v1/snapshot}. Thread-safe. */
public final class CallJson {
    private static final String OFFLINE_STATUS = "offline";

    private CallJson() {}

    public static byte[] renderCall(CallState call, long epoch, String owner, Redaction redaction) {
        return renderCall(new LiveCall(call.toByteString(), epoch, owner, /* timeMicros= */ 0), redaction);
    }

    public static byte[] renderCall(LiveCall call, Redaction redaction) {
        var state = new WireCall(call.wrapState());
        return renderWithStatus(
                state, EnumNames.CALL_STATUSES.getName(state.getStatus()), call.epoch(), call.owner(), redaction);
    }

    /**
     * Renders a call with the status {@code offline}.
     *
     * @param call the last state that this node knows, or a state with only the call id
     */
    public static byte[] renderOfflineCall(CallState call, long epoch, String owner, Redaction redaction) {
        return renderWithStatus(WireCall.encodeState(call), OFFLINE_STATUS, epoch, owner, redaction);
    }

    private static byte[] renderWithStatus(
            WireCall call, String status, long epoch, String owner, Redaction redaction) {
        return JsonOutput.renderObject(redaction, output -> {
            output.writeString("call_id", call, CallState.CALL_ID_FIELD_NUMBER);
            output.writeString("status", status);
            output.writeNumber("sequence", call.getSequence());
            output.writeNumber("epoch", epoch);
            output.writeString("owner", owner);
            output.writeOptionalString("tenant", call, CallState.TENANT_FIELD_NUMBER);
            output.writeOptionalString("interaction_id", call, CallState.INTERACTION_ID_FIELD_NUMBER);
            output.writeStrings("agent_ids", call.getAgentIds());
            writeContent(output, call);
            output.writeOptionalTime("closed_at", call.getLong(CallState.CLOSED_AT_MICROS_FIELD_NUMBER));
            output.writeStrings("successors", call.isActive() ? List.of() : Calls.getSuccessorIds(call.decodeState()));
        });
    }

    /** Writes what a call has in common with the {@code data} of its first event. */
    static void writeContent(JsonOutput output, WireMessage call) {
        output.writeOptionalString("conference_id", call, CallState.CONFERENCE_ID_FIELD_NUMBER);
        output.writeOptionalAddress("caller", call, WireCall.selectCallerField(call));
        output.writeOptionalAddress("from", call, CallState.FROM_FIELD_NUMBER);
        output.writeOptionalAddress("to", call, CallState.TO_FIELD_NUMBER);
        output.writeOptionalString("queue", call, CallState.QUEUE_FIELD_NUMBER);
        output.writeAttributes(call, CallState.ATTRIBUTES_FIELD_NUMBER);
        output.writeObjects("legs", call, CallState.LEGS_FIELD_NUMBER, CallJson::writeLeg);
        if (call.hasField(CallState.QUEUE_STAY_FIELD_NUMBER)) {
            output.writeObject(
                    "queue_stay",
                    output.readMessage(call, CallState.QUEUE_STAY_FIELD_NUMBER),
                    CallJson::writeQueueStay);
        }
        if (call.hasField(CallState.RECORDING_FIELD_NUMBER)) {
            output.writeObject(
                    "recording", output.readMessage(call, CallState.RECORDING_FIELD_NUMBER), CallJson::writeRecording);
        }
        if (call.hasField(CallState.PLAYBACKS_FIELD_NUMBER)) {
            output.writeObjects("playbacks", call, CallState.PLAYBACKS_FIELD_NUMBER, CallJson::writePlayback);
        }
        output.writeOptionalTime("expires_at", call.getLong(CallState.END_DEADLINE_MICROS_FIELD_NUMBER));
        FallbackJson.writeFallback(output, call, CallState.FALLBACK_FIELD_NUMBER);
    }

    /** Writes what a leg has in common with its bill. */
    static void writeLegDetails(JsonOutput output, WireMessage leg) {
        output.writeString("direction", leg.getLong(Leg.INBOUND_FIELD_NUMBER) != 0 ? "inbound" : "outbound");
        output.writeString("trunk", leg, Leg.TRUNK_FIELD_NUMBER);
        output.writeOptionalAddress("from", leg, Leg.FROM_FIELD_NUMBER);
        output.writeAddress("to", leg, Leg.TO_FIELD_NUMBER);
        output.writeOptionalString("agent_id", leg, Leg.AGENT_ID_FIELD_NUMBER);
        if (leg.hasField(Leg.KEEP_ALONE_FIELD_NUMBER)) {
            output.writeBoolean("keep_alone", true);
        }
        // A header can hold a number, as P-Asserted-Identity does, or an application's data.
        if (leg.hasField(Leg.HEADERS_FIELD_NUMBER) && output.getRedaction() == Redaction.NONE) {
            output.writeHeaders(leg.listMessages(Leg.HEADERS_FIELD_NUMBER, Header.VALUE_FIELD_NUMBER));
        }
        output.writeOptionalTime("created_at", leg.getLong(Leg.CREATED_AT_MICROS_FIELD_NUMBER));
        output.writeOptionalTime("ringing_at", leg.getLong(Leg.RINGING_AT_MICROS_FIELD_NUMBER));
        output.writeOptionalTime("answered_at", leg.getLong(Leg.ANSWERED_AT_MICROS_FIELD_NUMBER));
    }

    static void writeQueueStay(JsonOutput output, WireMessage stay) {
        output.writeString("stay_id", stay, QueueStay.STAY_ID_FIELD_NUMBER);
        output.writeString("queue", stay, QueueStay.QUEUE_FIELD_NUMBER);
        output.writeOptionalTime("enqueued_at", stay.getLong(QueueStay.ENQUEUED_AT_MICROS_FIELD_NUMBER));
        output.writeOptionalString("leg_id", stay, QueueStay.LEG_ID_FIELD_NUMBER);
        output.writeOptionalTime("answered_at", stay.getLong(QueueStay.ANSWERED_AT_MICROS_FIELD_NUMBER));
    }

    static void writeRecording(JsonOutput output, WireMessage recording) {
        output.writeString("recording_id", recording, Recording.RECORDING_ID_FIELD_NUMBER);
        output.writeOptionalTime("started_at", recording.getLong(Recording.STARTED_AT_MICROS_FIELD_NUMBER));
        output.writeBoolean("paused", recording.getLong(Recording.PAUSED_FIELD_NUMBER) != 0);
    }

    static void writePlayback(JsonOutput output, WireMessage playback) {
        output.writeString("playback_id", playback, Playback.PLAYBACK_ID_FIELD_NUMBER);
        output.writeOptionalString("leg_id", playback, Playback.LEG_ID_FIELD_NUMBER);
        output.writeOptionalContent("media", playback, Playback.MEDIA_FIELD_NUMBER);
        output.writeOptionalContent("text", playback, Playback.TEXT_FIELD_NUMBER);
        if (playback.hasField(Playback.LOOP_FIELD_NUMBER)) {
            output.writeBoolean("loop", true);
        }
    }

    static void writeGather(JsonOutput output, WireMessage gather) {
        output.writeString("gather_id", gather, Gather.GATHER_ID_FIELD_NUMBER);
        output.writeNumber("max_digits", gather.getLong(Gather.MAX_DIGITS_FIELD_NUMBER));
        output.writeOptionalString("terminator", gather, Gather.TERMINATOR_FIELD_NUMBER);
        output.writeBoolean("sensitive", gather.getLong(Gather.SENSITIVE_FIELD_NUMBER) != 0);
        output.writeOptionalTime("expires_at", gather.getLong(Gather.DEADLINE_MICROS_FIELD_NUMBER));
        output.writeContent("digits", gather, Gather.DIGITS_FIELD_NUMBER);
        if (gather.hasField(Gather.INTER_DIGIT_TIMEOUT_MS_FIELD_NUMBER)) {
            output.writeNumber("inter_digit_timeout_ms", gather.getLong(Gather.INTER_DIGIT_TIMEOUT_MS_FIELD_NUMBER));
        }
        if (gather.hasField(Gather.MASKING_CONTINUES_FIELD_NUMBER)) {
            output.writeBoolean("masking_continues", true);
        }
    }

    private static void writeLeg(JsonOutput output, WireMessage leg) {
        output.writeString("leg_id", leg, Leg.LEG_ID_FIELD_NUMBER);
        output.writeEnum("state", EnumNames.LEG_STATES, Leg.State.forNumber((int) leg.getLong(Leg.STATE_FIELD_NUMBER)));
        writeLegDetails(output, leg);
        output.writeBoolean("muted", leg.getLong(Leg.MUTED_FIELD_NUMBER) != 0);
        output.writeEnum("role", EnumNames.ROLES, ConferenceRole.forNumber((int) leg.getLong(Leg.ROLE_FIELD_NUMBER)));
        output.writeNumber("last_signal_sequence", leg.getLong(Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER));
        if (leg.hasField(Leg.GATHER_FIELD_NUMBER)) {
            output.writeObject("gather", output.readMessage(leg, Leg.GATHER_FIELD_NUMBER), CallJson::writeGather);
        }
        if (leg.hasField(Leg.MASKING_FIELD_NUMBER)) {
            output.writeObject("masking", output.readMessage(leg, Leg.MASKING_FIELD_NUMBER), CallJson::writeGather);
        }
    }
}

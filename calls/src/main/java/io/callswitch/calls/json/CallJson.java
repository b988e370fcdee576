package io.callswitch.calls.json;

import io.callswitch.calls.Calls;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Recording;
import java.util.List;

/** Renders a call for {@code GET /v1/calls/{call_id}} and {@code GET /v1/snapshot}. Thread-safe. */
public final class CallJson {
    private static final String OFFLINE_STATUS = "offline";

    private CallJson() {}

    public static byte[] renderCall(CallState call, long epoch, String owner) {
        return renderWithStatus(call, EnumNames.CALL_STATUSES.getName(call.getStatus()), epoch, owner);
    }

    /**
     * Renders a call with the status {@code offline}.
     *
     * @param call the last state that this node knows, or a state with only the call id
     */
    public static byte[] renderOfflineCall(CallState call, long epoch, String owner) {
        return renderWithStatus(call, OFFLINE_STATUS, epoch, owner);
    }

    private static byte[] renderWithStatus(CallState call, String status, long epoch, String owner) {
        return JsonOutput.renderObject(output -> {
            output.writeString("call_id", call.getCallId());
            output.writeString("status", status);
            output.writeNumber("sequence", call.getSequence());
            output.writeNumber("epoch", epoch);
            output.writeString("owner", owner);
            output.writeOptionalString("interaction_id", call.getInteractionId());
            output.writeStrings("agent_ids", Calls.getAgentIds(call));
            writeContent(output, call);
            output.writeOptionalTime("closed_at", call.getClosedAtMicros());
            output.writeStrings("successors", Calls.getSuccessorIds(call));
        });
    }

    /** Writes what a call has in common with the {@code data} of its first event. */
    static void writeContent(JsonOutput output, CallState call) {
        output.writeOptionalString("conference_id", call.getConferenceId());
        output.writeOptionalString("caller", call.getFrom());
        output.writeOptionalString("from", call.getFrom());
        output.writeOptionalString("to", call.getTo());
        output.writeOptionalString("queue", call.getQueue());
        output.writeAttributes(call.getAttributesList());
        output.writeObjects("legs", call.getLegsList(), CallJson::writeLeg);
        if (call.hasQueueStay()) {
            output.writeObject("queue_stay", call.getQueueStay(), CallJson::writeQueueStay);
        }
        if (call.hasRecording()) {
            output.writeObject("recording", call.getRecording(), CallJson::writeRecording);
        }
        List<Playback> playbacks = call.getPlaybacksList();
        if (!playbacks.isEmpty()) {
            output.writeObjects("playbacks", playbacks, CallJson::writePlayback);
        }
        output.writeOptionalTime("expires_at", call.getEndDeadlineMicros());
    }

    /** Writes what a leg has in common with its bill. */
    static void writeLegDetails(JsonOutput output, Leg leg) {
        output.writeString("direction", leg.getInbound() ? "inbound" : "outbound");
        output.writeString("trunk", leg.getTrunk());
        output.writeOptionalString("from", leg.getFrom());
        output.writeString("to", leg.getTo());
        output.writeOptionalString("agent_id", leg.getAgentId());
        output.writeOptionalTime("created_at", leg.getCreatedAtMicros());
        output.writeOptionalTime("ringing_at", leg.getRingingAtMicros());
        output.writeOptionalTime("answered_at", leg.getAnsweredAtMicros());
    }

    static void writeQueueStay(JsonOutput output, QueueStay stay) {
        output.writeString("stay_id", stay.getStayId());
        output.writeString("queue", stay.getQueue());
        output.writeOptionalTime("enqueued_at", stay.getEnqueuedAtMicros());
    }

    static void writeRecording(JsonOutput output, Recording recording) {
        output.writeString("recording_id", recording.getRecordingId());
        output.writeOptionalTime("started_at", recording.getStartedAtMicros());
        output.writeBoolean("paused", recording.getPaused());
    }

    static void writePlayback(JsonOutput output, Playback playback) {
        output.writeString("playback_id", playback.getPlaybackId());
        output.writeOptionalString("leg_id", playback.getLegId());
        output.writeOptionalString("media", playback.getMedia());
        output.writeOptionalString("text", playback.getText());
    }

    static void writeGather(JsonOutput output, Gather gather) {
        output.writeString("gather_id", gather.getGatherId());
        output.writeNumber("max_digits", gather.getMaxDigits());
        output.writeOptionalString("terminator", gather.getTerminator());
        output.writeBoolean("sensitive", gather.getSensitive());
        output.writeOptionalTime("expires_at", gather.getDeadlineMicros());
        output.writeString("digits", gather.getDigits());
    }

    private static void writeLeg(JsonOutput output, Leg leg) {
        output.writeString("leg_id", leg.getLegId());
        output.writeString("state", EnumNames.LEG_STATES.getName(leg.getState()));
        writeLegDetails(output, leg);
        output.writeBoolean("muted", leg.getMuted());
        output.writeString("role", EnumNames.ROLES.getName(leg.getRole()));
        output.writeNumber("last_signal_sequence", leg.getLastSignalSequence());
        if (leg.hasGather()) {
            output.writeObject("gather", leg.getGather(), CallJson::writeGather);
        }
    }
}

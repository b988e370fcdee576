package io.callswitch.calls.encoding;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.wire.WireWriter;

/**
 * Encodes commands and results to the same bytes as the generated code. That code has separate methods for each message, which
 * are rarely in the processor's caches. See journal/decisions/flat-actions.md.
 */
public final class CommandCodec {
    private static final int USUAL_COMMAND_BYTES = 144;
    private static final int USUAL_RESULT_BYTES = 48;

    private CommandCodec() {}

    /** Returns the command without its request id, which is its first field, its original fingerprint, its trunk instance, its sender and what it follows. */
    public static WireWriter encodeArguments(Command command) {
        var output = new WireWriter(USUAL_COMMAND_BYTES + command.getUserData().length());
        output.writeVarint(Command.TYPE_FIELD_NUMBER, command.getTypeValue());
        output.writeString(Command.USER_DATA_FIELD_NUMBER, command.getUserData());
        output.writeString(Command.LEG_ID_FIELD_NUMBER, command.getLegId());
        output.writeString(Command.TO_FIELD_NUMBER, command.getTo());
        output.writeString(Command.FROM_FIELD_NUMBER, command.getFrom());
        output.writeString(Command.AGENT_ID_FIELD_NUMBER, command.getAgentId());
        output.writeString(Command.QUEUE_FIELD_NUMBER, command.getQueue());
        for (int index = 0; index < command.getAttributesCount(); index++) {
            CallWriter.writeAttribute(output, Command.ATTRIBUTES_FIELD_NUMBER, command.getAttributes(index));
        }
        output.writeString(Command.TRUNK_FIELD_NUMBER, command.getTrunk());
        output.writeString(Command.MEDIA_FIELD_NUMBER, command.getMedia());
        output.writeString(Command.TEXT_FIELD_NUMBER, command.getText());
        output.writeString(Command.OTHER_CALL_ID_FIELD_NUMBER, command.getOtherCallId());
        output.writeStrings(Command.DROP_LEG_IDS_FIELD_NUMBER, command.getDropLegIdsList());
        output.writeVarint(Command.CAUSE_FIELD_NUMBER, command.getCause());
        output.writeString(Command.INTERACTION_ID_FIELD_NUMBER, command.getInteractionId());
        output.writeVarint(Command.RING_TIMEOUT_MS_FIELD_NUMBER, command.getRingTimeoutMs());
        output.writeVarint(Command.MAX_DURATION_MS_FIELD_NUMBER, command.getMaxDurationMs());
        output.writeString(Command.PLAYBACK_ID_FIELD_NUMBER, command.getPlaybackId());
        output.writeVarint(Command.MAX_DIGITS_FIELD_NUMBER, command.getMaxDigits());
        output.writeString(Command.TERMINATOR_FIELD_NUMBER, command.getTerminator());
        output.writeVarint(Command.TIMEOUT_MS_FIELD_NUMBER, command.getTimeoutMs());
        output.writeBoolean(Command.SENSITIVE_FIELD_NUMBER, command.getSensitive());
        output.writeString(Command.DIGITS_FIELD_NUMBER, command.getDigits());
        output.writeVarint(Command.ROLE_FIELD_NUMBER, command.getRoleValue());
        output.writeBoolean(Command.KEEP_ON_FAILURE_FIELD_NUMBER, command.getKeepOnFailure());
        output.writeBoolean(Command.KEEP_ALONE_FIELD_NUMBER, command.getKeepAlone());
        output.writeVarint(Command.INTER_DIGIT_TIMEOUT_MS_FIELD_NUMBER, command.getInterDigitTimeoutMs());
        for (int index = 0; index < command.getHeadersCount(); index++) {
            output.writeMessage(Command.HEADERS_FIELD_NUMBER, command.getHeaders(index));
        }
        output.writeString(Command.LEG_MEDIA_FIELD_NUMBER, command.getLegMedia());
        if (command.hasFallback()) {
            output.writeMessage(Command.FALLBACK_FIELD_NUMBER, command.getFallback());
        }
        output.writeBoolean(Command.LOOP_FIELD_NUMBER, command.getLoop());
        output.writeBoolean(Command.IS_FALLBACK_FIELD_NUMBER, command.getIsFallback());
        return output;
    }

    /** Encodes {@code result} without the call id, which is its first field, if that equals {@code scopeId}. */
    public static ByteString encodeResult(CommandResult result, String scopeId) {
        var output = new WireWriter(USUAL_RESULT_BYTES);
        output.writeString(
                CommandResult.CALL_ID_FIELD_NUMBER, result.getCallId().equals(scopeId) ? "" : result.getCallId());
        output.writeVarint(CommandResult.SEQUENCE_FIELD_NUMBER, result.getSequence());
        output.writeString(CommandResult.LEG_ID_FIELD_NUMBER, result.getLegId());
        output.writeString(CommandResult.PLAYBACK_ID_FIELD_NUMBER, result.getPlaybackId());
        output.writeString(CommandResult.GATHER_ID_FIELD_NUMBER, result.getGatherId());
        output.writeString(CommandResult.RECORDING_ID_FIELD_NUMBER, result.getRecordingId());
        output.writeString(CommandResult.CONFERENCE_ID_FIELD_NUMBER, result.getConferenceId());
        output.writeStrings(CommandResult.SUCCESSORS_FIELD_NUMBER, result.getSuccessorsList());
        output.writeVarint(CommandResult.WAIT_MICROS_FIELD_NUMBER, result.getWaitMicros());
        return output.toByteString();
    }
}

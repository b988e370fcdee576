package io.callswitch.calls;

import io.callswitch.calls.encoding.CommandCodec;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandOrBuilder;
import io.callswitch.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The properties of a command that routing and de-duplication need. */
public final class Commands {
    private Commands() {}

    /** Returns whether {@code command} is for {@link CallEngine#createCall}. */
    public static boolean isCreation(CommandOrBuilder command) {
        return command.getType() == Command.Type.ORIGINATE || command.getType() == Command.Type.INCOMING;
    }

    /** Returns whether {@code command} is for {@link CallEngine#joinCalls}. */
    public static boolean isJoin(Command command) {
        return !command.getOtherCallId().isEmpty();
    }

    /** Returns the rejection of a ticket's command if {@code call} is active and has no leg of the ticket's agent. */
    public static @Nullable Problem checkSenderAgent(Command command, WireCall call) {
        String agentId = command.getSenderAgentId();
        return agentId.isEmpty() || !call.isActive() || call.getAgentIds().contains(agentId)
                ? null
                : new Problem(
                        ErrorCode.FORBIDDEN,
                        "Call " + call.getCallId() + " has no leg of the ticket's agent, " + agentId + ".");
    }

    /** Returns whether {@code command} supersedes its call by a split. */
    public static boolean isSplit(Command command) {
        return command.getType() == Command.Type.BLIND_TRANSFER
                || command.getType() == Command.Type.LEAVE_CONFERENCE
                || command.getType() == Command.Type.PARK;
    }

    /** Returns whether an owner of release 0.3.0 would ignore a part of {@code command}. */
    public static boolean needsFormat4(Command command) {
        return command.getHeadersCount() > 0
                || !command.getLegMedia().isEmpty()
                || command.hasFallback()
                || command.getLoop()
                || !command.getSenderAgentId().isEmpty()
                || command.getFollowSuccessors()
                || command.getType() == Command.Type.PARK
                || command.getType() == Command.Type.UPDATE_LEG
                || command.getType() == Command.Type.SET_FALLBACK;
    }

    /**
     * Returns a checksum of everything but the request id, which detects {@code request_id_conflict}. Key order and
     * white space of the JSON body do not affect it.
     */
    public static int computeFingerprint(Command command) {
        return computeFingerprint(command, CommandCodec.encodeArguments(command));
    }

    /** The same, for a caller that has the result of {@link CommandCodec#encodeArguments}. */
    public static int computeFingerprint(Command command, WireWriter arguments) {
        return command.hasOriginalFingerprint() ? command.getOriginalFingerprint() : arguments.computeChecksum();
    }
}

package io.callswitch.calls.json;

import static io.callswitch.calls.json.RequestJson.createInvalidRequest;

import io.callswitch.calls.Attributes;
import io.callswitch.calls.CallLimits;
import io.callswitch.calls.Commands;
import io.callswitch.calls.command.Digits;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.ConferenceRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Parses commands and renders their responses. An invalid command throws {@link ProblemException}. Thread-safe. */
public final class CommandJson {
    private CommandJson() {}

    public static Command parseCreation(RequestObject body, @Nullable String idempotencyKey) {
        return parseCreation(body, idempotencyKey, CommandSender.ANONYMOUS);
    }

    /**
     * Parses the body of {@code POST /v1/calls}.
     *
     * @param idempotencyKey the {@code Idempotency-Key} header, which may replace {@code request_id}
     */
    public static Command parseCreation(RequestObject body, @Nullable String idempotencyKey, CommandSender sender) {
        Command command = parseAnyCommand(body, idempotencyKey, sender, /* pathLegId= */ "");
        if (!Commands.isCreation(command)) {
            throw createInvalidRequest(
                    "type must be originate or incoming. Send other commands to /v1/calls/{call_id}/commands.");
        }
        return command;
    }

    public static Command parseCommand(RequestObject body, @Nullable String idempotencyKey) {
        return parseCommand(body, idempotencyKey, CommandSender.ANONYMOUS, /* pathLegId= */ "");
    }

    /** Parses the body of {@code POST /v1/legs/{leg_id}/commands}, or of {@code POST /v1/calls/{call_id}/commands} if {@code pathLegId} is empty. */
    public static Command parseCommand(
            RequestObject body, @Nullable String idempotencyKey, CommandSender sender, String pathLegId) {
        Command command = parseAnyCommand(body, idempotencyKey, sender, pathLegId);
        if (Commands.isCreation(command)) {
            throw createInvalidRequest("The types originate and incoming create a call. Send them to /v1/calls.");
        }
        return command;
    }

    /** Returns the body of a successful response. */
    public static byte[] renderResult(String requestId, CommandResult result) {
        return JsonOutput.renderObject(output -> {
            output.writeString("request_id", requestId);
            output.writeString("call_id", result.getCallId());
            output.writeNumber("sequence", result.getSequence());
            output.writeOptionalString("leg_id", result.getLegId());
            output.writeOptionalString("playback_id", result.getPlaybackId());
            output.writeOptionalString("gather_id", result.getGatherId());
            output.writeOptionalString("recording_id", result.getRecordingId());
            output.writeOptionalString("conference_id", result.getConferenceId());
            if (result.getSuccessorsCount() > 0) {
                output.writeStrings("successors", result.getSuccessorsList());
            }
        });
    }

    private static Command parseAnyCommand(
            RequestObject body, @Nullable String idempotencyKey, CommandSender sender, String pathLegId) {
        var fields = new FieldReader(body);
        Command.Builder command = Command.newBuilder()
                .setType(fields.requireEnum("type", EnumNames.COMMAND_TYPES))
                .setRequestId(readRequestId(fields, idempotencyKey))
                .setApplication(sender.application())
                .setSenderAgentId(sender.agentId());
        if (!Commands.isCreation(command)) {
            command.setFollowSuccessors(fields.readBoolean("follow_successors") || !pathLegId.isEmpty())
                    .setFollowedLegId(pathLegId);
        }
        return completeCommand(body, fields, command);
    }

    /** Reads the remaining fields of {@code body} into {@code command}, which has its type. */
    static Command completeCommand(RequestObject body, FieldReader fields, Command.Builder command) {
        readArguments(fields, command.setUserData(fields.readText("user_data")));
        fields.rejectUnknownFields();
        if (command.getFollowSuccessors() && !command.getLegId().isEmpty()) {
            followLeg(command);
        }
        return normalizeNumbers(command.build(), body.hasValue("to"));
    }

    private static void followLeg(Command.Builder command) {
        String pathLegId = command.getFollowedLegId();
        if (!pathLegId.isEmpty() && !pathLegId.equals(command.getLegId())) {
            throw createInvalidRequest("leg_id is " + FieldReader.quoteValue(command.getLegId())
                    + ", but the command addresses the leg " + FieldReader.quoteValue(pathLegId) + ".");
        }
        command.setFollowedLegId(command.getLegId());
    }

    /** A retry is compared as it was sent, so its outcome does not depend on the normalization of the release that stored it. */
    private static Command normalizeNumbers(Command original, boolean hasExplicitTo) {
        String to = hasExplicitTo ? Names.normalizeNumber("to", original.getTo()) : original.getTo();
        String from = Names.normalizeNumber("from", original.getFrom());
        return to.equals(original.getTo()) && from.equals(original.getFrom())
                ? original
                : original.toBuilder()
                        .setTo(to)
                        .setFrom(from)
                        .setOriginalFingerprint(Commands.computeFingerprint(original))
                        .build();
    }

    private static void readArguments(FieldReader fields, Command.Builder command) {
        switch (command.getType()) {
            case ORIGINATE -> readCreation(fields, command);
            case INCOMING -> readIncoming(fields, command);
            case ANSWER, HOLD, UNHOLD, MUTE, UNMUTE, STOP_GATHER, LEAVE_CONFERENCE, PARK -> readLegId(fields, command);
            case UPDATE_LEG -> readLegId(fields, command).setKeepAlone(fields.requireBoolean("keep_alone"));
            case DIAL -> readLegOptions(fields, command.setTo(fields.requireName("to")));
            case HANGUP -> readOptionalLegId(fields, command).setCause(fields.readCause());
            case SET_FALLBACK -> FallbackJson.readFallback(fields, command);
            case PLAY -> readPlayback(fields, command);
            case STOP_PLAYBACK ->
                command.setPlaybackId(fields.requireName("playback_id")).setLegId(fields.readName("leg_id"));
            case GATHER -> readGather(fields, command);
            case SEND_DTMF ->
                readLegId(fields, command)
                        .setDigits(requireKeys("digits", fields.requireName("digits"), CallLimits.MAX_DIGIT_COUNT));
            case SET_ATTRIBUTES -> command.addAllAttributes(convertAttributes(fields.requireObject("attributes")));
            case ENQUEUE -> command.setQueue(fields.requireLabel("queue"));
            case DEQUEUE -> command.setQueue(fields.readName("queue"));
            case BRIDGE -> readBridge(fields, command);
            case ATTENDED_TRANSFER -> readBridge(fields, command.addAllDropLegIds(readDropLegIds(fields)));
            case BLIND_TRANSFER -> readBlindTransfer(fields, command);
            case CONFERENCE ->
                command.setOtherCallId(fields.requireName("other_call_id"))
                        .setRole(fields.readEnum("role", EnumNames.ROLES, ConferenceRole.PARTICIPANT));
            case SET_ROLE -> readLegId(fields, command).setRole(fields.requireEnum("role", EnumNames.ROLES));
            case START_RECORDING,
                    PAUSE_RECORDING,
                    RESUME_RECORDING,
                    STOP_RECORDING,
                    TYPE_UNSPECIFIED,
                    UNRECOGNIZED -> {}
        }
    }

    /** A fallback's command gets its leg when it runs. */
    private static Command.Builder readLegId(FieldReader fields, Command.Builder command) {
        if (!command.getFollowedLegId().isEmpty()) {
            return readOptionalLegId(fields, command);
        }
        return command.getIsFallback() ? command : command.setLegId(fields.requireName("leg_id"));
    }

    /** The leg that a command addresses is its default. */
    private static Command.Builder readOptionalLegId(FieldReader fields, Command.Builder command) {
        String legId = fields.readName("leg_id");
        return command.setLegId(legId.isEmpty() ? command.getFollowedLegId() : legId);
    }

    private static String readRequestId(FieldReader fields, @Nullable String idempotencyKey) {
        String requestId = fields.readText("request_id");
        if (requestId.isEmpty()) {
            if (idempotencyKey == null) {
                throw createInvalidRequest("request_id or an Idempotency-Key header is required.");
            }
            requestId = idempotencyKey;
        } else if (idempotencyKey != null && !idempotencyKey.equals(requestId)) {
            throw createInvalidRequest("request_id differs from the Idempotency-Key header.");
        }
        return FieldReader.requireLength("request_id", requestId, CallLimits.MAX_REQUEST_ID_LENGTH);
    }

    private static void readCreation(FieldReader fields, Command.Builder command) {
        readLegOptions(fields, command.setTo(fields.requireName("to")));
        command.setQueue(fields.readLabel("queue"))
                .setInteractionId(fields.readLabel("interaction_id"))
                .setMaxDurationMs(fields.readTimeoutMillis("max_duration_ms"));
        FallbackJson.readFallback(fields, command);
        RequestObject attributes = fields.readObject("attributes");
        if (attributes != null) {
            command.addAllAttributes(convertAttributes(attributes));
        }
    }

    private static void readIncoming(FieldReader fields, Command.Builder command) {
        readCreation(fields, command);
        String instance = fields.readName("trunk_instance");
        command.setTrunkInstanceId(InstanceKey.parseId(instance));
        if (!instance.isEmpty() && command.getTrunkInstanceId() == InstanceKey.OLDEST) {
            throw createInvalidRequest(
                    "trunk_instance must be the id of an instance, which has 16 hexadecimal digits, but is "
                            + FieldReader.quoteValue(instance) + ".");
        }
    }

    private static void readLegOptions(FieldReader fields, Command.Builder command) {
        command.setFrom(fields.readName("from"))
                .setAgentId(fields.readLabel("agent_id"))
                .setTrunk(fields.readLabel("trunk"))
                .setKeepAlone(fields.readBoolean("keep_alone"))
                .setRingTimeoutMs(fields.readTimeoutMillis("ring_timeout_ms"));
        LegDetailsJson.readDetails(fields, command);
    }

    private static void readPlayback(FieldReader fields, Command.Builder command) {
        readOptionalLegId(fields, command)
                .setMedia(fields.readText("media"))
                .setText(fields.readText("text"))
                .setLoop(fields.readBoolean("loop"));
        if (command.getMedia().isEmpty() == command.getText().isEmpty()) {
            throw createInvalidRequest("play requires exactly one of media and text.");
        }
    }

    private static void readGather(FieldReader fields, Command.Builder command) {
        readLegId(fields, command)
                .setMaxDigits((int) fields.requirePositiveInteger("max_digits", CallLimits.MAX_DIGIT_COUNT))
                .setTerminator(requireKeys("terminator", fields.readName("terminator"), 1))
                .setTimeoutMs(fields.readTimeoutMillis("timeout_ms"))
                .setInterDigitTimeoutMs(fields.readTimeoutMillis("inter_digit_timeout_ms"))
                .setSensitive(fields.readBoolean("sensitive"));
        if (command.getSensitive() && command.getTerminator().chars().anyMatch(Character::isDigit)) {
            throw createInvalidRequest(
                    "terminator of a sensitive gather cannot be 0 to 9, because the trunk masks those keys.");
        }
    }

    private static void readBridge(FieldReader fields, Command.Builder command) {
        command.setOtherCallId(fields.requireName("other_call_id"))
                .setKeepOnFailure(fields.readBoolean("keep_on_failure"));
    }

    private static void readBlindTransfer(FieldReader fields, Command.Builder command) {
        readLegId(fields, command)
                .setTo(fields.readName("to"))
                .setQueue(fields.readLabel("queue"))
                .setKeepOnFailure(fields.readBoolean("keep_on_failure"));
        readLegOptions(fields, command);
        if (command.getTo().isEmpty()) {
            command.setTo(command.getAgentId());
        }
        if (command.getTo().isEmpty() && command.getQueue().isEmpty()) {
            throw createInvalidRequest("blind_transfer requires to, agent_id or queue.");
        }
    }

    private static SortedSet<String> readDropLegIds(FieldReader fields) {
        JsonNode array = fields.requireNode("drop_leg_ids");
        if (!array.isArray() || array.isEmpty() || array.size() > CallLimits.MAX_LEG_COUNT) {
            throw createInvalidRequest(
                    "drop_leg_ids must be an array of 1 to " + CallLimits.MAX_LEG_COUNT + " leg ids.");
        }
        var legIds = new TreeSet<String>();
        for (JsonNode element : array) {
            String legId = FieldReader.convertName("Each of drop_leg_ids", element);
            if (!legIds.add(legId)) {
                throw createInvalidRequest("drop_leg_ids lists " + legId + " twice.");
            }
        }
        return legIds;
    }

    private static String requireKeys(String field, String keys, int maxLength) {
        if (keys.length() > maxLength || keys.chars().anyMatch(key -> Digits.KEYS.indexOf(key) < 0)) {
            throw createInvalidRequest(
                    field + " must have at most " + maxLength + " of the characters " + Digits.KEYS + ".");
        }
        return keys;
    }

    private static List<Attribute> convertAttributes(RequestObject object) {
        var attributes = new ArrayList<Attribute>(object.getMemberCount());
        for (int index = 0; index < object.getMemberCount(); index++) {
            String key =
                    FieldReader.requireLength("A key of attributes", object.getName(index), CallLimits.MAX_NAME_LENGTH);
            String valueJson = object.isNull(index) ? "" : object.formatCanonical("A value of attributes", index);
            attributes.add(Attribute.newBuilder()
                    .setKey(FieldReader.requireWellFormed("A key of attributes", key))
                    .setValueJson(valueJson)
                    .build());
        }
        attributes.sort(Comparator.comparing(Attribute::getKey));
        Attributes.requireWithinLimit(attributes, ErrorCode.REQUEST_TOO_LARGE);
        return attributes;
    }
}

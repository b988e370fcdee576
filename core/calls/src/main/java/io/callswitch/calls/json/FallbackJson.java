package io.callswitch.calls.json;

import static io.callswitch.calls.json.RequestJson.createInvalidRequest;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.calls.CallLimits;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.wire.WireMessage;
import java.util.EnumSet;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** The field {@code fallback} of commands, tenants, calls and events. */
public final class FallbackJson {
    private static final Set<Command.Type> TYPES = EnumSet.of(
            Command.Type.ANSWER,
            Command.Type.UNHOLD,
            Command.Type.DIAL,
            Command.Type.HANGUP,
            Command.Type.PLAY,
            Command.Type.SET_ATTRIBUTES,
            Command.Type.ENQUEUE,
            Command.Type.BLIND_TRANSFER);

    private FallbackJson() {}

    static void readFallback(FieldReader commandFields, Command.Builder command) {
        RequestObject object = commandFields.readObject("fallback");
        if (object != null) {
            command.setFallback(parseFallback(object));
        }
    }

    public static Fallback parseFallback(RequestObject object) {
        var fields = new FieldReader(object);
        Fallback.Builder fallback = Fallback.newBuilder()
                .setAfterMs((int) fields.requirePositiveInteger("after_ms", CallLimits.MAX_TIMEOUT_MILLIS));
        JsonNode commands = fields.requireNode("commands");
        fields.rejectUnknownFields();
        if (!commands.isArray() || commands.isEmpty() || commands.size() > CallLimits.MAX_FALLBACK_COMMAND_COUNT) {
            throw createInvalidRequest("fallback.commands must be an array of 1 to "
                    + CallLimits.MAX_FALLBACK_COMMAND_COUNT + " commands.");
        }
        for (int index = 0; index < commands.size(); index++) {
            try {
                fallback.addCommands(readCommand(commands.get(index), index == commands.size() - 1)
                        .toByteString());
            } catch (ProblemException exception) {
                throw new ProblemException(
                        exception.getProblem().code(),
                        "fallback.commands[" + index + "]: "
                                + exception.getProblem().detail());
            }
        }
        int sizeBytes = fallback.build().getSerializedSize();
        if (sizeBytes > CallLimits.MAX_FALLBACK_BYTES) {
            throw new ProblemException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "fallback has " + sizeBytes + " bytes, and the limit is " + CallLimits.MAX_FALLBACK_BYTES + ".");
        }
        return fallback.build();
    }

    /** Writes a fallback that has not started, if {@code message} has one. */
    static void writeFallback(JsonOutput output, WireMessage message, int field) {
        WireMessage fallback = message.hasField(field) ? output.readMessage(message, field) : null;
        if (fallback != null && !fallback.hasField(Fallback.RUNNING_FIELD_NUMBER)) {
            output.writeObject(
                    "fallback",
                    fallback,
                    (inner, content) -> inner.writeNumber("after_ms", content.getLong(Fallback.AFTER_MS_FIELD_NUMBER)));
        }
    }

    private static Command readCommand(JsonNode node, boolean isLast) {
        RequestObject body = RequestObject.parseBody(node.toString().getBytes(UTF_8));
        var fields = new FieldReader(body);
        Command.Type type = fields.requireEnum("type", EnumNames.COMMAND_TYPES);
        if (!TYPES.contains(type)) {
            throw createInvalidRequest("type must be one of: "
                    + String.join(
                            ", ",
                            TYPES.stream().map(EnumNames.COMMAND_TYPES::getName).toList()) + ".");
        }
        if (body.hasValue("leg_id")) {
            throw createInvalidRequest(
                    "leg_id is not allowed. The command applies to the customer's leg, or to the whole call.");
        }
        if (!isLast && (type == Command.Type.HANGUP || type == Command.Type.BLIND_TRANSFER)) {
            throw createInvalidRequest(
                    EnumNames.COMMAND_TYPES.getName(type) + " closes the call, so it must be the last command.");
        }
        return CommandJson.completeCommand(
                body, fields, Command.newBuilder().setType(type).setIsFallback(true));
    }
}

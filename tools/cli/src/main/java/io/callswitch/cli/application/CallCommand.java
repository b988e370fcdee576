package io.callswitch.cli.application;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Call;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.client.model.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Sends one command. */
@CommandLine.Command(
        name = "call",
        description = "Send a command to a call, or read a call, and print the JSON response.",
        footerHeading = "%nExamples:%n",
        footer = {
            "  callswitch call originate to=2041 agent_id=a17 attributes:='{\"tier\":2}'",
            "  callswitch call blind_transfer c12-3f leg_id=c12-3f-1 to=2050",
            "  callswitch call hold c12-3f-1",
            "  callswitch call get c12-3f",
            "  callswitch call hangup c12-3f",
        })
public final class CallCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "TYPE", description = "A command's type, or get.")
    private String type;

    @Parameters(
            index = "1..*",
            paramLabel = "ARGUMENT",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The id of the call or leg, unless the command creates a call; then FIELD=STRING or FIELD:=JSON.")
    private List<String> arguments = new ArrayList<>();

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            var response = switch (type) {
                case "originate", "incoming" ->
                    client.createCall(parseCommand(arguments)).thenApply(CommandResult::json);
                case "get" -> client.getCall(getCallId()).thenApply(Call::json);
                default -> sendCommand(client, getCallId()).thenApply(CommandResult::json);
            };
            output.printLine(response.join().toString());
        }
    }

    /** A leg id is a call id, a further dash and an ordinal. */
    private CompletableFuture<CommandResult> sendCommand(CallswitchClient client, String id) {
        Command command = parseCommand(arguments.subList(1, arguments.size()));
        return id.matches("c\\d+-\\w+-\\d+") ? client.sendLegCommand(id, command) : client.sendCommand(id, command);
    }

    private String getCallId() {
        if (arguments.isEmpty() || arguments.getFirst().contains("=")) {
            throw new CommandException("'call " + type + "' needs a call id as its first argument.");
        }
        return arguments.getFirst();
    }

    private Command parseCommand(List<String> fields) {
        Command command = Command.ofType(type);
        for (String field : fields) {
            int separatorIndex = field.indexOf('=');
            if (separatorIndex < 1) {
                throw new CommandException("expected FIELD=STRING or FIELD:=JSON, but found " + field);
            }
            String name = field.substring(0, separatorIndex);
            String value = field.substring(separatorIndex + 1);
            if (name.endsWith(":")) {
                command = command.with(name.substring(0, name.length() - 1), parseJson(field, value));
            } else {
                command = command.with(name, value);
            }
        }
        return command;
    }

    public static JsonNode parseJson(String field, String value) {
        try {
            return Json.MAPPER.readValue(value, JsonNode.class);
        } catch (JacksonException exception) {
            throw new CommandException("invalid JSON in " + field + ": " + exception.getOriginalMessage());
        }
    }
}

package io.callswitch.cli.application;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Json;
import io.callswitch.client.model.RequestIds;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends one command. */
@Command(
        name = "call",
        description = "Send a command to a call, or read a call, and print the JSON response.",
        footerHeading = "%nExamples:%n",
        footer = {
            "  callswitch call originate to=2041 agent_id=a17 attributes:='{\"tier\":2}'",
            "  callswitch call blind_transfer c12-3f leg_id=c12-3f-1 to=2050",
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
            description = "The call id, unless the command creates a call; then FIELD=STRING or FIELD:=JSON.")
    private List<String> arguments = new ArrayList<>();

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            var response = switch (type) {
                case "originate", "incoming" -> client.sendRequest("POST", "/v1/calls", parseCommand(arguments));
                case "get" -> client.sendRequest("GET", getCallPath(), null);
                default ->
                    client.sendRequest(
                            "POST", getCallPath() + "/commands", parseCommand(arguments.subList(1, arguments.size())));
            };
            output.printLine(response.join().toString());
        }
    }

    private String getCallPath() {
        if (arguments.isEmpty() || arguments.getFirst().contains("=")) {
            throw new CommandException("'call " + type + "' needs a call id as its first argument.");
        }
        return "/v1/calls/" + URLEncoder.encode(arguments.getFirst(), StandardCharsets.UTF_8);
    }

    private JsonNode parseCommand(List<String> fields) {
        ObjectNode command = Json.MAPPER
                .createObjectNode()
                .put("request_id", RequestIds.generateId())
                .put("type", type);
        for (String field : fields) {
            int separatorIndex = field.indexOf('=');
            if (separatorIndex < 1) {
                throw new CommandException("expected FIELD=STRING or FIELD:=JSON, but found " + field);
            }
            String name = field.substring(0, separatorIndex);
            String value = field.substring(separatorIndex + 1);
            if (name.endsWith(":")) {
                command.set(name.substring(0, name.length() - 1), parseJson(field, value));
            } else {
                command.put(name, value);
            }
        }
        return command;
    }

    private static JsonNode parseJson(String field, String value) {
        try {
            return Json.MAPPER.readValue(value, JsonNode.class);
        } catch (JacksonException exception) {
            throw new CommandException("invalid JSON in " + field + ": " + exception.getOriginalMessage());
        }
    }
}

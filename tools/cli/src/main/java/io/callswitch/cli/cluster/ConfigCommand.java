package io.callswitch.cli.cluster;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows and changes the cluster's settings. */
@Command(name = "config", description = "Show the settings of a running cluster, or change one on every node.")
public final class ConfigCommand implements Runnable {
    @Parameters(index = "0", arity = "0..1", paramLabel = "NAME", description = "One setting, such as event_retention.")
    private @Nullable String name;

    @Parameters(index = "1", arity = "0..1", paramLabel = "VALUE", description = "Its new value, such as 48h or 64GiB.")
    private @Nullable String value;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            if (name != null && value != null) {
                JsonNode setting =
                        client.getAdministration().putSetting(name, value).join();
                output.printResult(
                        setting, name + " is now " + setting.path("value").asString() + ".");
            } else {
                printSettings(client.getAdministration().listSettings().join());
            }
        }
    }

    private void printSettings(JsonNode result) {
        if (!result.path("current").asBoolean()) {
            output.printProgress(
                    "These are one node's values: it reaches no controller, or the controller waits for a node's seeds.");
        }
        if (name != null) {
            JsonNode setting = result.path("settings")
                    .valueStream()
                    .filter(candidate -> candidate.path("name").asString().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new CommandException(
                            "The cluster has no setting " + name + "; 'callswitch config' lists them."));
            output.printResult(setting, setting.path("value").asString());
        } else if (output.isJson()) {
            output.printLine(result.toString());
        } else {
            output.printTable(
                    List.of("SETTING", "VALUE", "DEFAULT"),
                    List.of("name", "value", "default"),
                    result.path("settings"));
        }
    }
}

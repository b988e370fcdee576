package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Prints the trunks. */
@Command(name = "trunks", description = "Show every trunk and its instances.")
public final class TrunksCommand implements Runnable {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            JsonNode result = client.getAdministration().listTrunks().join();
            if (output.isJson()) {
                output.printLine(result.toString());
            } else {
                printTrunks(result.path("trunks"));
            }
        }
    }

    private void printTrunks(JsonNode trunks) {
        output.printTable(
                List.of("TRUNK", "STATUS", "LOST LEGS", "ADOPTED LEGS", "TENANT"),
                List.of("name", "status", "lost_leg_count", "adopted_leg_count", "tenant"),
                trunks);
        ArrayNode instances = JsonNodeFactory.instance.arrayNode();
        for (JsonNode trunk : trunks) {
            trunk.path("instances")
                    .forEach(instance -> instances.add(((ObjectNode) instance).set("trunk", trunk.path("name"))));
        }
        if (!instances.isEmpty()) {
            output.printLine("");
            output.printTable(
                    List.of(
                            "TRUNK",
                            "INSTANCE",
                            "STATUS",
                            "LEGS",
                            "UNCONFIRMED",
                            "NODES",
                            "UPTIME (S)",
                            "NAME",
                            "SITE"),
                    List.of(
                            "trunk",
                            "id",
                            "status",
                            "leg_count",
                            "unconfirmed_leg_count",
                            "linked_node_count",
                            "uptime_seconds",
                            "name",
                            "site"),
                    instances);
        }
    }
}

package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Removes a node. */
@Command(
        name = "remove-node",
        description = "Move a node's replicas to other nodes and end its membership. The node may be down.")
public final class RemoveNodeCommand implements Runnable {
    /** A new sequencer copies every retained event before the old one leaves. */
    private static final Duration TIMEOUT = Duration.ofHours(6);

    @Parameters(paramLabel = "NODE", description = "The node's id.")
    private String nodeId;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        connection.excludeNode(nodeId);
        try (CallswitchClient client = connection.createClient(TIMEOUT)) {
            JsonNode result = output.waitWithProgress(
                    client.getAdministration().removeNode(nodeId), () -> StatusCommand.describeNode(client, nodeId));
            if (connection.usesClusterFile()) {
                connection.readCluster().write(connection.getClusterFile());
            }
            output.printResult(result, nodeId + " is removed. Stop its process and delete its directory.");
        }
    }
}

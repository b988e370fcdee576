package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.CallswitchException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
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
            updateClusterFile(connection, output);
            output.printResult(result, nodeId + " is removed. Stop its process and delete its directory.");
        } catch (CompletionException exception) {
            // A removal continues after its command is interrupted, and then only the cluster file lists the node.
            if (exception.getCause() instanceof CallswitchException cause
                    && cause.getCode().equals("node_not_found")) {
                updateClusterFile(connection, output);
            }
            throw exception;
        }
    }

    /** Writes the cluster file and the trunks' files without the nodes that {@code connection} excludes. */
    static void updateClusterFile(ConnectionOptions connection, Output output) {
        if (connection.usesClusterFile()) {
            connection.readCluster().write(connection.getClusterFile());
            TrunkFiles.updateNodes(connection.getClusterFile(), output);
        }
    }
}

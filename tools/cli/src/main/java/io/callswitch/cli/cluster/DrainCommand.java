package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Drains a node. */
@Command(
        name = "drain",
        description = {
            "Move a node's calls and streams to other nodes, and wait until it is safe to stop.",
            "The node stays drained, across restarts, until undrain."
        })
public final class DrainCommand implements Runnable {
    /** Longer than a node's own wait, so that its explanation arrives. */
    private static final Duration TIMEOUT = Duration.ofSeconds(65);

    @Parameters(paramLabel = "NODE", description = "The node's id.")
    private String nodeId;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient(TIMEOUT)) {
            JsonNode result = output.waitWithProgress(
                    client.getAdministration().drainNode(nodeId), () -> StatusCommand.describeNode(client, nodeId));
            output.printResult(result, nodeId + " is drained and safe to stop.");
        }
    }
}

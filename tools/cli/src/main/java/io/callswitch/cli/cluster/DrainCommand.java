package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.Administration;
import io.callswitch.client.CallswitchClient;
import java.time.Duration;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** Drains a node or a site. */
@Command(
        name = "drain",
        description = {
            "Move the calls and streams of a node or site to other nodes, and wait until it is safe to stop.",
            "It stays drained, across restarts, until undrain."
        })
public final class DrainCommand implements Runnable {
    /** Longer than a node's own wait, so that its explanation arrives. */
    private static final Duration TIMEOUT = Duration.ofSeconds(65);

    @ArgGroup(multiplicity = "1")
    private DrainTarget target;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient(TIMEOUT)) {
            Administration administration = client.getAdministration();
            String site = target.site;
            JsonNode result = site == null
                    ? output.waitWithProgress(
                            administration.drainNode(target.nodeId),
                            () -> StatusCommand.describeNode(client, target.nodeId))
                    : output.waitWithProgress(
                            administration.drainSite(site), () -> StatusCommand.describeSite(client, site));
            output.printResult(result, target.getName() + " is drained and safe to stop.");
        }
    }
}

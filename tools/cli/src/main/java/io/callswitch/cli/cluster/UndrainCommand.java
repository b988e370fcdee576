package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Ends or interrupts a drain. */
@Command(name = "undrain", description = "Return a drained node to service.")
public final class UndrainCommand implements Runnable {
    @Parameters(paramLabel = "NODE", description = "The node's id.")
    private String nodeId;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            output.printResult(
                    client.getAdministration().undrainNode(nodeId).join(),
                    nodeId + " is in service. Its calls return within seconds.");
        }
    }
}

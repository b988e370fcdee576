package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Ends or interrupts a drain. */
@Command(name = "undrain", description = "Return a drained node or site to service.")
public final class UndrainCommand implements Runnable {
    @ArgGroup(multiplicity = "1")
    private DrainTarget target;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            output.printResult(
                    (target.site == null
                                    ? client.getAdministration().undrainNode(target.nodeId)
                                    : client.getAdministration().undrainSite(target.site))
                            .join(),
                    target.getName() + " is in service. Its calls return within seconds.");
        }
    }
}

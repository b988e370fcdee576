package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Removes a trunk from the cluster's list. */
@Command(
        name = "remove-trunk",
        description = {
            "Forget a trunk that has stopped for good, so that commands that name it are rejected and it raises no alert.",
            "Its key stays valid, and it is added again if it connects."
        })
public final class RemoveTrunkCommand implements Runnable {
    @Parameters(paramLabel = "TRUNK", description = "A name from 'callswitch trunks'.")
    private String trunkName;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            output.printResult(
                    client.getAdministration().removeTrunk(trunkName).join(), "Trunk " + trunkName + " is removed.");
        }
    }
}

package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ClusterFileOption;
import io.callswitch.launcher.ClusterBootstrap;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Forms a cluster on empty disks. */
@Command(
        name = "bootstrap",
        description = {
            "Form the cluster that 'init --no-data' described, from its running nodes.",
            "It changes nothing unless every node has an empty data directory."
        })
public final class BootstrapCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterFileOption clusterOption;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for the nodes to start and to become ready.")
    private int timeoutSeconds = 180;

    @Override
    public void run() {
        ClusterBootstrap.formCluster(
                clusterOption.getClusterFile().resolveSibling(""), Duration.ofSeconds(timeoutSeconds));
        spec.commandLine().getOut().println("The cluster has formed, and every node is ready.");
    }
}

package io.callswitch.cli.cluster;

import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.server.ProcessLifecycle;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a local cluster. */
@Command(
        name = "up",
        description = {
            "Run a local cluster and the phone simulator until Ctrl-C.",
            "A directory that holds a cluster keeps its nodes, ports and data."
        })
public final class UpCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--nodes", paramLabel = "N", description = "The number of switch nodes.")
    private int switchCount = 3;

    @Option(names = "--gateways", paramLabel = "N", description = "The number of gateways.")
    private int gatewayCount = 3;

    @Mixin
    private PlanOptions options;

    @Override
    public void run() {
        PrintWriter out = spec.commandLine().getOut();
        ClusterPlan plan = options.applyTo(ClusterPlan.createLocal(switchCount, gatewayCount, options.basePort));
        out.println("Starting the cluster in " + options.directory);
        LocalCluster cluster = LocalCluster.start(plan, options.directory, LocalCluster.Options.createDefault());
        for (ClusterFile.Node node : cluster.getClusterFile().nodes()) {
            out.printf("  %-14s%s  pid %d%n", node.id(), node.url(), node.pid());
            var _ = cluster.getProcess(node.id())
                    .onExit()
                    .thenRun(
                            () -> out.println(node.id() + " has stopped. Its log is " + cluster.getLogFile(node.id())));
        }
        out.println("Ready. The token is in " + new ClusterDirectory(options.directory).getClusterFile()
                + ". Press Ctrl-C to stop.");
        ProcessLifecycle.runUntilTerminated(cluster::close);
    }
}

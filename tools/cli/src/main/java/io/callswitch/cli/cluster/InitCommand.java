package io.callswitch.cli.cluster;

import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterInitializer;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.NodePlan;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Creates a cluster for given hosts. */
@Command(
        name = "init",
        description = {
            "Create a cluster: one directory per node, with its configuration, secrets and first data.",
            "List a host twice to run two nodes on it."
        })
public final class InitCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--switch-hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "The hosts of the switch nodes.")
    private List<String> switchHosts;

    @Option(
            names = "--gateway-hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "The hosts of the gateways.")
    private List<String> gatewayHosts;

    @Option(
            names = "--sequencer-hosts",
            split = ",",
            paramLabel = "HOST",
            showDefaultValue = Visibility.NEVER,
            description = "The hosts of the sequencers, if not those of the first three gateways.")
    private List<String> sequencerHosts = new ArrayList<>();

    @Mixin
    private PlanOptions options;

    @Override
    public void run() {
        ClusterPlan plan = options.applyTo(ClusterPlan.createForHosts(
                stripAll(switchHosts), stripAll(gatewayHosts), stripAll(sequencerHosts), options.basePort));
        ClusterInitializer.initialize(plan, options.directory);
        PrintWriter out = spec.commandLine().getOut();
        var directory = new ClusterDirectory(options.directory);
        out.println("Copy each node's directory from " + directory.root() + " to its host, and start the node there:");
        for (NodePlan node : plan.nodes()) {
            out.printf(
                    "  %s: callswitch node --config %s%n",
                    node.host(), directory.root().relativize(directory.getConfigFile(node.id())));
        }
        out.println("For simulated phones, on any host: callswitch phones --config "
                + directory.root().relativize(directory.getPhonesConfigFile()));
        out.println("The administrator's token is in " + directory.getClusterFile());
    }

    private static List<String> stripAll(List<String> hosts) {
        return hosts.stream().map(String::strip).toList();
    }
}

package io.callswitch.cli.cluster;

import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterInitializer;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.NodePlan;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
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

    @Mixin
    private HostOptions hosts;

    @Mixin
    private PlanOptions options;

    @Option(
            names = "--no-data",
            description =
                    "Write no first data. The nodes start on empty disks, and the command bootstrap forms the cluster.")
    private boolean omitsData;

    @Override
    public void run() {
        ClusterPlan plan = options.applyTo(hosts.createPlan(options.basePort));
        if (omitsData) {
            ClusterInitializer.initializeWithoutData(plan, options.directory);
        } else {
            ClusterInitializer.initialize(plan, options.directory);
        }
        PrintWriter out = spec.commandLine().getOut();
        printStartInstructions(out, plan, new ClusterDirectory(options.directory));
        if (omitsData) {
            out.println("Once the nodes run, form the cluster: callswitch bootstrap --cluster " + options.directory);
        }
    }

    static void printStartInstructions(PrintWriter out, ClusterPlan plan, ClusterDirectory directory) {
        printSites(out, plan);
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

    private static void printSites(PrintWriter out, ClusterPlan plan) {
        if (plan.nodes().stream().noneMatch(NodePlan::hasNamedSite)) {
            out.println(
                    "No --site was given, so each host is assumed to fail alone. If hosts share a zone or region, one"
                            + " outage can take all replicas of a call: name them with --site, or later with set-sites.");
            return;
        }
        plan.nodes().stream()
                .collect(Collectors.groupingBy(
                        NodePlan::site, LinkedHashMap::new, Collectors.mapping(NodePlan::id, Collectors.joining(", "))))
                .forEach((site, nodeIds) -> out.println("Site " + site + ": " + nodeIds));
        plan.listSiteWarnings().forEach(warning -> out.println("Warning: " + warning));
    }
}

package io.callswitch.cli.cluster;

import io.callswitch.config.InvalidKeyException;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.FaultTargets;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.launcher.SiteDistance;
import io.callswitch.launcher.SiteNetwork;
import io.callswitch.server.ProcessLifecycle;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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

    @Option(
            names = "--sites",
            paramLabel = "NAME",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "The sites, which the nodes of each role take in turn.")
    private List<String> siteNames = List.of();

    @Option(
            names = "--round-trip",
            paramLabel = "SITE,SITE=MS",
            showDefaultValue = Visibility.NEVER,
            description = "Delay all traffic between two of the --sites, such as east,west=70.")
    private Map<String, Double> roundTripsMs = new LinkedHashMap<>();

    @Mixin
    private PlanOptions options;

    @Override
    public void run() {
        PrintWriter out = spec.commandLine().getOut();
        ClusterPlan plan =
                options.applyTo(ClusterPlan.createLocal(switchCount, gatewayCount, options.basePort, siteNames));
        var sites = new SiteNetwork.Layout(siteNames, parseDistances());
        out.println("Starting the cluster in " + options.directory);
        LocalCluster cluster = LocalCluster.start(
                plan,
                options.directory,
                new LocalCluster.Options(/* runPhones= */ true, FaultTargets.NONE, List.of(), sites));
        for (ClusterFile.Node node : cluster.getClusterFile().nodes()) {
            out.printf("  %-14s%s  pid %d%n", node.id(), node.url(), node.pid());
            var _ = cluster.getProcess(node.id())
                    .onExit()
                    .thenRun(
                            () -> out.println(node.id() + " has stopped. Its log is " + cluster.getLogFile(node.id())));
        }
        var directory = new ClusterDirectory(options.directory);
        siteNames.forEach(site -> out.println("Clients in " + site + " use " + directory.getSiteClusterFile(site)));
        out.println("Ready. The token is in " + directory.getClusterFile() + ". Press Ctrl-C to stop.");
        ProcessLifecycle.runUntilTerminated(cluster::close);
    }

    private List<SiteDistance> parseDistances() {
        List<SiteDistance> distances = new ArrayList<>();
        roundTripsMs.forEach((pair, roundTripMs) -> {
            try {
                distances.add(new SiteDistance(List.of(pair.split(",", -1)), roundTripMs, 0));
            } catch (InvalidKeyException exception) {
                throw new ParameterException(
                        spec.commandLine(), "Invalid --round-trip " + pair + ": " + exception.getMessage(), exception);
            }
        });
        return distances;
    }
}

package io.callswitch.cli.cluster;

import io.callswitch.launcher.ClusterPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The hosts of a new cluster, for {@code init} and {@code restore}. */
final class HostOptions {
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
            description = "The hosts of the sequencers, if not those of three gateways, in distinct sites.")
    private List<String> sequencerHosts = new ArrayList<>();

    @Option(
            names = "--site",
            paramLabel = "NAME=HOST,...",
            showDefaultValue = Visibility.NEVER,
            description = "A zone or region and its hosts. Repeat it for each site. Default: each host is a site.")
    private List<String> sites = new ArrayList<>();

    @Option(
            names = "--voting-only",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "A site that holds replicas, but leads only while no other can.")
    private List<String> votingOnlySites = new ArrayList<>();

    ClusterPlan createPlan(int basePort) {
        return ClusterPlan.createForHosts(
                        stripAll(switchHosts),
                        stripAll(gatewayHosts),
                        stripAll(sequencerHosts),
                        basePort,
                        SiteOptions.parseSites(sites))
                .withVotingOnlySites(Set.copyOf(votingOnlySites));
    }

    private static List<String> stripAll(List<String> hosts) {
        return hosts.stream().map(String::strip).toList();
    }
}

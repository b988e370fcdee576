package io.callswitch.cli.cluster;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.transport.HostPort;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Changes the sites of a running cluster. */
@Command(
        name = "set-sites",
        description = {
            "Assign the nodes of a running cluster to sites, in one change. Other nodes keep their sites.",
            "Replicas then move until each group has its voters in distinct sites."
        })
public final class SetSitesCommand implements Runnable {
    @Option(
            names = "--site",
            paramLabel = "NAME=HOST,...",
            showDefaultValue = Visibility.NEVER,
            description = "A site and its hosts or node ids. Repeat it for each site.")
    private List<String> sites = new ArrayList<>();

    @Option(
            names = "--voting-only",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "A site that holds replicas, but leads only while no other can.")
    private List<String> votingOnlySites = new ArrayList<>();

    @Option(
            names = "--may-lead",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "A site that is no longer voting-only.")
    private List<String> leadingSites = new ArrayList<>();

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        Map<String, String> sitesByHost = SiteOptions.parseSites(sites);
        if (sitesByHost.isEmpty() && votingOnlySites.isEmpty() && leadingSites.isEmpty()) {
            throw new CommandException("Give --site, --voting-only or --may-lead.");
        }
        if (votingOnlySites.stream().anyMatch(leadingSites::contains)) {
            throw new CommandException("A site cannot be both --voting-only and --may-lead.");
        }
        Map<String, ObjectNode> assignments = new LinkedHashMap<>();
        votingOnlySites.forEach(site -> getOrAddAssignment(assignments, site).put("voting_only", true));
        leadingSites.forEach(site -> getOrAddAssignment(assignments, site).put("voting_only", false));
        try (CallswitchClient client = connection.createClient()) {
            JsonNode nodes = client.getAdministration().getCluster().join().path("nodes");
            sitesByHost.forEach((host, site) -> findNodeIds(nodes, host)
                    .forEach(getOrAddAssignment(assignments, site).withArrayProperty("nodes")::add));
            output.printResult(
                    client.getAdministration()
                            .assignSites(List.copyOf(assignments.values()))
                            .join(),
                    "The sites are saved. Until the replicas have moved, 'callswitch status' warns of each site that they need.");
        }
    }

    /** Returns the host of a node in {@code GET /v1/cluster}. */
    static String getHost(JsonNode node) {
        return HostPort.valueOf(node.path("peer_address").asString()).host();
    }

    private static ObjectNode getOrAddAssignment(Map<String, ObjectNode> assignments, String site) {
        return assignments.computeIfAbsent(
                site, _ -> JsonNodeFactory.instance.objectNode().put("name", site));
    }

    private static List<String> findNodeIds(JsonNode nodes, String hostOrId) {
        List<String> nodeIds = nodes.valueStream()
                .filter(node -> node.path("id").asString().equals(hostOrId)
                        || getHost(node).equals(hostOrId))
                .map(node -> node.path("id").asString())
                .toList();
        if (nodeIds.isEmpty()) {
            throw new CommandException("The cluster has no node with the host or id " + hostOrId + ".");
        }
        return nodeIds;
    }
}

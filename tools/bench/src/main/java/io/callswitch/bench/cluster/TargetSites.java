package io.callswitch.bench.cluster;

import io.callswitch.bench.workload.Site;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.LaunchException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;

/** The workload's sites in the cluster under test: their nodes, and the addresses that their clients dial. */
public final class TargetSites {
    private final Map<String, List<String>> nodeIdsBySite = new LinkedHashMap<>();
    private final Map<String, ClusterFile> clusterFilesBySite = new LinkedHashMap<>();

    /** Describes a run without sites, whose {@link Site#UNNAMED} site has every node. */
    TargetSites(ClusterFile clusterFile) {
        nodeIdsBySite.put(
                Site.UNNAMED,
                clusterFile.nodes().stream().map(ClusterFile.Node::id).toList());
        clusterFilesBySite.put(Site.UNNAMED, clusterFile);
    }

    /** Supplies the addresses that the clients and trunks of one site dial. */
    @FunctionalInterface
    public interface ClientAddresses {
        ClusterFile getClusterFile(String site, Map<String, String> sitesByNodeId);
    }

    /** {@code status} is the response of {@code GET /v1/cluster}. */
    TargetSites(List<String> names, JsonNode status, ClientAddresses addresses) {
        Map<String, String> sitesByNodeId = new LinkedHashMap<>();
        status.path("nodes")
                .forEach(node -> sitesByNodeId.put(
                        node.path("id").asString(), node.path("site").asString("")));
        for (String name : names) {
            List<String> nodeIds = sitesByNodeId.keySet().stream()
                    .filter(nodeId -> name.equals(sitesByNodeId.get(nodeId)))
                    .toList();
            if (nodeIds.isEmpty()) {
                throw new LaunchException("The workload has the site %s, but the cluster's nodes are in %s."
                        .formatted(
                                name, sitesByNodeId.values().stream().distinct().toList()));
            }
            nodeIdsBySite.put(name, nodeIds);
            clusterFilesBySite.put(name, addresses.getClusterFile(name, sitesByNodeId));
        }
    }

    public List<String> getNames() {
        return List.copyOf(nodeIdsBySite.keySet());
    }

    public List<String> getNodeIds(String site) {
        return Objects.requireNonNull(nodeIdsBySite.get(site), site);
    }

    /** Returns the cluster with the addresses that the clients and trunks of {@code site} dial. */
    public ClusterFile getClusterFile(String site) {
        return Objects.requireNonNull(clusterFilesBySite.get(site), site);
    }

    /** Returns those of {@code nodes} that are in {@code site}, or all of them if none is. */
    List<ClusterFile.Node> selectNearest(String site, List<ClusterFile.Node> nodes) {
        List<ClusterFile.Node> localNodes = nodes.stream()
                .filter(node -> getNodeIds(site).contains(node.id()))
                .toList();
        return localNodes.isEmpty() ? nodes : localNodes;
    }
}

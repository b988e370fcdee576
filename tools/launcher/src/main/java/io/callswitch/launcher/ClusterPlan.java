package io.callswitch.launcher;

import io.callswitch.controller.ControllerGenesis;
import io.callswitch.launcher.NodeLayout.Location;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.server.config.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A cluster to create.
 *
 * @param settings values for every node's configuration, by dotted key, such as {@code threads.delivery_count}
 * @param loopbackHeapScale the fraction of the default initial heap for nodes on the loopback address, which share a machine
 */
public record ClusterPlan(
        List<NodePlan> nodes, int shardCount, TlsPlan tls, Map<String, String> settings, double loopbackHeapScale) {
    static final double DEFAULT_LOOPBACK_HEAP_SCALE = 0.25;
    public static final int DEFAULT_SHARD_COUNT = 192;
    private static final int MAX_SHARD_COUNT = 4096;

    private static final String LOOPBACK_HOST = "127.0.0.1";
    private static final int MAX_NODES_PER_ROLE = 1000;

    public ClusterPlan {
        checkCount("shard count", shardCount, MAX_SHARD_COUNT);
    }

    /** Plans a cluster on the loopback address. Each node takes two ports, from {@code basePort + 1}. */
    public static ClusterPlan createLocal(int switchCount, int gatewayCount, int basePort) {
        return createLocal(switchCount, gatewayCount, basePort, List.of());
    }

    /** Like {@link #createLocal(int, int, int)}. The nodes of each role take {@code siteNames} in turn. */
    public static ClusterPlan createLocal(int switchCount, int gatewayCount, int basePort, List<String> siteNames) {
        checkNodeCounts(switchCount, gatewayCount);
        return createDefault(NodeLayout.planNodes(
                listLocalLocations(switchCount, siteNames),
                listLocalLocations(gatewayCount, siteNames),
                List.of(),
                basePort));
    }

    /** Plans one node per listed host, and each host is a site. Each node takes its host's next two ports, from {@code basePort + 1}. */
    public static ClusterPlan createForHosts(
            List<String> switchHosts, List<String> gatewayHosts, List<String> sequencerHosts, int basePort) {
        return createForHosts(switchHosts, gatewayHosts, sequencerHosts, basePort, Map.of());
    }

    /** Like {@link #createForHosts(List, List, List, int)}. {@code sitesByHost} must be empty, or include every switch host. */
    public static ClusterPlan createForHosts(
            List<String> switchHosts,
            List<String> gatewayHosts,
            List<String> sequencerHosts,
            int basePort,
            Map<String, String> sitesByHost) {
        checkNodeCounts(switchHosts.size(), gatewayHosts.size());
        sitesByHost.forEach((host, site) -> {
            if (!switchHosts.contains(host) && !gatewayHosts.contains(host) && !sequencerHosts.contains(host)) {
                throw new LaunchException("The host %s of site %s has no node.".formatted(host, site));
            }
        });
        for (String host : switchHosts) {
            if (!sitesByHost.isEmpty() && !sitesByHost.containsKey(host)) {
                throw new LaunchException(
                        "The switch host " + host + " is in no site. Name a site for all or for none.");
            }
        }
        return createDefault(NodeLayout.planNodes(
                listLocations(switchHosts, sitesByHost),
                listLocations(gatewayHosts, sitesByHost),
                listLocations(sequencerHosts, sitesByHost),
                basePort));
    }

    /** The nodes of {@code siteNames} hold replicas, but lead only while no other voter can. */
    public ClusterPlan withVotingOnlySites(Set<String> siteNames) {
        for (String site : siteNames) {
            if (nodes.stream().noneMatch(node -> node.site().equals(site))) {
                throw new LaunchException("The voting-only site " + site + " has no node.");
            }
        }
        List<NodePlan> marked = nodes.stream()
                .map(node -> node.withVotingOnly(siteNames.contains(node.site())))
                .toList();
        if (marked.stream().allMatch(node -> node.votingOnly() || !node.roles().contains(NodeRole.SWITCH))) {
            throw new LaunchException("Every switch node would be voting-only. At least one site must lead.");
        }
        return new ClusterPlan(marked, shardCount, tls, settings, loopbackHeapScale);
    }

    /** Returns a sentence for each named site whose loss would stop a part of the cluster. */
    public List<String> listSiteWarnings() {
        List<ClusterNode> members =
                nodes.stream().map(node -> node.toClusterNode(/* tls= */ false)).toList();
        return new ControllerGenesis(members, shardCount, List.of()).listSiteWarnings();
    }

    public ClusterPlan withShardCount(int shardCount) {
        return new ClusterPlan(nodes, shardCount, tls, settings, loopbackHeapScale);
    }

    public ClusterPlan withTls(TlsPlan tls) {
        return new ClusterPlan(nodes, shardCount, tls, settings, loopbackHeapScale);
    }

    public ClusterPlan withSettings(Map<String, String> settings) {
        return new ClusterPlan(nodes, shardCount, tls, settings, loopbackHeapScale);
    }

    public ClusterPlan withLoopbackHeapScale(double loopbackHeapScale) {
        return new ClusterPlan(nodes, shardCount, tls, settings, loopbackHeapScale);
    }

    private static ClusterPlan createDefault(List<NodePlan> nodes) {
        return new ClusterPlan(
                nodes, DEFAULT_SHARD_COUNT, new TlsPlan.Disabled(), Map.of(), DEFAULT_LOOPBACK_HEAP_SCALE);
    }

    private static List<Location> listLocalLocations(int nodeCount, List<String> siteNames) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new Location(
                        LOOPBACK_HOST, siteNames.isEmpty() ? null : siteNames.get(index % siteNames.size())))
                .toList();
    }

    private static List<Location> listLocations(List<String> hosts, Map<String, String> sitesByHost) {
        return hosts.stream()
                .map(host -> new Location(host, sitesByHost.get(host)))
                .toList();
    }

    private static void checkNodeCounts(int switchCount, int gatewayCount) {
        checkCount("number of switch nodes", switchCount, MAX_NODES_PER_ROLE);
        checkCount("number of gateways", gatewayCount, MAX_NODES_PER_ROLE);
    }

    private static void checkCount(String name, int count, int max) {
        if (count < 1 || count > max) {
            throw new LaunchException("The " + name + " must be from 1 to " + max + ", but is " + count + ".");
        }
    }
}

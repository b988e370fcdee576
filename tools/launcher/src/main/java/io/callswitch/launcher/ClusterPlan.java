package io.callswitch.launcher;

import io.callswitch.server.config.NodeRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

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
    private static final int SEQUENCER_COUNT = 3;
    private static final int SWITCH_COUNT_FOR_DEDICATED_SEQUENCERS = 24;
    private static final int MAX_NODES_PER_ROLE = 1000;

    public ClusterPlan {
        checkCount("shard count", shardCount, MAX_SHARD_COUNT);
    }

    /** Plans a cluster on the loopback address. Each node takes two ports, from {@code basePort + 1}. */
    public static ClusterPlan createLocal(int switchCount, int gatewayCount, int basePort) {
        checkNodeCounts(switchCount, gatewayCount);
        return createForHosts(
                Collections.nCopies(switchCount, LOOPBACK_HOST),
                Collections.nCopies(gatewayCount, LOOPBACK_HOST),
                List.of(),
                basePort);
    }

    /**
     * Plans one node per listed host. Each node takes its host's next two ports, from {@code basePort + 1}. With no
     * {@code sequencerHosts}, the first three gateways are the sequencers, or from 24 switch nodes on, separate
     * processes on their hosts are.
     */
    public static ClusterPlan createForHosts(
            List<String> switchHosts, List<String> gatewayHosts, List<String> sequencerHosts, int basePort) {
        checkNodeCounts(switchHosts.size(), gatewayHosts.size());
        List<String> dedicatedHosts = new ArrayList<>(sequencerHosts);
        if (dedicatedHosts.isEmpty() && switchHosts.size() >= SWITCH_COUNT_FOR_DEDICATED_SEQUENCERS) {
            for (int index = 0; index < SEQUENCER_COUNT; index++) {
                dedicatedHosts.add(gatewayHosts.get(index % gatewayHosts.size()));
            }
        }
        List<NodePlan> nodes = new ArrayList<>();
        for (int index = 0; index < switchHosts.size(); index++) {
            addNode(nodes, "switch-" + (index + 1), List.of(NodeRole.SWITCH), switchHosts.get(index), basePort);
        }
        for (int index = 0; index < gatewayHosts.size(); index++) {
            boolean isSequencer = dedicatedHosts.isEmpty() && index < SEQUENCER_COUNT;
            List<NodeRole> roles =
                    isSequencer ? List.of(NodeRole.GATEWAY, NodeRole.SEQUENCER) : List.of(NodeRole.GATEWAY);
            addNode(nodes, "gateway-" + (index + 1), roles, gatewayHosts.get(index), basePort);
        }
        for (int index = 0; index < dedicatedHosts.size(); index++) {
            addNode(
                    nodes,
                    "sequencer-" + (index + 1),
                    List.of(NodeRole.SEQUENCER),
                    dedicatedHosts.get(index),
                    basePort);
        }
        return new ClusterPlan(
                List.copyOf(nodes), DEFAULT_SHARD_COUNT, new TlsPlan.Disabled(), Map.of(), DEFAULT_LOOPBACK_HEAP_SCALE);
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

    private static void addNode(List<NodePlan> nodes, String id, List<NodeRole> roles, String host, int basePort) {
        int httpPort = basePort
                + 1
                + 2
                        * (int) nodes.stream()
                                .filter(node -> node.host().equals(host))
                                .count();
        nodes.add(new NodePlan(id, roles, host, httpPort, httpPort + 1, NodePlan.getDefaultFailureDomain(id, host)));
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

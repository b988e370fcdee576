package io.callswitch.launcher;

import io.callswitch.config.ConfigFiles;
import io.callswitch.transport.HostPort;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** Gives nodes other hosts in a cluster's files. They keep their ports. */
public final class NodeAddresses {
    private NodeAddresses() {}

    /** Rewrites {@code cluster.json} and each {@code node.yaml} in {@code root}, and issues certificates for the new hosts if it can. */
    public static ClusterFile changeHosts(Path root, Map<String, String> hostsByNodeId) {
        var directory = new ClusterDirectory(root);
        ClusterFile previous = ClusterFile.read(directory.getClusterFile());
        List<ClusterFile.Node> nodes = new ArrayList<>(previous.nodes());
        List<NodePlan> movedNodes = new ArrayList<>();
        hostsByNodeId.forEach((nodeId, host) -> {
            ClusterFile.Node node = previous.getNode(nodeId);
            var plan = new NodePlan(
                    nodeId,
                    node.roles(),
                    host,
                    node.getUri().getPort(),
                    HostPort.valueOf(node.peerAddress()).port(),
                    nodeId);
            var member = plan.toClusterNode(previous.tls() != null);
            if (!member.getPeerAddress().equals(node.peerAddress())) {
                nodes.set(nodes.indexOf(node), node.withAddresses(member.getUrl(), member.getPeerAddress()));
                movedNodes.add(plan);
            }
        });
        ClusterFile cluster = previous.withNodes(nodes);
        movedNodes.forEach(node -> checkAddress(node, cluster, directory));
        for (ClusterFile.Node node : nodes) {
            Path file = directory.getConfigFile(node.id());
            if (!movedNodes.isEmpty() && Files.exists(file)) {
                ObjectNode config = ConfigFiles.readTree(file);
                for (NodePlan movedNode : movedNodes) {
                    config.withObject("/cluster/seeds").putPOJO(movedNode.id(), movedNode.getPeerAddress());
                    if (movedNode.id().equals(node.id())) {
                        ClusterInitializer.setListenAddresses(config, movedNode);
                    }
                }
                ClusterInitializer.writeConfigFile(file, config);
            }
        }
        if (cluster.tls() != null && directory.canIssueCertificates()) {
            movedNodes.forEach(node -> ClusterInitializer.installTlsFiles(
                    new TlsPlan.Generated(), directory, directory.getNodeDirectory(node.id()), node.id(), node.host()));
        }
        cluster.write(directory.getClusterFile());
        return cluster;
    }

    private static void checkAddress(NodePlan node, ClusterFile cluster, ClusterDirectory directory) {
        for (ClusterFile.Node other : cluster.nodes()) {
            if (!other.id().equals(node.id())
                    && other.peerAddress().equals(node.getPeerAddress().toString())) {
                throw new LaunchException("The nodes %s and %s would both have the address %s."
                        .formatted(node.id(), other.id(), other.peerAddress()));
            }
        }
        Path file = directory.getConfigFile(node.id());
        ClusterInitializer.requireProtection(
                node,
                cluster.tls() != null
                        || !Files.exists(file)
                        || ConfigFiles.readTree(file).path("allow_plaintext").asBoolean(false));
    }
}

package io.callswitch.launcher;

import static io.callswitch.server.config.InvalidKeyException.checkPresent;

import io.callswitch.server.config.NodeRole;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.peer.TrunkKey;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code phones.yaml} or {@code trunk.yaml}.
 *
 * @param switchNodes node ids and the peer addresses to start with
 * @param dialAddresses replaces every other address of the nodes that it names
 */
record TrunkConfig(
        String trunk,
        String clusterId,
        TrunkKey key,
        @Nullable TlsFiles tls,
        Map<String, HostPort> switchNodes,
        @Nullable Map<String, HostPort> dialAddresses,
        @Nullable Path recordFile,
        @Nullable String site) {
    TrunkConfig {
        checkPresent(trunk, "trunk");
        checkPresent(clusterId, "cluster_id");
        checkPresent(key, "key");
        checkPresent(key.secret(), "key.secret");
        checkPresent(switchNodes, "switch_nodes");
    }

    static Map<String, HostPort> listSwitchNodes(ClusterFile cluster) {
        Map<String, HostPort> switchNodes = new LinkedHashMap<>();
        cluster.getNodesWithRole(NodeRole.SWITCH)
                .forEach(node -> switchNodes.put(node.id(), HostPort.valueOf(node.peerAddress())));
        return switchNodes;
    }

    static TrunkConfig createForCluster(ClusterFile cluster, String trunk, int keyVersion) {
        TrunkKey key = TrunkKey.deriveKey(cluster.trunkSecret(), trunk, keyVersion);
        return new TrunkConfig(
                trunk,
                cluster.clusterId(),
                key,
                cluster.tls(),
                listSwitchNodes(cluster),
                /* dialAddresses= */ null,
                /* recordFile= */ null,
                /* site= */ null);
    }
}

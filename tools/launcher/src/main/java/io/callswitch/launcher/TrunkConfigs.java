package io.callswitch.launcher;

import io.callswitch.server.config.NodeRole;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.peer.TrunkKey;
import io.callswitch.trunk.internal.TrunkConfig;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives a trunk's configuration from {@code cluster.json}. */
final class TrunkConfigs {
    private TrunkConfigs() {}

    static Map<String, HostPort> listSwitchNodes(ClusterFile cluster) {
        Map<String, HostPort> switchNodes = new LinkedHashMap<>();
        cluster.getNodesWithRole(NodeRole.SWITCH)
                .forEach(node -> switchNodes.put(node.id(), HostPort.valueOf(node.peerAddress())));
        return switchNodes;
    }

    static TrunkConfig createForCluster(
            ClusterFile cluster, String trunk, int keyVersion, @Nullable Map<String, HostPort> dialAddresses) {
        TrunkKey key = TrunkKey.deriveKey(cluster.trunkSecret(), trunk, keyVersion);
        return new TrunkConfig(
                trunk,
                cluster.clusterId(),
                key,
                cluster.tls(),
                listSwitchNodes(cluster),
                dialAddresses,
                /* recordFile= */ null,
                /* site= */ null,
                /* instanceName= */ null,
                /* adoptionTimeout= */ null);
    }
}

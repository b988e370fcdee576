package io.callswitch.launcher;

import static io.callswitch.server.config.InvalidKeyException.checkPresent;

import io.callswitch.transport.HostPort;
import io.callswitch.transport.TlsFiles;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The content of {@code phones.yaml}. {@code switchNodes} maps node ids to peer addresses. */
record TrunkConfig(
        String trunk,
        String clusterId,
        String trunkSecret,
        @Nullable TlsFiles tls,
        Map<String, HostPort> switchNodes,
        @Nullable Path recordFile) {
    TrunkConfig {
        checkPresent(trunk, "trunk");
        checkPresent(clusterId, "cluster_id");
        checkPresent(trunkSecret, "trunk_secret");
        checkPresent(switchNodes, "switch_nodes");
    }

    static TrunkConfig createForCluster(ClusterFile cluster, String trunk) {
        Map<String, HostPort> switchNodes = new LinkedHashMap<>();
        cluster.getNodesWithRole("switch")
                .forEach(node -> switchNodes.put(node.id(), HostPort.valueOf(node.peerAddress())));
        return new TrunkConfig(
                trunk, cluster.clusterId(), cluster.trunkSecret(), cluster.tls(), switchNodes, /* recordFile= */ null);
    }
}

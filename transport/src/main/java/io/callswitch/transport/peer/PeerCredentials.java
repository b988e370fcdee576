package io.callswitch.transport.peer;

import io.callswitch.transport.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * A process's identity on the peer network.
 *
 * @param clusterSecret authenticates nodes to each other; null on a trunk
 * @param trunkSecret authenticates a trunk and a node to each other
 * @param tls the files for mutual TLS; null for plain TCP
 */
public record PeerCredentials(
        String peerId,
        String clusterId,
        @Nullable String clusterSecret,
        String trunkSecret,
        @Nullable TlsFiles tls) {
    @Override
    public String toString() {
        return peerId + " of cluster " + clusterId;
    }
}

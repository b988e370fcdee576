package io.callswitch.transport.peer;

import io.callswitch.transport.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * A process's identity on the peer network.
 *
 * @param tls the files for mutual TLS; null for plain TCP
 */
public record PeerCredentials(
        String peerId,
        String clusterId,
        PeerSecrets secrets,
        @Nullable TlsFiles tls) {}

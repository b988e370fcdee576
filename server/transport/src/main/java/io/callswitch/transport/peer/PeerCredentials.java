package io.callswitch.transport.peer;

import io.callswitch.transport.TlsIdentity;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A process's identity on the peer network. Each handshake uses the current values of its suppliers.
 *
 * @param tls the identity for mutual TLS; null for plain TCP
 */
public record PeerCredentials(
        String peerId,
        String clusterId,
        Supplier<? extends PeerSecrets> secrets,
        @Nullable Supplier<TlsIdentity> tls) {
    public PeerCredentials(String peerId, String clusterId, PeerSecrets secrets, @Nullable Supplier<TlsIdentity> tls) {
        this(peerId, clusterId, () -> secrets, tls);
    }
}

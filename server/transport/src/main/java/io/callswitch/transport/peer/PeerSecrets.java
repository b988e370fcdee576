package io.callswitch.transport.peer;

import java.net.ProtocolException;

/** The secrets of a node or a trunk. */
public sealed interface PeerSecrets permits NodeSecrets, TrunkKey {
    /** Returns the secret that both sides prove when {@code dialerId} connects with {@code keyVersion}. */
    String getHandshakeSecret(String dialerId, int keyVersion) throws ProtocolException;
}

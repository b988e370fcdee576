package io.callswitch.transport.peer;

import java.net.ProtocolException;
import java.util.List;

/** The secrets of a node or a trunk. */
public sealed interface PeerSecrets permits NodeSecrets, TrunkKey {
    /** Returns the secrets of which both sides prove one when {@code dialerId} connects with {@code keyVersion}. */
    List<String> getHandshakeSecrets(String dialerId, int keyVersion) throws ProtocolException;
}

package io.callswitch.transport.peer;

import io.callswitch.protocol.Trunks;
import java.net.ProtocolException;
import java.util.Map;

/**
 * The secrets that every node of a cluster has.
 *
 * @param clusterSecret authenticates nodes to each other
 * @param trunkSecret the secret from which each {@link TrunkKey} is derived
 * @param minTrunkKeyVersions the lowest accepted key version, by trunk name
 */
public record NodeSecrets(String clusterSecret, String trunkSecret, Map<String, Integer> minTrunkKeyVersions)
        implements PeerSecrets {
    @Override
    public String getHandshakeSecret(String dialerId, int keyVersion) throws ProtocolException {
        if (!Trunks.isTrunk(dialerId)) {
            return clusterSecret;
        }
        String trunkName = Trunks.toTrunkName(dialerId);
        int minVersion = minTrunkKeyVersions.getOrDefault(trunkName, TrunkKey.FIRST_VERSION);
        if (keyVersion < minVersion) {
            throw new ProtocolException(
                    dialerId + " has key version " + keyVersion + ", but the minimum is " + minVersion);
        }
        return TrunkKey.deriveKey(trunkSecret, trunkName, keyVersion).secret();
    }

    @Override
    public String toString() {
        return "node secrets";
    }
}

package io.callswitch.transport.peer;

import io.callswitch.protocol.Trunks;
import java.net.ProtocolException;
import java.util.List;
import java.util.Map;

/**
 * The secrets that every node of a cluster has.
 *
 * @param clusterSecrets one secret, or two during a rotation; nodes that share one accept each other
 * @param trunkSecret the secret from which each {@link TrunkKey} is derived
 * @param minTrunkKeyVersions the lowest accepted key version, by trunk name
 */
public record NodeSecrets(List<String> clusterSecrets, String trunkSecret, Map<String, Integer> minTrunkKeyVersions)
        implements PeerSecrets {
    public NodeSecrets(String clusterSecret, String trunkSecret, Map<String, Integer> minTrunkKeyVersions) {
        this(List.of(clusterSecret), trunkSecret, minTrunkKeyVersions);
    }

    @Override
    public List<String> getHandshakeSecrets(String dialerId, int keyVersion) throws ProtocolException {
        if (!Trunks.isTrunk(dialerId)) {
            return clusterSecrets;
        }
        String trunkName = Trunks.toTrunkName(dialerId);
        int minVersion = minTrunkKeyVersions.getOrDefault(trunkName, TrunkKey.FIRST_VERSION);
        if (keyVersion < minVersion) {
            throw new ProtocolException(
                    dialerId + " has key version " + keyVersion + ", but the minimum is " + minVersion);
        }
        return List.of(TrunkKey.deriveKey(trunkSecret, trunkName, keyVersion).secret());
    }

    @Override
    public String toString() {
        return "node secrets";
    }
}

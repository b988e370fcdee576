package io.callswitch.transport.peer;

import io.callswitch.transport.Hmac;
import java.util.HexFormat;
import java.util.List;

/** One trunk's credential. Nodes derive it from {@code cluster.trunk_secret}, so a new trunk needs no change on them. */
public record TrunkKey(int version, String secret) implements PeerSecrets {
    public static final int FIRST_VERSION = 1;

    public static TrunkKey deriveKey(String trunkSecret, String trunkName, int version) {
        byte[] signature = Hmac.signFields(trunkSecret, List.of("trunk key", trunkName, Integer.toString(version)));
        return new TrunkKey(version, HexFormat.of().formatHex(signature));
    }

    @Override
    public List<String> getHandshakeSecrets(String dialerId, int keyVersion) {
        return List.of(secret);
    }

    @Override
    public String toString() {
        return "trunk key version " + version;
    }
}

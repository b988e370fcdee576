package io.callswitch.webhooks;

import io.callswitch.transport.Hmac;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import javax.crypto.Mac;

/** Signs a request as version 1.0.0 of Standard Webhooks specifies. */
final class Signer {
    static final String SECRET_RULE =
            "must be whsec_ and 24 to 64 bytes in Base64, as from: echo whsec_$(openssl rand -base64 32)";

    private static final String SECRET_PREFIX = "whsec_";

    private final List<byte[]> keys;

    Signer(List<String> secrets) {
        keys = secrets.stream().map(Signer::decodeKey).toList();
    }

    static boolean isValidSecret(String secret) {
        try {
            int byteCount = secret.startsWith(SECRET_PREFIX) ? decodeKey(secret).length : 0;
            return byteCount >= 24 && byteCount <= 64;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Returns the value of the header {@code webhook-signature}, which has one signature for each secret. */
    String signRequest(String id, long timestampSeconds, byte[] body) {
        byte[] prefix = (id + "." + timestampSeconds + ".").getBytes(StandardCharsets.UTF_8);
        return keys.stream()
                .map(key -> {
                    Mac mac = Hmac.createMac(key);
                    mac.update(prefix);
                    return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
                })
                .collect(Collectors.joining(" "));
    }

    private static byte[] decodeKey(String secret) {
        return Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length()));
    }
}

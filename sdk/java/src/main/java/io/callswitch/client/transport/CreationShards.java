package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Predicts the shard of a new call, as the cluster selects it. A wrong result costs only a forward. */
record CreationShards(String application, int shardCount) {
    private static final byte SEPARATOR = (byte) 0xff;

    int selectShard(String requestId) {
        try {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            sha256.update(application.getBytes(UTF_8));
            sha256.update(SEPARATOR);
            return Math.floorMod(
                    ByteBuffer.wrap(sha256.digest(requestId.getBytes(UTF_8))).getLong(Long.BYTES), shardCount);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("The JDK has no SHA-256", exception);
        }
    }
}

package io.callswitch.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * Follows the entries that a node has released together.
 *
 * @param roundTime the nominal time of the round in microseconds, or 0 if the marker only carries {@code released}
 * @param nextRoundTime the nominal time of the round that will send the next marker, or 0 if there may be none
 * @param requestsRelease whether the receiver should release the entries of this round's requests at once
 * @param awaitsRelease whether the sender's sync waits for that release; if not, the receiver's followers sync it separately
 * @param released whether this marker answers one with {@code awaitsRelease}
 */
public record RoundMarker(
        long roundTime, long nextRoundTime, boolean requestsRelease, boolean awaitsRelease, boolean released) {
    public static final int BYTES = 2 * Long.BYTES + 3;

    static final RoundMarker RELEASED =
            new RoundMarker(0, 0, /* requestsRelease= */ false, /* awaitsRelease= */ false, /* released= */ true);

    public static RoundMarker readFrom(ByteBuf source) {
        return new RoundMarker(
                source.readLong(), source.readLong(), source.readBoolean(), source.readBoolean(), source.readBoolean());
    }

    public void writeTo(ByteBuffer target) {
        target.putLong(roundTime)
                .putLong(nextRoundTime)
                .put(toByte(requestsRelease))
                .put(toByte(awaitsRelease))
                .put(toByte(released));
    }

    private static byte toByte(boolean value) {
        return (byte) (value ? 1 : 0);
    }
}

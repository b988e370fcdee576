package io.callswitch.transport.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Messages;
import io.netty.buffer.ByteBuf;

/**
 * The frame format: a big-endian 32-bit payload length, an 8-bit channel number and a payload.
 * Payloads pass through arrays, because the array codecs save more than the copy costs (journal/decisions/peer-transport.md).
 */
final class Frames {
    static final int HEADER_BYTES = Integer.BYTES + 1;

    /** Carries the handshake, and afterwards pings. */
    static final int CONTROL_CHANNEL = 0;

    /** Its payload is a {@code RoundMarker}, and not Protocol Buffers. */
    static final int MARKER_CHANNEL = 255;

    /** Its payload is a 32-bit length, and a part of the connection's Zstandard stream with that many bytes of whole frames. */
    static final int COMPRESSED_CHANNEL = 254;

    static final int CHANNEL_COUNT = 256;

    private Frames() {}

    /** Parses {@code payload}, through {@code reusedArray} unless that is too small. */
    static <M extends MessageLite> M parsePayload(ByteBuf payload, Channel<M> channel, byte[] reusedArray)
            throws InvalidProtocolBufferException {
        int length = payload.readableBytes();

        byte[] bytes = length <= reusedArray.length ? reusedArray : new byte[length];
        payload.readBytes(bytes, 0, length);
        return channel.id().isTransient()
                ? channel.parser()
                        .parseFrom(Messages.createAliasingInput(UnsafeByteOperations.unsafeWrap(bytes, 0, length)))
                : channel.parser().parseFrom(bytes, 0, length);
    }
}

package io.callswitch.transport.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.runtime.Messages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;

/**
 * The frame format: a big-endian 32-bit payload length, an 8-bit channel number and a Protocol Buffers payload.
 * Payloads pass through arrays, because the array codecs save more than the copy costs (journal/peer-transport.md).
 */
final class Frames {
    static final int HEADER_BYTES = Integer.BYTES + 1;

    /** Carries the handshake, and afterwards pings. */
    static final int CONTROL_CHANNEL = 0;

    private Frames() {}

    /** Appends one frame to the heap buffer {@code target}, which must have room for it. */
    static void writeFrame(ByteBuffer target, int channelNumber, MessageLite message) {
        target.putInt(message.getSerializedSize()).put((byte) channelNumber);
        Messages.putMessage(target, message);
    }

    /** Parses {@code payload}, through {@code reusedArray} if it fits. The result refers to neither. */
    static <M> M parsePayload(ByteBuf payload, Parser<M> parser, byte[] reusedArray)
            throws InvalidProtocolBufferException {
        int length = payload.readableBytes();
        byte[] bytes = length <= reusedArray.length ? reusedArray : new byte[length];
        payload.readBytes(bytes, 0, length);
        return parser.parseFrom(bytes, 0, length);
    }

    /** Parses one copy of {@code payload}, which the {@code bytes} fields of the result share. */
    static <M> M parseAliasedPayload(ByteBuf payload, Parser<M> parser) throws InvalidProtocolBufferException {
        return parser.parseFrom(
                Messages.createAliasingInput(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(payload))));
    }
}

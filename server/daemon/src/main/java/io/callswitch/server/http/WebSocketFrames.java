package io.callswitch.server.http;

import io.netty.buffer.ByteBuf;

/** Frames WebSocket messages in place, so that many messages share one buffer and one write. */
public final class WebSocketFrames {
    public static final int MAX_HEADER_BYTES = 10;

    private static final int FINAL_TEXT_FRAME = 0x81;
    private static final int FINAL_BINARY_FRAME = 0x82;
    private static final int LENGTH_IN_16_BITS = 126;
    private static final int LENGTH_IN_64_BITS = 127;

    private WebSocketFrames() {}

    /** Writes the RFC 6455 header of an unmasked, unfragmented text frame. */
    public static void writeTextHeader(ByteBuf target, int payloadLength) {
        writeLength(target.writeByte(FINAL_TEXT_FRAME), payloadLength);
    }

    /** Makes {@code payload} a binary frame. Its reader index must be at least {@link #MAX_HEADER_BYTES}. */
    public static ByteBuf prependBinaryHeader(ByteBuf payload) {
        int length = payload.readableBytes();
        int end = payload.writerIndex();
        int start = payload.readerIndex() - (length < LENGTH_IN_16_BITS ? 2 : length <= 0xFFFF ? 4 : MAX_HEADER_BYTES);
        writeLength(payload.setIndex(start, start).writeByte(FINAL_BINARY_FRAME), length);
        return payload.writerIndex(end);
    }

    private static void writeLength(ByteBuf target, int payloadLength) {
        if (payloadLength < LENGTH_IN_16_BITS) {
            target.writeByte(payloadLength);
        } else if (payloadLength <= 0xFFFF) {
            target.writeByte(LENGTH_IN_16_BITS).writeShort(payloadLength);
        } else {
            target.writeByte(LENGTH_IN_64_BITS).writeLong(payloadLength);
        }
    }
}

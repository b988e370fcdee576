package io.callswitch.server.http;

import io.netty.buffer.ByteBuf;

/** Frames WebSocket messages in place, so that many messages share one buffer and one write. */
public final class WebSocketFrames {
    public static final int MAX_HEADER_BYTES = 10;

    private static final int FINAL_TEXT_FRAME = 0x81;
    private static final int FINAL_BINARY_FRAME = 0x82;
    static final int LENGTH_IN_16_BITS = 126;
    static final int LENGTH_IN_64_BITS = 127;

    private WebSocketFrames() {}

    /** Writes the RFC 6455 header of an unmasked, unfragmented text frame. */
    public static void writeTextHeader(ByteBuf target, int payloadLength) {
        byte[] header = new byte[MAX_HEADER_BYTES];
        target.writeBytes(header, 0, putTextHeader(header, 0, payloadLength));
    }

    /** Puts the same header at {@code start}, and returns its end. */
    public static int putTextHeader(byte[] target, int start, int payloadLength) {
        return putHeader(target, start, FINAL_TEXT_FRAME, payloadLength);
    }

    /** Makes {@code payload} a binary frame. Its reader index must be at least {@link #MAX_HEADER_BYTES}. */
    public static ByteBuf prependBinaryHeader(ByteBuf payload) {
        byte[] header = new byte[MAX_HEADER_BYTES];
        int headerBytes = putHeader(header, 0, FINAL_BINARY_FRAME, payload.readableBytes());
        int start = payload.readerIndex() - headerBytes;
        return payload.setBytes(start, header, 0, headerBytes).readerIndex(start);
    }

    private static int putHeader(byte[] target, int start, int firstByte, int payloadLength) {
        int lengthBytes = payloadLength < LENGTH_IN_16_BITS ? 0 : payloadLength <= 0xFFFF ? Short.BYTES : Long.BYTES;
        int end = start;
        target[end++] = (byte) firstByte;
        target[end++] =
                (byte) (lengthBytes == Long.BYTES ? LENGTH_IN_64_BITS : Math.min(payloadLength, LENGTH_IN_16_BITS));
        for (int index = lengthBytes - 1; index >= 0; index--) {
            target[end++] = (byte) ((long) payloadLength >>> (index * Byte.SIZE));
        }
        return end;
    }
}

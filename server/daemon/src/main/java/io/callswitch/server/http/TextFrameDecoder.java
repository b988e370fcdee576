package io.callswitch.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Decodes the usual frame, a whole text message of under 64 KiB, straight into a {@code byte[]}, with no buffer of its own.
 * Every other frame, valid or not, passes on unchanged to Netty's decoder.
 */
final class TextFrameDecoder extends ByteToMessageDecoder {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    // The fields of a frame's first two bytes; see RFC 6455, section 5.2.
    private static final int FINAL_BIT = 0x8000;
    private static final int CONTROL_BIT = 0x0800;
    private static final int TEXT_OPCODE = 0x0100;
    private static final int MASK_BIT = 0x0080;
    private static final int LENGTH_BITS = 0x007F;

    private long unpassedBytes;
    private boolean inFragmentedMessage;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (unpassedBytes == 0 && input.readableBytes() >= Short.BYTES) {
            decodeFrame(input, output);
        }
        if (unpassedBytes > 0) {
            int byteCount = (int) Math.min(unpassedBytes, input.readableBytes());
            unpassedBytes -= byteCount;
            output.add(input.readRetainedSlice(byteCount));
        }
    }

    private void decodeFrame(ByteBuf input, List<Object> output) {
        int head = input.getUnsignedShort(input.readerIndex());
        int lengthCode = head & LENGTH_BITS;
        int lengthBytes = switch (lengthCode) {
            case WebSocketFrames.LENGTH_IN_16_BITS -> Short.BYTES;
            case WebSocketFrames.LENGTH_IN_64_BITS -> Long.BYTES;
            default -> 0;
        };
        if (input.readableBytes() < Short.BYTES + lengthBytes) {
            return;
        }
        long length = switch (lengthBytes) {
            case Short.BYTES -> input.getUnsignedShort(input.readerIndex() + Short.BYTES);
            // Netty's decoder refuses a length that this changes.
            case Long.BYTES -> Math.clamp(input.getLong(input.readerIndex() + Short.BYTES), 0, Integer.MAX_VALUE);
            default -> lengthCode;
        };
        long frameBytes = Short.BYTES + lengthBytes + ((head & MASK_BIT) == 0 ? 0 : Integer.BYTES) + length;
        boolean shortestLength = lengthBytes == 0 || (lengthBytes == Short.BYTES && length >= lengthCode);
        if ((head & ~LENGTH_BITS) != (FINAL_BIT | TEXT_OPCODE | MASK_BIT) || !shortestLength || inFragmentedMessage) {
            inFragmentedMessage = (head & CONTROL_BIT) == 0 ? (head & FINAL_BIT) == 0 : inFragmentedMessage;
            unpassedBytes = frameBytes;
        } else if (input.readableBytes() >= frameBytes) {
            output.add(readPayload(input.skipBytes(Short.BYTES + lengthBytes), (int) length));
        }
    }

    private static byte[] readPayload(ByteBuf input, int length) {
        int mask = input.readInt();
        byte[] payload = new byte[length];
        input.readBytes(payload);
        int index = 0;
        for (; index + Integer.BYTES <= length; index += Integer.BYTES) {
            INTS.set(payload, index, (int) INTS.get(payload, index) ^ mask);
        }
        for (; index < length; index++) {
            mask = Integer.rotateLeft(mask, Byte.SIZE);
            payload[index] ^= (byte) mask;
        }
        return payload;
    }
}

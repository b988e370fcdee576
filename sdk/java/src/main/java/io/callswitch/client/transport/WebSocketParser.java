package io.callswitch.client.transport;

import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a server's frames (RFC 6455, section 5). Netty's decoder would take a buffer and a pass through the pipeline for each event. */
final class WebSocketParser extends ChunkParser {
    private static final int FINAL_BIT = 0x80;
    private static final int CONTINUATION = 0;
    private static final int TEXT = 1;
    private static final int BINARY = 2;
    private static final int CLOSE = 8;
    private static final int PING = 9;
    private static final int PONG = 10;
    private static final int MIN_HEADER_BYTES = 2;
    private static final int LENGTH_IN_16_BITS = 126;
    private static final int LENGTH_IN_64_BITS = 127;

    private final Listener listener;

    /** The opcode of the message whose final fragment is missing, if there is one. */
    private int messageOpcode = CONTINUATION;

    private @Nullable ByteArrayOutputStream textFragments;

    /** Its messages are the text messages. */
    interface Listener extends MessageSink {

        /** The bytes are valid until this method returns. */
        void onBinaryFragment(byte[] bytes, int start, int end);

        void onPing(byte[] payload);

        void onClose();
    }

    WebSocketParser(Listener listener) {
        this.listener = listener;
    }

    @Override
    int parseUnits(byte[] bytes, int start, int end) {
        int frameStart = start;
        while (end - frameStart >= MIN_HEADER_BYTES) {
            int lengthCode = bytes[frameStart + 1];
            if (lengthCode < 0) {
                throw new CorruptedFrameException("A WebSocket frame from the server is masked");
            }
            int lengthBytes =
                    lengthCode == LENGTH_IN_16_BITS ? Short.BYTES : lengthCode == LENGTH_IN_64_BITS ? Long.BYTES : 0;
            int payloadStart = frameStart + MIN_HEADER_BYTES + lengthBytes;
            if (payloadStart > end) {
                break;
            }
            long length = lengthBytes == 0 ? lengthCode : 0;
            for (int index = payloadStart - lengthBytes; index < payloadStart; index++) {
                length = (length << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
            }
            checkLength(length);
            if (length > end - payloadStart) {
                break;
            }
            handleFrame(Byte.toUnsignedInt(bytes[frameStart]), bytes, payloadStart, payloadStart + (int) length);
            frameStart = payloadStart + (int) length;
        }
        return frameStart;
    }

    @Override
    void releaseUnits() {
        listener.releaseMessages();
    }

    private void handleFrame(int firstByte, byte[] bytes, int start, int end) {
        switch (firstByte) {
            case FINAL_BIT | CLOSE -> listener.onClose();
            case FINAL_BIT | PING -> listener.onPing(Arrays.copyOfRange(bytes, start, end));
            case FINAL_BIT | PONG -> {}
            default -> handleFragment(firstByte & ~FINAL_BIT, (firstByte & FINAL_BIT) != 0, bytes, start, end);
        }
    }

    private void handleFragment(int opcode, boolean last, byte[] bytes, int start, int end) {
        if (opcode > BINARY || (opcode == CONTINUATION) == (messageOpcode == CONTINUATION)) {
            throw new CorruptedFrameException("A WebSocket frame has the unexpected opcode or reserved bits " + opcode);
        }
        boolean binary = opcode == BINARY || messageOpcode == BINARY;
        messageOpcode = last ? CONTINUATION : binary ? BINARY : TEXT;
        if (binary) {
            listener.onBinaryFragment(bytes, start, end);
        } else if (last && opcode == TEXT) {
            listener.onMessage(bytes, start, end);
        } else {
            ByteArrayOutputStream message = textFragments == null ? new ByteArrayOutputStream() : textFragments;
            checkLength((long) message.size() + end - start);
            message.write(bytes, start, end - start);
            textFragments = last ? null : message;
            if (last) {
                listener.onMessage(message.toByteArray(), 0, message.size());
            }
        }
    }

    private static void checkLength(long length) {
        if (length < 0 || length > MessageConnection.MAX_MESSAGE_BYTES) {
            throw createLengthError("A WebSocket message", length);
        }
    }
}

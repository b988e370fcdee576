package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/**
 * Extracts the JSON from a gateway's server-sent events. Each message has one {@code data} line, which repeats the
 * message's id and name, so all other lines are skipped. An incomplete line is never reported.
 */
final class ServerSentEventParser {
    private static final ByteBuf DATA_FIELD = Unpooled.wrappedBuffer("data:".getBytes(US_ASCII));

    private final Consumer<byte[]> listener;
    private final ByteBuf partialLine = Unpooled.buffer(0, MessageConnection.MAX_MESSAGE_BYTES);

    ServerSentEventParser(Consumer<byte[]> listener) {
        this.listener = listener;
    }

    void parseChunk(ByteBuf chunk) {
        int start = chunk.readerIndex();
        int limit = chunk.writerIndex();
        while (start < limit) {
            int end = chunk.indexOf(start, limit, (byte) '\n');
            if (end < 0) {
                partialLine.writeBytes(chunk, start, limit - start);
                return;
            }
            if (partialLine.isReadable()) {
                partialLine.writeBytes(chunk, start, end - start);
                parseLine(partialLine, 0, partialLine.writerIndex());
                partialLine.clear();
            } else {
                parseLine(chunk, start, end);
            }
            start = end + 1;
        }
    }

    private void parseLine(ByteBuf buffer, int start, int end) {
        int valueStart = start + DATA_FIELD.capacity();
        if (valueStart < end && ByteBufUtil.equals(buffer, start, DATA_FIELD, 0, DATA_FIELD.capacity())) {
            if (buffer.getByte(valueStart) == ' ') {
                valueStart++;
            }
            listener.accept(ByteBufUtil.getBytes(buffer, valueStart, end - valueStart));
        }
    }
}

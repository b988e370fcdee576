package io.callswitch.server.gateway;

import io.callswitch.calls.json.EventJson;
import io.callswitch.server.http.WebSocketFrames;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/**
 * Frames events in an array that stays in the processor's first cache, and moves them to a direct buffer whenever it is
 * full. Writing each piece of a frame to that buffer would cost more than copying it twice.
 */
final class MessageBuffer {
    private static final int CAPACITY = 16 << 10;
    private static final int MAX_HEADER_BYTES = 32;
    private static final int OFFSET_VALUE_INDEX = "{\"offset\":".length();
    private static final byte[] ID_FIELD = "id: ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] DATA_FIELD = "\ndata: ".getBytes(StandardCharsets.US_ASCII);
    private static final ThreadLocal<byte[]> ARRAYS =
            ThreadLocal.withInitial(() -> new byte[CAPACITY + 2 * MAX_HEADER_BYTES]);

    private final ByteBuf target;
    private final byte[] bytes = ARRAYS.get();
    private int length;

    /** A thread may use one instance at a time. */
    MessageBuffer(ByteBuf target) {
        this.target = target;
    }

    void addTextFrame(byte[] json) {
        length = WebSocketFrames.putTextHeader(bytes, length, json.length);
        addPayload(json);
    }

    /** Copies the digits of the offset, which {@link EventJson} renders first. */
    void addIdField(byte[] eventJson) {
        System.arraycopy(ID_FIELD, 0, bytes, length, ID_FIELD.length);
        int end = length + ID_FIELD.length;
        for (int index = OFFSET_VALUE_INDEX; eventJson[index] != ','; index++) {
            bytes[end++] = eventJson[index];
        }
        length = end;
    }

    /** Ends the current line, and then the server-sent event. */
    void addDataField(byte[] json) {
        System.arraycopy(DATA_FIELD, 0, bytes, length, DATA_FIELD.length);
        length += DATA_FIELD.length;
        addPayload(json);
        bytes[length++] = '\n';
        bytes[length++] = '\n';
    }

    void flush() {
        target.writeBytes(bytes, 0, length);
        length = 0;
    }

    private void addPayload(byte[] json) {
        if (length + json.length <= CAPACITY) {
            System.arraycopy(json, 0, bytes, length, json.length);
            length += json.length;
        } else {
            flush();
            target.writeBytes(json);
        }
    }
}

package io.callswitch.server.gateway;

import io.callswitch.delivery.FeedEvent;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.WebSocketFrames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Frames the messages of a stream, as WebSocket text frames or as server-sent events. */
record StreamFormat(boolean webSocket, boolean cloudEvents) {
    /** Covers either transport's framing of one event. */
    private static final int MAX_FRAMING_BYTES = 32;

    private static final byte[] MESSAGE_END = {'\n', '\n'};

    ByteBuf frameEvents(ByteBufAllocator allocator, List<FeedEvent> events) {
        int capacity = 0;
        for (int index = 0; index < events.size(); index++) {
            capacity += events.get(index).getJson().length + MAX_FRAMING_BYTES;
        }
        ByteBuf frames = allocator.ioBuffer(capacity);
        for (int index = 0; index < events.size(); index++) {
            FeedEvent event = events.get(index);
            byte[] json = cloudEvents ? CloudEventJson.renderCloudEvent(event) : event.getJson();
            if (webSocket) {
                writeTextFrame(frames, json);
            } else {
                writeServerSentEvent(frames, "id: " + event.getOffset() + "\ndata: ", json);
            }
        }
        return frames;
    }

    /**
     * Frames a control message.
     *
     * @param eventStreamFields whole {@code id} or {@code retry} lines, which only server-sent events have
     * @param propertyWriter writes the properties after {@code type}
     */
    ByteBuf frameControl(
            ByteBufAllocator allocator, String type, String eventStreamFields, Consumer<JsonGenerator> propertyWriter) {
        byte[] json = Json.writeObject(generator -> {
            generator.writeStringProperty("type", type);
            propertyWriter.accept(generator);
        });
        ByteBuf frame = allocator.ioBuffer();
        if (webSocket) {
            writeTextFrame(frame, json);
        } else {
            writeServerSentEvent(frame, eventStreamFields + "event: " + type + "\ndata: ", json);
        }
        return frame;
    }

    private static void writeTextFrame(ByteBuf target, byte[] json) {
        WebSocketFrames.writeTextHeader(target, json.length);
        target.writeBytes(json);
    }

    private static void writeServerSentEvent(ByteBuf target, String prefix, byte[] json) {
        target.writeBytes(prefix.getBytes(StandardCharsets.ISO_8859_1))
                .writeBytes(json)
                .writeBytes(MESSAGE_END);
    }
}

package io.callswitch.server.gateway;

import io.callswitch.delivery.FeedEvent;
import io.callswitch.delivery.PageEncoder;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.WebSocketFrames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/**
 * Frames the messages of a stream, as WebSocket text frames or as server-sent events.
 *
 * @param compressed whether each write consists of Zstandard frames of server-sent events, which a WebSocket sends as one binary
 *     message
 */
record StreamFormat(boolean webSocket, boolean cloudEvents, boolean compressed) implements PageEncoder {
    /** Covers either transport's framing of one event. */
    private static final int MAX_FRAMING_BYTES = 32;

    private static final byte[] MESSAGE_END = {'\n', '\n'};

    @Override
    public byte[] encodeEvents(List<FeedEvent> events) {
        ByteBuf frames = frameEvents(ByteBufAllocator.DEFAULT, events);
        byte[] bytes = ByteBufUtil.getBytes(frames);
        frames.release();
        return bytes;
    }

    /** Joins results of {@link #encodeEvents}, with room for {@link #addTransportHeader}. */
    static ByteBuf joinPages(ByteBufAllocator allocator, List<byte[]> pages) {
        int start = WebSocketFrames.MAX_HEADER_BYTES;
        ByteBuf frames = allocator
                .directBuffer(
                        start + pages.stream().mapToInt(page -> page.length).sum())
                .setIndex(start, start);
        pages.forEach(frames::writeBytes);
        return frames;
    }

    ByteBuf frameEvents(ByteBufAllocator allocator, List<FeedEvent> events) {
        int capacity = 0;
        for (int index = 0; index < events.size(); index++) {
            capacity += events.get(index).getJson().length + MAX_FRAMING_BYTES;
        }
        ByteBuf frames = allocator.directBuffer(capacity);
        for (int index = 0; index < events.size(); index++) {
            FeedEvent event = events.get(index);
            byte[] json = cloudEvents ? CloudEventJson.renderCloudEvent(event) : event.getJson();
            if (webSocket && !compressed) {
                writeTextFrame(frames, json);
            } else {
                writeServerSentEvent(frames, "id: " + event.getOffset() + "\ndata: ", json);
            }
        }
        return compressed ? compressMessages(frames) : frames;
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
        ByteBuf frame = allocator.directBuffer();
        if (webSocket && !compressed) {
            writeTextFrame(frame, json);
        } else {
            writeServerSentEvent(frame, eventStreamFields + "event: " + type + "\ndata: ", json);
        }
        return compressed ? compressMessages(frame) : frame;
    }

    /** Releases {@code messages}. */
    private ByteBuf compressMessages(ByteBuf messages) {
        int start = WebSocketFrames.MAX_HEADER_BYTES;
        ByteBuf frame =
                messages.alloc().directBuffer(start + FrameCompressor.getMaxFrameBytes(messages.readableBytes()));
        FrameCompressor.writeFrame(frame.setIndex(start, start), messages);
        messages.release();
        return frame;
    }

    /** Completes a result of {@link #frameEvents} or {@link #frameControl}, and changes none of its readable bytes. */
    ByteBuf addTransportHeader(ByteBuf frames) {
        return webSocket && compressed ? WebSocketFrames.prependBinaryHeader(frames) : frames;
    }

    /** Returns one format for all those whose {@link #frameEvents} is the same. */
    StreamFormat getCacheKey() {
        return compressed ? new StreamFormat(/* webSocket= */ false, cloudEvents, /* compressed= */ true) : this;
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

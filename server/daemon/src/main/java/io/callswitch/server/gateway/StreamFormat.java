package io.callswitch.server.gateway;

import io.callswitch.calls.json.EventJson;
import io.callswitch.calls.json.Redaction;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.WebSocketFrames;
import io.callswitch.transport.ScratchBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/**
 * Frames the messages of a stream, as WebSocket text frames or as server-sent events.
 *
 * @param compressed whether each write consists of Zstandard frames of server-sent events, which a WebSocket sends as one binary
 *     message
 * @param redaction is a component, so that streams share framed events only if it is equal
 */
record StreamFormat(boolean webSocket, boolean cloudEvents, boolean compressed, Redaction redaction)
        implements PageEncoder {
    private static final ScratchBuffer UNCOMPRESSED = new ScratchBuffer();
    private static final ScratchBuffer PAGE = new ScratchBuffer();

    /** Returns whether framing only copies the events' JSON, which is cheaper than sharing the result. */
    boolean isPlain() {
        return !cloudEvents && !compressed && redaction == Redaction.NONE;
    }

    /** Returns one encoder for all formats whose pages are the same. */
    PageEncoder getPageEncoder() {
        return isPlain() ? PageEncoder.NONE : new StreamFormat(usesTextFrames(), cloudEvents, compressed, redaction);
    }

    @Override
    public byte[] encodeEvents(List<FeedEvent> events) {
        ByteBuf page = PAGE.getEmptyBuffer();
        writePage(page, events);
        return ByteBufUtil.getBytes(page);
    }

    /** Fills the empty direct buffer {@code target} with {@code events}, or with their encoded {@code pages} if there are any. */
    ByteBuf frameEvents(ByteBuf target, List<FeedEvent> events, List<byte[]> pages) {
        reserveTransportHeader(target);
        if (isPlain() || pages.isEmpty()) {
            writePage(target, events);
        } else {
            pages.forEach(target::writeBytes);
        }
        return addTransportHeader(target);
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
        ByteBuf frame = reserveTransportHeader(allocator.directBuffer());
        ByteBuf message = compressed ? UNCOMPRESSED.getEmptyBuffer() : frame;
        var buffer = new MessageBuffer(message);
        if (usesTextFrames()) {
            buffer.addTextFrame(json);
        } else {
            ByteBufUtil.writeAscii(message, eventStreamFields + "event: " + type);
            buffer.addDataField(json);
        }
        buffer.flush();
        if (compressed) {
            FrameCompressor.writeFrame(frame, message);
        }
        return addTransportHeader(frame);
    }

    private boolean usesTextFrames() {
        return webSocket && !compressed;
    }

    private void writePage(ByteBuf target, List<FeedEvent> events) {
        ByteBuf messages = compressed ? UNCOMPRESSED.getEmptyBuffer() : target;
        var buffer = new MessageBuffer(messages);
        EventJson redactor = EventJson.createRedactor(redaction);
        for (int index = 0; index < events.size(); index++) {
            FeedEvent event = events.get(index);
            byte[] eventJson = event.getJson(redactor);
            byte[] json = cloudEvents ? CloudEventJson.renderCloudEvent(event, eventJson) : eventJson;
            if (usesTextFrames()) {
                buffer.addTextFrame(json);
            } else {
                buffer.addIdField(eventJson);
                buffer.addDataField(json);
            }
        }
        buffer.flush();
        if (compressed) {
            FrameCompressor.writeFrame(target, messages);
        }
    }

    private static ByteBuf reserveTransportHeader(ByteBuf target) {
        return target.setIndex(WebSocketFrames.MAX_HEADER_BYTES, WebSocketFrames.MAX_HEADER_BYTES);
    }

    private ByteBuf addTransportHeader(ByteBuf frames) {
        return webSocket && compressed ? WebSocketFrames.prependBinaryHeader(frames) : frames;
    }
}

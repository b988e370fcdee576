package io.callswitch.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageBufferTest {
    /** These cross the limits of a frame's three length encodings, and each position near the end of the buffer's array. */
    private static final List<String> EVENTS = Stream.of(100, 16_300, 65_490)
            .flatMap(start -> IntStream.range(start, start + 70).boxed())
            .flatMap(length -> Stream.of(length - 30, 0))
            .map(length -> "{\"offset\":9223372036854775807,\"a\":\"" + "x".repeat(length) + "\"}")
            .toList();

    private final ByteBuf frames = Unpooled.buffer();
    private final MessageBuffer buffer = new MessageBuffer(frames);

    @Test
    void framesServerSentEvents() {
        for (String event : EVENTS) {
            buffer.addIdField(event.getBytes(UTF_8));
            buffer.addDataField(event.getBytes(UTF_8));
        }
        buffer.flush();

        assertThat(frames.toString(UTF_8))
                .isEqualTo(EVENTS.stream()
                        .map(event -> "id: 9223372036854775807\ndata: " + event + "\n\n")
                        .collect(Collectors.joining()));
    }

    @Test
    void framesTextAsNettyDoes() {
        var encoder = new EmbeddedChannel(new WebSocket13FrameEncoder(/* maskPayload= */ false));
        for (String event : EVENTS) {
            buffer.addTextFrame(event.getBytes(UTF_8));
            encoder.writeOutbound(new TextWebSocketFrame(event));
        }
        buffer.flush();

        ByteBuf expected = Unpooled.buffer();
        encoder.outboundMessages().forEach(part -> expected.writeBytes((ByteBuf) part));
        encoder.finishAndReleaseAll();
        assertThat(frames).isEqualTo(expected);
    }
}

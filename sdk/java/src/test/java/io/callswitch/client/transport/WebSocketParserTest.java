package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WebSocketParserTest implements WebSocketParser.Listener {
    private final List<String> received = new ArrayList<>();
    private final WebSocketParser parser = new WebSocketParser(this);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 130, 4000, 65_536, 1_000_000})
    void readsNettysFramesAtEveryChunkSize(int chunkBytes) {
        String medium = "m".repeat(126);
        String large = "l".repeat(chunkBytes < 7 ? 65_536 : 300_000);
        var encoder = new EmbeddedChannel(new WebSocket13FrameEncoder(false));
        encoder.writeOutbound(
                new TextWebSocketFrame(""),
                new TextWebSocketFrame(medium),
                new TextWebSocketFrame(false, 0, "frag"),
                new PingWebSocketFrame(Unpooled.copiedBuffer("p", UTF_8)),
                new ContinuationWebSocketFrame(false, 0, "men"),
                new ContinuationWebSocketFrame(true, 0, "ts"),
                new TextWebSocketFrame(large),
                new PongWebSocketFrame(),
                new BinaryWebSocketFrame(false, 0, Unpooled.copiedBuffer("a", UTF_8)),
                new ContinuationWebSocketFrame(true, 0, "b"),
                new CloseWebSocketFrame());
        ByteBuf frames = Unpooled.buffer();
        encoder.outboundMessages().forEach(part -> frames.writeBytes((ByteBuf) part));
        encoder.finishAndReleaseAll();

        while (frames.isReadable()) {
            parser.parseChunk(frames.readSlice(Math.min(chunkBytes, frames.readableBytes())));
        }

        assertThat(received).containsExactly("", medium, "ping p", "fragments", large, "binary a", "binary b", "close");
    }

    @ParameterizedTest
    @CsvSource({
        "8180, masked",
        "c100, opcode",
        "8300, opcode",
        "8000, opcode",
        "01000100, opcode",
        "0900, opcode",
        "817f0000000001000001, limit",
        "817fffffffffffffffff, limit"
    })
    void rejectsInvalidFrames(String hexFrames, String expectedText) {
        assertThatThrownBy(() ->
                        parser.parseChunk(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hexFrames))))
                .hasMessageContaining(expectedText);
    }

    @Override
    public void onMessage(byte[] bytes, int start, int end) {
        received.add(new String(bytes, start, end - start, UTF_8));
    }

    @Override
    public void onBinaryFragment(byte[] bytes, int start, int end) {
        received.add("binary " + new String(bytes, start, end - start, UTF_8));
    }

    @Override
    public void onPing(byte[] payload) {
        received.add("ping " + new String(payload, UTF_8));
    }

    @Override
    public void onClose() {
        received.add("close");
    }
}

package io.callswitch.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TextFrameDecoderTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private int arrayCount;

    @Test
    void agreesWithNettysDecoderOnSplitAndMutatedFrames() {
        for (int run = 0; run < 2000; run++) {
            byte[] input = encodeFrames();
            if (run % 2 == 0) {
                input[random.nextInt(Math.min(input.length, 40))] = (byte) random.nextInt();
            }
            assertThat(decodeFrames(input, new TextFrameDecoder())).isEqualTo(decodeFrames(input));
        }
        assertThat(arrayCount).isGreaterThan(2000);
    }

    private byte[] encodeFrames() {
        var encoder = new EmbeddedChannel(new WebSocket13FrameEncoder(/* maskPayload= */ true));
        for (int count = 0; count < 6; count++) {
            switch (random.nextInt(10)) {
                case 0 -> encoder.writeOutbound(new PingWebSocketFrame(createPayload(3)));
                case 1 ->
                    encoder.writeOutbound(
                            new TextWebSocketFrame(false, 0, createPayload(5)),
                            new PingWebSocketFrame(),
                            random.nextBoolean()
                                    ? new ContinuationWebSocketFrame(true, 0, createPayload(200))
                                    : new TextWebSocketFrame("misplaced"));
                case 2 ->
                    encoder.writeOutbound(new TextWebSocketFrame(
                            createPayload(random.nextInt(20) == 0 ? random.nextInt(65_535, 65_537) : 0)));
                default ->
                    encoder.writeOutbound(new TextWebSocketFrame(
                            createPayload(random.nextBoolean() ? random.nextInt(9) : random.nextInt(124, 129))));
            }
        }
        ByteBuf frames = Unpooled.wrappedBuffer(encoder.outboundMessages().toArray(ByteBuf[]::new));
        byte[] bytes = ByteBufUtil.getBytes(frames);
        frames.release();
        return bytes;
    }

    private ByteBuf createPayload(int length) {
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        return Unpooled.wrappedBuffer(payload);
    }

    /** Describes the messages through the first error, after which a connection ignores its input. */
    private List<String> decodeFrames(byte[] input, ChannelHandler... firstHandlers) {
        var messages = new ArrayList<String>();
        var channel = new EmbeddedChannel(firstHandlers);
        channel.pipeline()
                .addLast(
                        new WebSocket13FrameDecoder(WebSocketDecoderConfig.newBuilder()
                                .maxFramePayloadLength(1 << 18)
                                .closeOnProtocolViolation(false)
                                .build()),
                        new WebSocketFrameAggregator(1 << 18),
                        new SimpleChannelInboundHandler<Object>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, Object message) {
                                arrayCount += message instanceof byte[] ? 1 : 0;
                                WebSocketFrame frame = message instanceof byte[] text
                                        ? new TextWebSocketFrame(Unpooled.wrappedBuffer(text))
                                        : (WebSocketFrame) message;
                                messages.add(frame.getClass().getSimpleName() + ByteBufUtil.hexDump(frame.content()));
                            }

                            @Override
                            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                                messages.add("error");
                            }
                        });
        int offset = 0;
        while (offset < input.length && !messages.contains("error")) {
            int length = Math.min(input.length - offset, random.nextInt(1, random.nextBoolean() ? 4 : 2000));
            channel.pipeline().fireChannelRead(Unpooled.copiedBuffer(input, offset, length));
            offset += length;
        }
        channel.finishAndReleaseAll();
        return messages.contains("error") ? messages.subList(0, messages.indexOf("error") + 1) : messages;
    }
}

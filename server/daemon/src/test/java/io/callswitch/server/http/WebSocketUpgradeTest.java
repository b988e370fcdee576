package io.callswitch.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WebSocketUpgradeTest {
    @Test
    void sendsAFrameThatIsWrittenBeforeTheSocketTakesTheResponse() {
        var fullSocket = new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        };
        var channel = new EmbeddedChannel(fullSocket, new RequestDecoder(), new HttpResponseEncoder());
        String encodedFrame = "\201\005ready";

        WebSocketUpgrade.acceptUpgrade(channel, createUpgradeRequest());
        var frameWrite = channel.writeAndFlush(Unpooled.copiedBuffer(encodedFrame, ISO_8859_1));
        channel.pipeline().remove(fullSocket).flush();

        assertThat(frameWrite.cause()).isNull();
        assertThat(channel.outboundMessages().stream()
                        .map(message -> ((ByteBuf) message).toString(ISO_8859_1))
                        .collect(Collectors.joining()))
                .startsWith("HTTP/1.1 101")
                .endsWith("\r\n\r\n" + encodedFrame);
        channel.finishAndReleaseAll();
    }

    @Test
    void pingsAnIdleConnectionEveryTwentySeconds() {
        var channel = new EmbeddedChannel(new RequestDecoder(), new HttpResponseEncoder());
        WebSocketUpgrade.acceptUpgrade(channel, createUpgradeRequest());

        for (int pingCount = 0; pingCount < 3; pingCount++) {
            channel.releaseOutbound();
            channel.advanceTimeBy(20, TimeUnit.SECONDS);
            channel.runPendingTasks();
            assertThat(channel.outboundMessages()).containsExactly(Unpooled.copiedBuffer("\211\000", ISO_8859_1));
        }
        channel.finishAndReleaseAll();
    }

    private static Request createUpgradeRequest() {
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/events");
        request.headers()
                .set("Upgrade", "websocket")
                .set("Connection", "Upgrade")
                .set("Sec-WebSocket-Key", "a2V5");
        return Request.decode(request);
    }
}

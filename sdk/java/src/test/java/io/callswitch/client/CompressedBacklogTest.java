package io.callswitch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Filter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
class CompressedBacklogTest extends ScriptedCluster {
    private static final int EVENT_COUNT = 512;

    private final BlockingQueue<Long> handledOffsets = new LinkedBlockingQueue<>();

    @Test
    void stopsDecompressingWhileItsHandlerIsBlocked() throws Exception {
        var frames = compressEvents().writeBytes(compressMessage("{'type':'closing','code':'unavailable'}"));
        var handlerLatch = new CountDownLatch(1);
        try (var client = configureClient().build()) {
            client.consumeEvents(Filter.ALL).preferredGateway(first.getUrl()).start(event -> {
                handlerLatch.await();
                handledOffsets.add(event.getOffset());
            });
            var channel = first.takeRequest().startStream(0, 0).channel();
            // The client answers the ping only if it has not closed the connection at the closing message.
            var closedBeforePong = new CompletableFuture<Boolean>();
            channel.closeFuture().addListener(ignored -> closedBeforePong.complete(true));
            channel.pipeline().addAfter("wsdecoder", null, new SimpleChannelInboundHandler<PongWebSocketFrame>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, PongWebSocketFrame pong) {
                    closedBeforePong.complete(false);
                }
            });

            channel.write(new BinaryWebSocketFrame(frames));
            channel.writeAndFlush(new PingWebSocketFrame());
            // A client that has stopped reading before the ping sends no pong.
            boolean readLastMessage =
                    closedBeforePong.completeOnTimeout(false, 20, SECONDS).join();
            handlerLatch.countDown();

            assertThat(readLastMessage).as("decompressed 16 MiB").isFalse();
            assertResumesAfterEvents(EVENT_COUNT);
        }
    }

    @Test
    void handlesATextMessageAndTheCloseAfterTheWaitingFrames() throws Exception {
        var frames = compressEvents();
        try (var client = configureClient().build()) {
            client.consumeEvents(Filter.ALL)
                    .preferredGateway(first.getUrl())
                    .start(event -> handledOffsets.add(event.getOffset()));
            var stream = first.takeRequest().startStream(0, 0);

            stream.channel().write(new BinaryWebSocketFrame(frames));
            stream.channel()
                    .writeAndFlush(stream.frameMessage("{'type':'heartbeat','scanned_offset':600}"))
                    .addListener(ChannelFutureListener.CLOSE);

            assertResumesAfterEvents(600);
        }
    }

    @Test
    void handlesTheEndOfAnEventStreamAfterTheWaitingFrames() throws Exception {
        var body = Unpooled.buffer()
                .writeBytes(compressMessage("{'type':'ready','after_offset':0}"))
                .writeBytes(compressEvents());
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, body);
        response.headers().set("content-encoding", "zstd");
        try (var client = configureClient().build()) {
            client.consumeEvents(Filter.ALL)
                    .preferredGateway(first.getUrl())
                    .transport(StreamTransport.SSE)
                    .start(event -> handledOffsets.add(event.getOffset()));

            first.takeRequest().channel().writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);

            assertResumesAfterEvents(EVENT_COUNT);
        }
    }

    private void assertResumesAfterEvents(long expectedOffset) throws InterruptedException {
        assertThat(second.takeRequest().getParameter("after_offset")).containsExactly(Long.toString(expectedOffset));
        for (long offset = 1; offset <= EVENT_COUNT; offset++) {
            assertThat(handledOffsets.take()).isEqualTo(offset);
        }
    }

    private static ByteBuf compressEvents() {
        var frames = Unpooled.buffer();
        String data = "{'text':'%s'}".formatted("x".repeat(32 << 10));
        for (int offset = 1; offset <= EVENT_COUNT; offset++) {
            frames.writeBytes(compressMessage(formatEvent(offset, "a", "speech.transcribed", data)));
        }
        return frames;
    }

    private static byte[] compressMessage(String message) {
        return Zstd.compress(("data: " + message.replace('\'', '"') + "\n\n").getBytes(UTF_8));
    }
}

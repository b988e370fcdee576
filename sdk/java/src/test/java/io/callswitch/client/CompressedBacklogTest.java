package io.callswitch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.callswitch.client.model.Filter;
import io.callswitch.testing.ExpectedFailure;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class CompressedBacklogTest extends ScriptedCluster {
    @Test
    @ExpectedFailure(bug = "sdks-13", message = "decompressed 16 MiB")
    void stopsDecompressingWhileItsHandlerIsBlocked() throws Exception {
        var frames = Unpooled.buffer();
        String data = "{'text':'%s'}".formatted("x".repeat(32 << 10));
        for (int offset = 1; offset <= 512; offset++) {
            frames.writeBytes(compressMessage(formatEvent(offset, "a", "speech.transcribed", data)));
        }
        frames.writeBytes(compressMessage("{'type':'closing','code':'unavailable'}"));
        var handlerLatch = new CountDownLatch(1);
        try (var client = configureClient().build()) {
            client.consumeEvents(Filter.ALL).preferredGateway(first.getUrl()).start(event -> handlerLatch.await());
            var channel = first.takeRequest().startStream(0, 0).channel();

            channel.writeAndFlush(new BinaryWebSocketFrame(frames)).sync();
            boolean readLastMessage = channel.closeFuture().await(20_000);
            handlerLatch.countDown();

            assertThat(readLastMessage).as("decompressed 16 MiB").isFalse();
        }
    }

    private static byte[] compressMessage(String message) {
        return Zstd.compress(("data: " + message.replace('\'', '"') + "\n\n").getBytes(UTF_8));
    }
}

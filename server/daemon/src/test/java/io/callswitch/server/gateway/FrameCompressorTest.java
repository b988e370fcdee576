package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.github.luben.zstd.ZstdCompressCtx;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.transport.EventLoopScheduler;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCompressorTest {
    private record ThreadState(Thread thread, ZstdCompressCtx context) {
        ThreadState() {
            this(Thread.currentThread(), FrameCompressor.CONTEXT.get());
        }
    }

    @Test
    @ExpectedFailure(bug = "J20", message = "the frame's length")
    void revealsNoRepeatedTextThroughTheFrameLength() {
        assertThat(getFrameLength("4929173850264417", "4929173850264417"))
                .as("the frame's length")
                .isEqualTo(getFrameLength("4929173850264417", "7144620583719294"));
    }

    private static int getFrameLength(String secret, String injectedText) {
        var content = Unpooled.directBuffer();
        var frame = Unpooled.directBuffer();
        content.writeCharSequence(secret + "," + injectedText + " ".repeat(2048), StandardCharsets.UTF_8);
        FrameCompressor.writeFrame(frame, content);
        int length = frame.readableBytes();
        content.release();
        frame.release();
        return length;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesTheContextOfAnEndedThread(boolean onWorker) throws InterruptedException {
        var result = new CompletableFuture<ThreadState>();
        try (var scheduler = EventLoopScheduler.start("delivery", result::completeExceptionally)) {
            scheduler.execute(() -> {
                if (onWorker) {
                    scheduler.createWorker("render").submit(ThreadState::new, result::complete);
                } else {
                    result.complete(new ThreadState());
                }
            });
            assertThat(result.join().context.compress(new byte[1])).isNotEmpty();
        }
        result.join().thread.join();

        assertThatIllegalStateException()
                .isThrownBy(() -> result.join().context.compress(new byte[1]))
                .withMessageContaining("losed");
    }
}

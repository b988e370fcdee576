package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.github.luben.zstd.ZstdCompressCtx;
import io.callswitch.transport.EventLoopScheduler;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCompressorTest {
    private record ThreadState(Thread thread, ZstdCompressCtx context) {
        ThreadState() {
            this(Thread.currentThread(), FrameCompressor.CONTEXT.get());
        }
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

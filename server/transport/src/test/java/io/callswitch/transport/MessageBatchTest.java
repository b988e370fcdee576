package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MessageBatchTest {
    private final List<Throwable> errors = new CopyOnWriteArrayList<>();

    @AutoClose
    private final EventLoopScheduler scheduler = EventLoopScheduler.start("core", errors::add);

    /** The first batch finishes after a later one, which is too small for the helper loop. */
    @Test
    void passesResultsOnInOrderWhateverThreadConvertsThem() {
        var batch = new MessageBatch(scheduler, 7);
        var convertedCount = new AtomicInteger();
        var release = new CompletableFuture<Boolean>();
        List<Integer> results = new CopyOnWriteArrayList<>();
        IntConsumer addMessage = number -> batch.addMessage(() -> {
            if (number == 0) {
                release.join();
            }
            convertedCount.incrementAndGet();
            return () -> results.add(number);
        });
        scheduler.runAndWait(() -> {
            scheduler.setChildLoopCount(2);
            scheduler.createChildLoops("shards");
            IntStream.range(0, 100).forEach(addMessage);
            scheduler.runAfterFlush(() -> addMessage.accept(100));
        });

        try {
            await().until(() -> convertedCount.get() == 1);
            assertThat(results).isEmpty();
        } finally {
            release.complete(true);
        }

        await().until(() -> results.size() == 101);
        assertThat(results).isSorted();
        assertThat(errors).isEmpty();
    }
}

package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.json.Redaction;
import io.callswitch.transport.EventLoopScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ResponseWriterTest {
    private static final byte[] ONE_MEBIBYTE = new byte[1 << 20];

    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private final EventLoopScheduler scheduler = EventLoopScheduler.start("delivery", finished::completeExceptionally);
    private final ResponseWriter writer = new ResponseWriter(scheduler);
    private final ResponseWriter.PartsKey result = new ResponseWriter.PartsKey(new Object(), Redaction.NONE);
    private int renderCount;

    @AfterEach
    void stopScheduler() {
        scheduler.close();
    }

    @Test
    void sharesRenderedPartsWithinTheCacheLimit() {
        writer.retainParts(result);
        writer.retainParts(result);
        for (int index = 0; index < 40; index++) {
            obtainPart(index);
            obtainPart(index);
        }
        assertThat(renderCount).isEqualTo(40);

        obtainPart(8);
        assertThat(renderCount).isEqualTo(40);
        obtainPart(7);
        assertThat(renderCount).isEqualTo(41);
    }

    @Test
    void sharesNoPartBetweenRedactions() {
        var redacted = new ResponseWriter.PartsKey(result.result(), Redaction.NUMBERS);
        List.of(result, result, redacted).forEach(writer::retainParts);
        obtainPart(0);

        var part = new ResponseWriter.Part(new byte[0], 1);
        assertThat(writer.obtainPart(redacted, 0, _ -> part)).isSameAs(part);
    }

    @Test
    void alternatesApplicationsAndRunsOtherTasksAfterEachBudget() {
        List<String> order = new ArrayList<>();
        scheduler.execute(() -> {
            writer.retainParts(result);
            for (String application : List.of("archive", "archive", "crm")) {
                writer.requestTurn(application, () -> {
                    obtainPart(0);
                    order.add(application);
                    scheduler.execute(() -> order.add("task"));
                });
            }
            writer.requestTurn("archive", () -> finished.complete(true));
        });
        finished.join();

        assertThat(order).containsExactly("archive", "task", "crm", "task", "archive", "task");
    }

    private void obtainPart(int index) {
        writer.obtainPart(result, index, _ -> {
            renderCount++;
            return new ResponseWriter.Part(ONE_MEBIBYTE, index + 1);
        });
    }
}

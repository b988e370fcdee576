package io.callswitch.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    @Test
    void releasesABacklogInOrderAsTimeAndResponsesRefillIt() {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        var budget = new RetryBudget(channel.eventLoop());
        List<Integer> started = new ArrayList<>();
        List<Runnable> retries = IntStream.range(0, 10_000)
                .<Runnable>mapToObj(index -> () -> started.add(index))
                .toList();

        retries.forEach(budget::submitRetry);
        assertThat(started).hasSize(RetryBudget.MAX_TOKEN_COUNT);

        budget.cancelRetry(retries.get(RetryBudget.MAX_TOKEN_COUNT));
        budget.recordSuccess(/* fast= */ false);
        budget.recordSuccess(/* fast= */ true);
        channel.advanceTimeBy(RetryBudget.REFILL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();
        assertThat(started)
                .hasSize(RetryBudget.MAX_TOKEN_COUNT + 3 + RetryBudget.TOKENS_PER_REFILL)
                .isSorted()
                .doesNotContain(RetryBudget.MAX_TOKEN_COUNT);
    }
}

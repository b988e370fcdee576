package io.callswitch.client.transport;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A token bucket for all of a client's retries, which time and successes refill. With backoff alone, the retry
 * rate grows with the backlog, and keeps an overloaded cluster overloaded. Confined to one event loop.
 */
final class RetryBudget {
    static final int MAX_TOKEN_COUNT = 4_000;
    static final int TOKENS_PER_REFILL = 5;
    static final long REFILL_INTERVAL_MILLIS = 10;

    private final ScheduledExecutorService loop;
    private final Set<Runnable> waitingRetries = new LinkedHashSet<>();
    private int tokenCount = MAX_TOKEN_COUNT;
    private boolean refillScheduled;

    RetryBudget(ScheduledExecutorService loop) {
        this.loop = loop;
    }

    /** Runs {@code retry} once it has a token, after the retries that are already waiting. */
    void submitRetry(Runnable retry) {
        waitingRetries.add(retry);
        addTokens(0);
    }

    void cancelRetry(Runnable retry) {
        if (!waitingRetries.isEmpty()) {
            waitingRetries.remove(retry);
        }
    }

    /** A {@code fast} response shows spare capacity, so the retries then double with each round trip. */
    void recordSuccess(boolean fast) {
        addTokens(fast ? 2 : 1);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A refill is never cancelled.
    private void addTokens(int count) {
        tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + count);
        while (tokenCount > 0 && !waitingRetries.isEmpty()) {
            Iterator<Runnable> iterator = waitingRetries.iterator();
            Runnable retry = iterator.next();
            iterator.remove();
            tokenCount--;
            retry.run();
        }
        if (!waitingRetries.isEmpty() && !refillScheduled) {
            refillScheduled = true;
            loop.schedule(
                    () -> {
                        refillScheduled = false;
                        addTokens(TOKENS_PER_REFILL);
                    },
                    REFILL_INTERVAL_MILLIS,
                    TimeUnit.MILLISECONDS);
        }
    }
}

package io.callswitch.client.consumer;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What follows a handler call that fails.
 *
 * @param timeout null if a call may take any time
 * @param deadLetterHandler null if the last failed attempt stops the consumer
 */
record FailurePolicy(
        @Nullable Duration timeout,
        int maxAttempts,
        Duration retryDelay,
        @Nullable DeadLetterHandler deadLetterHandler) {
    private static final int MAX_DELAY_DOUBLINGS = 5;

    long getRetryDelayMillis(int failureCount) {
        return retryDelay.toMillis() << Math.min(failureCount - 1, MAX_DELAY_DOUBLINGS);
    }
}

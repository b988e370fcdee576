package io.callswitch.client.transport;

import java.time.Duration;

/**
 * How a request is retried.
 *
 * @param timeout the limit for all attempts together
 * @param hedgeDelay how long the first attempt may stay unanswered before another node is tried too; it doubles with
 *     each unanswered attempt
 * @param idempotent whether the request may be sent again after an attempt with an unknown outcome
 * @param retriesOverloaded whether a request that an overloaded cluster has refused is sent again
 */
public record RetryPolicy(Duration timeout, Duration hedgeDelay, boolean idempotent, boolean retriesOverloaded) {
    public RetryPolicy(Duration timeout, Duration hedgeDelay, boolean idempotent) {
        this(timeout, hedgeDelay, idempotent, true);
    }

    /** Returns the policy for an idempotent request that normally takes up to {@code duration}. */
    public RetryPolicy withExpectedDuration(Duration duration) {
        return new RetryPolicy(timeout.plus(duration), hedgeDelay.plus(duration), idempotent);
    }

    /** Returns the policy for a request that must not take effect twice. */
    public RetryPolicy withoutIdempotence() {
        return new RetryPolicy(timeout, timeout, false);
    }
}

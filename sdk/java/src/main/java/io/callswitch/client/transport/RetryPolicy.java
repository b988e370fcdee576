package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a request is retried.
 *
 * @param timeout the limit for all attempts together
 * @param hedgeDelay how long the first attempt may stay unanswered before another node is tried too; it doubles with
 *     each unanswered attempt
 * @param idempotent whether the request may be sent again after an attempt with an unknown outcome
 * @param retriesOverloaded whether a request that an overloaded cluster has refused is sent again
 * @param withdrawal null unless the caller can replace the request by another
 */
public record RetryPolicy(
        Duration timeout,
        Duration hedgeDelay,
        boolean idempotent,
        boolean retriesOverloaded,
        @Nullable Withdrawal withdrawal) {
    /**
     * When a request ends early.
     *
     * @param deadlineNanos the end of the timeout, which started with the first request that this one replaces
     * @param condition gets the last failure, if any, and returns whether a refusal is now better than another attempt
     */
    public record Withdrawal(long deadlineNanos, Predicate<@Nullable CallswitchException> condition) {}

    public RetryPolicy(Duration timeout, Duration hedgeDelay, boolean idempotent, boolean retriesOverloaded) {
        this(timeout, hedgeDelay, idempotent, retriesOverloaded, null);
    }

    public RetryPolicy(Duration timeout, Duration hedgeDelay, boolean idempotent) {
        this(timeout, hedgeDelay, idempotent, true);
    }

    /** Returns the policy for an idempotent request that normally takes up to {@code duration}. */
    public RetryPolicy withExpectedDuration(Duration duration) {
        return new RetryPolicy(timeout.plus(duration), hedgeDelay.plus(duration), idempotent);
    }

    public RetryPolicy withWithdrawal(Withdrawal newWithdrawal) {
        return new RetryPolicy(timeout, hedgeDelay, idempotent, retriesOverloaded, newWithdrawal);
    }

    /** Returns the policy for a request that must not take effect twice. */
    public RetryPolicy withoutIdempotence() {
        return new RetryPolicy(timeout, timeout, false);
    }
}

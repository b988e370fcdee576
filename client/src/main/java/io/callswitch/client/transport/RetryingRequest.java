package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.CallswitchException.Outcome;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One request, tried on one node after another. An unanswered attempt stays open while the next one runs, and the
 * first final response wins. Confined to one event loop.
 */
final class RetryingRequest {
    private static final long MAX_BACKOFF_MILLIS = 200;
    private static final int MAX_HEDGE_DEFERRALS = 4;

    final CompletableFuture<JsonNode> result = new CompletableFuture<>();
    private final EventLoop loop;
    private final HealthChecks healthChecks;
    private final EndpointGroup group;
    private final RetryPolicy policy;
    private final Function<Endpoint, CompletableFuture<JsonNode>> sender;
    private final long deadlineNanos;
    private final Map<Integer, CompletableFuture<JsonNode>> openAttempts = new HashMap<>(2);
    private long hedgeDelayNanos;
    private int attemptCount;
    private boolean outcomeUnknown;
    private @Nullable CallswitchException lastFailure;
    private @Nullable Future<?> timer;

    RetryingRequest(
            EventLoop loop,
            HealthChecks healthChecks,
            EndpointGroup group,
            RetryPolicy policy,
            Function<Endpoint, CompletableFuture<JsonNode>> sender) {
        this.loop = loop;
        this.healthChecks = healthChecks;
        this.group = group;
        this.policy = policy;
        this.sender = sender;
        this.deadlineNanos = System.nanoTime() + policy.timeout().toNanos();
        this.hedgeDelayNanos = policy.hedgeDelay().toNanos();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes of the attempt.
    void startAttempt(@Nullable Endpoint failed) {
        Endpoint endpoint = group.selectEndpoint(failed);
        int attemptNumber = ++attemptCount;
        long startNanos = System.nanoTime();
        setTimer(hedgeDelayNanos, () -> hedgeAttempt(endpoint, 0));
        CompletableFuture<JsonNode> attempt = sender.apply(endpoint);
        openAttempts.put(attemptNumber, attempt);
        attempt.whenComplete((response, error) -> {
            if (attempt.isCancelled()) {
                return;
            }
            openAttempts.remove(attemptNumber);
            if (!(error instanceof CallswitchException failure)) {
                endpoint.recordProgress();
                cancelPendingWork();
                result.complete(response);
            } else if (!failure.isRetryable() || (failure.getOutcome() == Outcome.UNKNOWN && !policy.idempotent())) {
                endpoint.recordProgress();
                fail(failure);
            } else {
                lastFailure = failure;
                outcomeUnknown |= failure.getOutcome() == Outcome.UNKNOWN;
                healthChecks.reportFailure(endpoint, startNanos);
                if (attemptNumber == attemptCount) {
                    long delayMillis = Backoff.getDelayMillis(attemptCount, MAX_BACKOFF_MILLIS);
                    setTimer(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> startAttempt(endpoint));
                }
            }
        });
    }

    /** Ends the request. A failure of only the last attempt is unknown if an earlier one may have taken effect. */
    void fail(CallswitchException failure) {
        boolean coversAllAttempts = failure.getStatus() != 0 && failure.getOutcome() != Outcome.REFUSED;
        boolean unknown = !coversAllAttempts && (outcomeUnknown || !openAttempts.isEmpty());
        cancelPendingWork();
        String detail = failure.getProblem().path("detail").asString("");
        result.completeExceptionally(
                unknown
                        ? CallswitchException.createLocal("outcome_unknown", Outcome.UNKNOWN, detail, failure)
                        : failure);
    }

    /** A node that answers other requests is only slow, and an early second attempt would add to its load. */
    private void hedgeAttempt(Endpoint endpoint, int deferralCount) {
        long silenceStartNanos = System.nanoTime() - hedgeDelayNanos / 2;
        if (endpoint.hasProgressedSince(silenceStartNanos) && deferralCount < MAX_HEDGE_DEFERRALS) {
            setTimer(hedgeDelayNanos, () -> hedgeAttempt(endpoint, deferralCount + 1));
            return;
        }
        healthChecks.reportFailure(endpoint, silenceStartNanos);
        hedgeDelayNanos *= 2;
        startAttempt(endpoint);
    }

    private void setTimer(long delayNanos, Runnable task) {
        cancelTimer();
        long remainingNanos = deadlineNanos - System.nanoTime();
        timer = loop.schedule(
                delayNanos < remainingNanos ? task : this::handleTimeout,
                Math.min(delayNanos, remainingNanos),
                TimeUnit.NANOSECONDS);
    }

    private void handleTimeout() {
        String detail = "No response from " + group.endpoints() + " within "
                + policy.timeout().toMillis() + " ms";
        fail(
                lastFailure != null
                        ? lastFailure
                        : CallswitchException.createLocal("timeout", Outcome.REFUSED, detail, null));
    }

    private void cancelPendingWork() {
        cancelTimer();
        openAttempts.values().forEach(attempt -> attempt.cancel(false));
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}

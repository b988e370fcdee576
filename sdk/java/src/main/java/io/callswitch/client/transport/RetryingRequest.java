package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.CallswitchException.Outcome;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
    private final Context context;
    private final EndpointGroup group;
    private final RetryPolicy policy;
    private final Consumer<Attempt> sender;
    private final long deadlineNanos;
    private final List<Attempt> attempts = new ArrayList<>(1);
    private final Runnable retry = this::startAttempt;
    private final CertificateFailures certificateFailures = new CertificateFailures();
    private long hedgeDelayNanos;
    private int attemptCount;
    private boolean outcomeUnknown;
    private @Nullable Endpoint lastEndpoint;
    private @Nullable CallswitchException lastFailure;
    private @Nullable Future<?> timer;

    /** What a client's requests share. {@code onFinished} gets each request just before its result completes. */
    record Context(
            EventLoop loop, HealthChecks healthChecks, RetryBudget budget, Consumer<RetryingRequest> onFinished) {}

    RetryingRequest(Context context, EndpointGroup group, RetryPolicy policy, Consumer<Attempt> sender) {
        this.context = context;
        this.group = group;
        this.policy = policy;
        this.sender = sender;
        this.deadlineNanos = policy.withdrawal() != null
                ? policy.withdrawal().deadlineNanos()
                : System.nanoTime() + policy.timeout().toNanos();
        this.hedgeDelayNanos = policy.hedgeDelay().toNanos();
    }

    void startAttempt() {
        Endpoint endpoint = group.selectEndpoint(lastEndpoint);
        lastEndpoint = endpoint;
        var attempt = new NumberedAttempt(endpoint, ++attemptCount);
        attempts.add(attempt);
        setTimer(hedgeDelayNanos, () -> hedgeAttempt(attempt, 0));
        sender.accept(attempt);
    }

    /** Ends the request. A failure of only the last attempt is unknown if an earlier one may have taken effect. */
    void fail(CallswitchException failure) {
        // A response with no outcome is a proxy's, which knows nothing of earlier attempts.
        boolean coversAllAttempts = failure.getStatus() != 0
                && failure.getProblem().has("outcome")
                && failure.getOutcome() != Outcome.REFUSED;
        boolean unknown = !coversAllAttempts && (outcomeUnknown || !attempts.isEmpty());
        finish();
        String detail = failure.getProblem().path("detail").asString("");
        result.completeExceptionally(
                unknown
                        ? CallswitchException.createLocal("outcome_unknown", Outcome.UNKNOWN, detail, failure)
                        : failure);
    }

    /**
     * A node that answers other requests is only slow, and an early second attempt would add to its load. Through a
     * single URL, fast answers may come from other nodes, so only slow ones show that.
     */
    private void hedgeAttempt(Attempt attempt, int deferralCount) {
        Endpoint endpoint = attempt.endpoint;
        long waitStartNanos = System.nanoTime() - hedgeDelayNanos / 2;
        boolean isSlow = group.hasSingleUrl()
                ? endpoint.hasRespondedSlowlySince(waitStartNanos)
                : endpoint.hasProgressedSince(waitStartNanos);
        if (isSlow && !endpoint.isDegraded() && deferralCount < MAX_HEDGE_DEFERRALS) {
            setTimer(hedgeDelayNanos, () -> hedgeAttempt(attempt, deferralCount + 1));
            return;
        }
        context.healthChecks().reportFailure(endpoint, waitStartNanos);
        endpoint.getAddresses().reportFailure(attempt.startNanos);
        if (isSlow || !group.hasSingleUrl() || attemptCount >= EndpointGroup.SHORT_ATTEMPT_COUNT) {
            hedgeDelayNanos *= 2;
        }
        submitRetry();
    }

    /** A request can be withdrawn only once every attempt has been refused, so it starts no other while it waits for that. */
    private void submitRetry() {
        if (!outcomeUnknown
                && policy.withdrawal() != null
                && policy.withdrawal().condition().test(lastFailure)) {
            if (attempts.isEmpty() && lastFailure != null) {
                fail(lastFailure);
            } else {
                setTimer(TimeUnit.MILLISECONDS.toNanos(MAX_BACKOFF_MILLIS), this::submitRetry);
            }
            return;
        }
        setTimer(Long.MAX_VALUE, this::handleTimeout);
        context.budget().submitRetry(retry);
    }

    private void setTimer(long delayNanos, Runnable task) {
        cancelTimer();
        long remainingNanos = deadlineNanos - System.nanoTime();
        timer = context.loop()
                .schedule(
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

    private void finish() {
        cancelTimer();
        context.budget().cancelRetry(retry);
        attempts.forEach(Attempt::cancel);
        context.onFinished().accept(this);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private final class NumberedAttempt extends Attempt {
        private final int number;

        NumberedAttempt(Endpoint endpoint, int number) {
            super(endpoint);
            this.number = number;
        }

        @Override
        void onSuccess(JsonNode body) {
            endpoint.recordProgress();
            boolean slow =
                    endpoint.hasProgressedSince(startNanos + policy.hedgeDelay().toNanos() / 2);
            if (slow) {
                endpoint.recordSlowResponse();
            }
            finish();
            // A request with several open attempts adds no token to the retry budget, since it has already increased
            // the load.
            if (attempts.size() == 1) {
                context.budget().recordSuccess(/* fast= */ !slow);
            }
            result.complete(body);
        }

        @Override
        void onFailure(CallswitchException failure) {
            attempts.remove(this);
            boolean retryable = certificateFailures.recordFailure(failure) || failure.isRetryable();
            // A refusal is final only if no other attempt can have taken effect.
            boolean givesUp =
                    failure.getStatus() == 429 && !policy.retriesOverloaded() && !outcomeUnknown && attempts.isEmpty();
            if (!retryable || givesUp || (failure.getOutcome() == Outcome.UNKNOWN && !policy.idempotent())) {
                endpoint.recordProgress();
                RetryingRequest.this.fail(failure);
                return;
            }
            lastFailure = failure;
            outcomeUnknown |= failure.getOutcome() == Outcome.UNKNOWN;
            // A node that names a delay is healthy, and the other nodes would refuse the request too.
            Optional<Duration> retryAfter = failure.getRetryAfter();
            retryAfter.ifPresentOrElse(delay -> endpoint.recordProgress(), () -> reportFailure(failure));
            if (number == attemptCount) {
                long delayMillis = retryAfter.map(Duration::toMillis).orElse(0L)
                        + Backoff.getDelayMillis(attemptCount, MAX_BACKOFF_MILLIS);
                setTimer(TimeUnit.MILLISECONDS.toNanos(delayMillis), RetryingRequest.this::submitRetry);
            }
        }

        private void reportFailure(CallswitchException failure) {
            context.healthChecks().reportFailure(endpoint, startNanos);
            if (failure.getStatus() == 0 || !endpoint.hasProgressedSince(startNanos)) {
                endpoint.getAddresses().reportFailure(startNanos);
            }
        }
    }
}

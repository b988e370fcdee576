package io.callswitch.webhooks;

/** Tells an outage of a receiver from events that it refuses. During an outage, the backlog should stay in the cluster. Thread-safe. */
final class CircuitBreaker {
    /** This many first attempts in a row must fail. */
    static final int FAILURE_THRESHOLD = 16;

    private static final long MIN_PAUSE_MILLIS = 1_000;
    private static final long MAX_PAUSE_MILLIS = 16_000;

    private int failureCount;
    private long pauseMillis = MIN_PAUSE_MILLIS;
    private long outageEndMillis;
    private long requestedEndMillis;
    private long lastSuccessMillis;

    synchronized void recordSuccess(long nowMillis) {
        lastSuccessMillis = nowMillis;
        failureCount = 0;
        pauseMillis = MIN_PAUSE_MILLIS;
        outageEndMillis = 0;
    }

    /** A retry shows no outage, because its event may be one that the receiver always refuses. */
    synchronized void recordFailure(Endpoint.Failure failure, boolean isRetry, long nowMillis) {
        if (failure.pausesAll()) {
            requestedEndMillis = Math.max(requestedEndMillis, nowMillis + failure.retryAfterMillis());
        }
        if (!isRetry && ++failureCount >= FAILURE_THRESHOLD && nowMillis >= outageEndMillis) {
            outageEndMillis = nowMillis + pauseMillis;
            pauseMillis = Math.min(2 * pauseMillis, MAX_PAUSE_MILLIS);
        }
    }

    synchronized boolean isOpen(long nowMillis) {
        return nowMillis < Math.max(outageEndMillis, requestedEndMillis);
    }

    /** Returns whether the receiver has accepted any event since {@code timeMillis}. */
    synchronized boolean hasSucceededSince(long timeMillis) {
        return lastSuccessMillis > timeMillis;
    }
}

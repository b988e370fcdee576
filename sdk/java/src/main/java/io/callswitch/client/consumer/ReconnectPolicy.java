package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.transport.Backoff;
import io.callswitch.client.transport.CertificateFailures;
import io.callswitch.client.transport.Endpoint;
import io.callswitch.client.transport.EndpointGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Decides one stream's timeouts, and whether and when it reconnects. Confined to one event loop. */
final class ReconnectPolicy {
    /** With this interval, several short attempts fit into a failover of 3 s through a load balancer. */
    static final long SINGLE_URL_HEARTBEAT_MILLIS = 500;

    private static final Logger LOGGER = LoggerFactory.getLogger(ReconnectPolicy.class);
    private static final long READY_TIMEOUT_MILLIS = 3_000;
    private static final int MAX_READY_TIMEOUT_FACTOR = 10;
    private static final long IDLE_TIMEOUT_MILLIS = 5_000;
    private static final int SINGLE_URL_IDLE_CHECK_COUNT = 8;
    private static final long MAX_BACKOFF_MILLIS = 1_000;
    private static final long WARNING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final AtomicLong NEXT_WARNING_NANOS = new AtomicLong(System.nanoTime());

    private static final int REFUSALS_TO_LEAVE_SITE = 2;

    private final EndpointGroup gateways;
    private final long failoverTimeoutMillis;
    private final CertificateFailures certificateFailures = new CertificateFailures();
    private int failureCount;
    /** The consecutive failures with the code {@code unavailable}. */
    private int refusalCount;

    private int readyTimeoutCount;
    private long retryHintMillis;
    private boolean direct;
    private boolean hasConnected;
    private boolean interrupted;
    private long interruptionStartNanos;

    ReconnectPolicy(EndpointGroup gateways, Duration failoverTimeout) {
        this.gateways = gateways;
        this.failoverTimeoutMillis = failoverTimeout.toMillis();
    }

    /** With several URLs a liveness probe detects an unresponsive gateway. Through a single one, it could reach another gateway. */
    long getIdleTimeoutMillis() {
        return mayUseLoadBalancer()
                ? Math.min(IDLE_TIMEOUT_MILLIS, SINGLE_URL_HEARTBEAT_MILLIS + failoverTimeoutMillis * 7 / 4)
                : IDLE_TIMEOUT_MILLIS;
    }

    /** Returns how many consecutive checks make up the idle timeout. A pause of the client's own JVM fails only one. */
    int getIdleCheckCount() {
        return gateways.hasSingleUrl() ? SINGLE_URL_IDLE_CHECK_COUNT : 1;
    }

    /** The timeout grows, because no consumer could ever connect to gateways that are all slower than a fixed one. */
    long getReadyTimeoutMillis() {
        return isShortAttempt()
                ? Math.min(failoverTimeoutMillis, READY_TIMEOUT_MILLIS)
                : READY_TIMEOUT_MILLIS * Math.min(1 + readyTimeoutCount, MAX_READY_TIMEOUT_FACTOR);
    }

    boolean hasFailedSinceReady() {
        return failureCount > 0;
    }

    void recordReadyTimeout() {
        readyTimeoutCount += isShortAttempt() ? 0 : 1;
    }

    void recordReady() {
        hasConnected = true;
        failureCount = 0;
        refusalCount = 0;
        readyTimeoutCount = 0;
    }

    /** Sets whether the URL of the last connection is the gateway's own. */
    void setDirect(boolean direct) {
        this.direct = direct;
    }

    /** Records an event or a heartbeat. A stream that always fails right after {@code ready} is still interrupted. */
    void recordDelivery() {
        interrupted = false;
    }

    void setRetryHint(long millis) {
        retryHintMillis = millis;
    }

    /** Returns whether the stream should reconnect after {@code failure}. */
    boolean recordFailure(CallswitchException failure) {
        boolean isCertificateFailure = CertificateFailures.isCertificateFailure(failure);
        boolean isFromProxy = failure.getStatus() != 0 && !failure.getProblem().has("outcome");
        // An earlier connection has validated the URL and the trust store, so these failures are temporary.
        boolean retryable = certificateFailures.recordFailure(failure)
                || failure.isRetryable()
                || (hasConnected && (isCertificateFailure || isFromProxy));
        if (retryable) {
            failureCount++;
            refusalCount = failure.getCode().equals("unavailable") ? refusalCount + 1 : 0;
            logFailure(failure, isCertificateFailure);
        }
        return retryable;
    }

    /**
     * Returns the healthy gateways of other sites if the next attempt should use one, and otherwise none. The gateways of a drained site
     * are healthy, so a stream that only avoided {@code failed} would alternate between them.
     */
    List<Endpoint> listRemoteAlternatives(Endpoint failed) {
        return refusalCount < REFUSALS_TO_LEAVE_SITE || failed.isRemote()
                ? List.of()
                : gateways.endpoints().stream()
                        .filter(gateway -> gateway.isRemote() && gateway.isHealthy())
                        .toList();
    }

    /** Returns the delay before the next attempt, and clears the retry hint. */
    long takeDelayMillis(CallswitchException failure, Endpoint failed, long connectingMillis) {
        // A retry hint describes one gateway, so the first failovers ignore it.
        boolean ignoresHint = (failureCount == 1 && gateways.hasHealthyAlternative(failed))
                || (refusalCount == REFUSALS_TO_LEAVE_SITE
                        && !listRemoteAlternatives(failed).isEmpty())
                || (isShortAttempt() && failure.getCode().equals("unavailable"));
        long minDelayMillis = ignoresHint ? 0 : retryHintMillis;
        retryHintMillis = 0;
        long backoffMillis = Backoff.getDelayMillis(failureCount, MAX_BACKOFF_MILLIS);
        return Math.max(minDelayMillis, isShortAttempt() ? backoffMillis - connectingMillis : backoffMillis);
    }

    /** Short timeouts cannot reach another gateway through a gateway's own URL. They would only multiply the connections to one that is slow. */
    private boolean mayUseLoadBalancer() {
        return gateways.hasSingleUrl() && !direct;
    }

    private boolean isShortAttempt() {
        return mayUseLoadBalancer() && failureCount > 0 && failureCount <= EndpointGroup.SHORT_ATTEMPT_COUNT;
    }

    private void logFailure(CallswitchException failure, boolean needsOperator) {
        long nowNanos = System.nanoTime();
        if (!interrupted) {
            interrupted = true;
            interruptionStartNanos = nowNanos;
        }
        boolean warns = (needsOperator || nowNanos - interruptionStartNanos >= WARNING_DELAY_NANOS)
                && tryAcquireWarningPermit(nowNanos);
        LOGGER.atLevel(warns ? Level.WARN : Level.DEBUG)
                .log("Reconnecting the event stream after {}", failure.getMessage());
    }

    /** Limits the warnings of all consumers together, since an outage affects thousands of them at once. */
    private static boolean tryAcquireWarningPermit(long nowNanos) {
        long nextNanos = NEXT_WARNING_NANOS.get();
        return nowNanos - nextNanos >= 0
                && NEXT_WARNING_NANOS.compareAndSet(nextNanos, nowNanos + WARNING_INTERVAL_NANOS);
    }
}

package io.callswitch.server.auth;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.runtime.TokenBucket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Limits each application's connections and request rate on this node. Thread-safe. */
public final class ApplicationQuotas {
    private final int maxConnections;
    private final int maxRequestsPerSecond;
    private final LongSupplier nanoClock;
    private final Map<String, Usage> usageByApplication = new ConcurrentHashMap<>();

    public ApplicationQuotas(int maxConnections, int maxRequestsPerSecond, LongSupplier nanoClock) {
        this.maxConnections = maxConnections;
        this.maxRequestsPerSecond = maxRequestsPerSecond;
        this.nanoClock = nanoClock;
    }

    /** Counts one request, or throws a {@link ProblemException} if the application is over its rate. */
    public void acquireRequest(Principal principal) {
        if (principal.hasQuota() && !getUsage(principal).tryAcquireRequest()) {
            throw createRefusal(principal, maxRequestsPerSecond + " requests a second");
        }
    }

    /** Counts one connection and returns the action that releases it, or throws a {@link ProblemException}. */
    public Runnable acquireConnection(Principal principal) {
        if (!principal.hasQuota()) {
            return () -> {};
        }
        Semaphore permits = getUsage(principal).connectionPermits;
        if (!permits.tryAcquire()) {
            throw createRefusal(principal, maxConnections + " connections");
        }
        return permits::release;
    }

    private Usage getUsage(Principal principal) {
        return usageByApplication.computeIfAbsent(principal.application(), _ -> new Usage());
    }

    private static ProblemException createRefusal(Principal principal, String limit) {
        return new ProblemException(
                ErrorCode.OVERLOADED,
                "Application \"" + principal.application() + "\" is at this node's limit of " + limit + ".");
    }

    private final class Usage {
        final Semaphore connectionPermits = new Semaphore(maxConnections);
        private final TokenBucket requestTokens =
                new TokenBucket(maxRequestsPerSecond, TimeUnit.SECONDS.toNanos(1) / maxRequestsPerSecond);

        synchronized boolean tryAcquireRequest() {
            return requestTokens.tryAcquire(nanoClock.getAsLong());
        }
    }
}

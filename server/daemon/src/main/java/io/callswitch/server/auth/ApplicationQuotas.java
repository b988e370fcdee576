package io.callswitch.server.auth;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.SharedBudget;
import io.callswitch.runtime.TokenBucket;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Limits each application's connections and request rate on this node. Thread-safe. */
public final class ApplicationQuotas {
    /** An application may hold this many times the connections that remain free, so that others always find some. */
    private static final long HELD_TO_FREE_RATIO = 4;

    /** One in this many of the node's connections is kept for clients that have not authenticated yet. */
    private static final int UNAUTHENTICATED_DIVISOR = 8;

    private static final double MAX_DEBT_SECONDS = 0.1;
    private static final long MAX_UNSENT_RESPONSE_BYTES = 128 << 20;
    private static final long MAX_ANONYMOUS_RESPONSE_BYTES = 64 << 20;

    private final int maxTotalConnections;
    private final int maxConnections;
    private final int maxRequestsPerSecond;
    private final LongSupplier nanoClock;
    private final Map<String, Usage> usageByApplication = new ConcurrentHashMap<>();

    private final SharedBudget<String> responseBudget = new SharedBudget<>(Tenants::getTenant);

    /** Counts each connection as one byte. */
    private final SharedBudget<String> connectionBudget = new SharedBudget<>(Tenants::getTenant);

    private final SharedBudget<InetAddress> anonymousResponseBudget = new SharedBudget<>();

    public ApplicationQuotas(
            int maxNodeConnections, int maxConnections, int maxRequestsPerSecond, LongSupplier nanoClock) {
        this.maxTotalConnections = maxNodeConnections - maxNodeConnections / UNAUTHENTICATED_DIVISOR;
        this.maxConnections = maxConnections;
        this.maxRequestsPerSecond = maxRequestsPerSecond;
        this.nanoClock = nanoClock;
    }

    /** Counts one request, or throws a {@link ProblemException} if the application is over its rate. */
    public void acquireRequest(Principal principal) {
        if (principal.hasQuota() && !getUsage(principal).tryAcquireRequest()) {
            throw createRefusal(principal.application(), maxRequestsPerSecond + " requests a second");
        }
    }

    /**
     * Counts a request that {@link #acquireRequest} has refused, unless the application is too far in debt. While it is in debt, that method refuses
     * every request, so these take precedence.
     */
    public boolean tryBorrowRequest(Principal principal) {
        return getUsage(principal).tryBorrowRequest();
    }

    /** Counts one connection and returns the action that releases it, or throws a {@link ProblemException}. */
    public synchronized Runnable acquireConnection(Principal principal) {
        Usage usage = getUsage(principal);
        if (principal.hasQuota() && usage.connectionCount >= maxConnections) {
            throw createRefusal(principal.application(), maxConnections + " connections");
        }
        if (usage.connectionCount >= HELD_TO_FREE_RATIO * (maxTotalConnections - connectionBudget.getUsedBytes())) {
            throw createRefusal(
                    principal.application(),
                    usage.connectionCount
                            + " connections, its share of http.max_connections and of the file descriptors");
        }
        String application = principal.application();
        if (!connectionBudget.hasTenantCapacity(application, maxTotalConnections)) {
            throw createRefusal(application, "its tenant's share of http.max_connections");
        }
        countConnections(application, usage, 1);
        return () -> countConnections(application, usage, -1);
    }

    /** Counts a response until the returned action releases it, or throws a {@link ProblemException}. */
    public synchronized Runnable acquireResponse(String application, int byteCount) {
        if (!responseBudget.hasCapacity(application, MAX_UNSENT_RESPONSE_BYTES)) {
            throw createRefusal(application, responseBudget.getUsedBytes(application) + " bytes of unread responses");
        }
        countResponseBytes(responseBudget, application, byteCount);
        return () -> countResponseBytes(responseBudget, application, -byteCount);
    }

    /** Like {@link #acquireResponse}, for a client without a token. Such clients share a separate budget by address. */
    public synchronized Runnable acquireAnonymousResponse(InetAddress address, int byteCount) {
        if (!anonymousResponseBudget.hasCapacity(address, MAX_ANONYMOUS_RESPONSE_BYTES)) {
            throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "Clients without a token at %s are at this node's limit of %d bytes of unread responses."
                            .formatted(address.getHostAddress(), anonymousResponseBudget.getUsedBytes(address)));
        }
        countResponseBytes(anonymousResponseBudget, address, byteCount);
        return () -> countResponseBytes(anonymousResponseBudget, address, -byteCount);
    }

    private synchronized <A> void countResponseBytes(SharedBudget<A> budget, A owner, int addedBytes) {
        budget.addBytes(owner, addedBytes);
    }

    private synchronized void countConnections(String application, Usage usage, int addedCount) {
        usage.connectionCount += addedCount;
        connectionBudget.addBytes(application, addedCount);
    }

    private Usage getUsage(Principal principal) {
        return usageByApplication.computeIfAbsent(principal.application(), _ -> new Usage());
    }

    private static ProblemException createRefusal(String application, String limit) {
        return new ProblemException(
                ErrorCode.OVERLOADED, "Application \"" + application + "\" is at this node's limit of " + limit + ".");
    }

    private final class Usage {
        int connectionCount;
        private final TokenBucket requestTokens =
                new TokenBucket(maxRequestsPerSecond, (double) TimeUnit.SECONDS.toNanos(1) / maxRequestsPerSecond);

        synchronized boolean tryBorrowRequest() {
            long nowNanos = nanoClock.getAsLong();
            if (requestTokens.countTokens(nowNanos) < -maxRequestsPerSecond * MAX_DEBT_SECONDS) {
                return false;
            }
            requestTokens.takeTokens(1, nowNanos);
            return true;
        }

        synchronized boolean tryAcquireRequest() {
            return requestTokens.tryAcquire(nanoClock.getAsLong());
        }
    }
}

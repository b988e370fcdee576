package io.callswitch.shard.admission;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.TokenBucket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, at the node that a new call enters and before its fields are parsed, what the owners would refuse anyway. While they refuse an
 * application's calls, it passes on only {@link #PASSED_TO_ACCEPTED_RATIO} times as many as they accept. The surplus lets them raise
 * their limits, and lets one overloaded owner among others cause no refusal here. It learns from replies alone. Thread-safe. Times are monotonic.
 */
public final class EntryThrottle {
    private static final double PASSED_TO_ACCEPTED_RATIO = 2;
    private static final double MIN_RATE = 200;
    private static final double AVERAGING_SECONDS = 1;
    private static final double BURST_SECONDS = 0.1;
    /** The time after an owner's last refusal for which an application is throttled. */
    private static final long THROTTLE_MICROS = 500_000;
    /** For this time after the first refusal, the throttle only measures the accepted rate. */
    private static final long MEASUREMENT_MICROS = 100_000;

    /** Has only the applications that owners have recently refused. */
    private final Map<String, Application> applications = new ConcurrentHashMap<>();

    private final LongAdder refusalCount = new LongAdder();
    private final Map<String, LongAdder> refusalCountsByTenant = new ConcurrentHashMap<>();

    /** Returns the refusal of a new call, or null if it goes to its owner. */
    public @Nullable Problem checkRequest(String application, long nowMicros) {
        Application state = applications.get(application);
        if (state == null) {
            return null;
        }
        if (nowMicros >= state.endMicros) {
            applications.remove(application, state);
            return null;
        }
        if (state.tryAcquire(nowMicros)) {
            return null;
        }
        refusalCount.increment();
        state.tenantRefusalCount.increment();
        return state.refusal;
    }

    public void recordResult(String application, Result<?> result, long nowMicros) {
        // Only admission names a time for the retry.
        if (result instanceof Result.Failure<?>(Problem problem)
                && problem.code() == ErrorCode.OVERLOADED
                && problem.retryAfterMillis() > 0) {
            Application state = applications.computeIfAbsent(
                    application, _ -> new Application(problem, obtainTenantCount(application), nowMicros));
            state.tenantRefusalCount.increment();
            state.refusal = problem;
            state.endMicros = nowMicros + THROTTLE_MICROS;
            return;
        }
        Application state = applications.get(application);
        if (state != null) {
            state.recordAcceptance();
        }
    }

    long getRefusalCount() {
        return refusalCount.sum();
    }

    /** Includes the owners' refusals. */
    long getRefusalCount(String tenant) {
        LongAdder count = refusalCountsByTenant.get(tenant);
        return count == null ? 0 : count.sum();
    }

    private LongAdder obtainTenantCount(String application) {
        return refusalCountsByTenant.computeIfAbsent(
                Tenants.selectCreationTenant(Tenants.getTenant(application)), _ -> new LongAdder());
    }

    private static final class Application {
        private final LongAdder tenantRefusalCount;
        private final TokenBucket tokens = new TokenBucket(MIN_RATE * BURST_SECONDS, 1e6 / MIN_RATE);
        private final long startMicros;
        private volatile long endMicros;
        private volatile Problem refusal;
        private long updateMicros;
        /** Both decay at the same rate, so their quotient is a moving average. */
        private double acceptedCount;

        private double measuredSeconds;

        Application(Problem refusal, LongAdder tenantRefusalCount, long nowMicros) {
            this.tenantRefusalCount = tenantRefusalCount;
            this.refusal = refusal;
            startMicros = nowMicros;
            updateMicros = nowMicros;
            endMicros = nowMicros + THROTTLE_MICROS;
        }

        synchronized void recordAcceptance() {
            acceptedCount++;
        }

        synchronized boolean tryAcquire(long nowMicros) {
            if (nowMicros > updateMicros) {
                double seconds = (nowMicros - updateMicros) / 1e6;
                updateMicros = nowMicros;
                double decay = 1 / (1 + seconds / AVERAGING_SECONDS);
                acceptedCount *= decay;
                measuredSeconds = (measuredSeconds + seconds) * decay;
                double rate = MIN_RATE + PASSED_TO_ACCEPTED_RATIO * acceptedCount / measuredSeconds;
                tokens.setRate(rate / 1e6, rate * BURST_SECONDS, nowMicros);
            }
            return tokens.tryAcquire(nowMicros) || nowMicros - startMicros < MEASUREMENT_MICROS;
        }
    }
}

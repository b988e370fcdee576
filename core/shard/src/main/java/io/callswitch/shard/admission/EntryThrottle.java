package io.callswitch.shard.admission;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, at the node that a request enters and before its fields are parsed, what the owners would refuse anyway. While they refuse an
 * application's requests, it passes on only {@link #PASSED_TO_ACCEPTED_RATIO} times as many as they accept. The surplus lets them raise
 * their limits, and lets one overloaded owner among others cause no refusal here. It learns from replies alone. Thread-safe.
 */
public final class EntryThrottle {
    private static final double PASSED_TO_ACCEPTED_RATIO = 2;
    private static final double MIN_RATE = 200;
    private static final double AVERAGING_SECONDS = 1;
    private static final double BURST_SECONDS = 0.1;
    /** The time after an owner's last refusal for which an application is throttled. */
    private static final long THROTTLE_MICROS = 500_000;

    private final Requests calls = new Requests(LoopAdmission.CALL_REFUSAL);
    private final Requests commands = new Requests(LoopAdmission.ACTION_REFUSAL);

    public Requests getCalls() {
        return calls;
    }

    /** Returns the throttle of the commands to live calls. */
    public Requests getCommands() {
        return commands;
    }

    long getCallRefusalCount() {
        return calls.refusalCount.sum();
    }

    long getCommandRefusalCount() {
        return commands.refusalCount.sum();
    }

    /** One kind of request, of all applications. Times are monotonic. */
    public static final class Requests {
        private final Problem refusal;
        /** Has only the applications that owners have recently refused. */
        private final Map<String, Bucket> buckets = new ConcurrentHashMap<>();

        private final LongAdder refusalCount = new LongAdder();

        private Requests(Problem refusal) {
            this.refusal = refusal;
        }

        /** Returns the request's refusal, or null if it goes to its owner. */
        public @Nullable Problem checkRequest(String application, long nowMicros) {
            Bucket bucket = buckets.get(application);
            if (bucket == null) {
                return null;
            }
            if (nowMicros >= bucket.endMicros) {
                buckets.remove(application, bucket);
                return null;
            }
            if (bucket.tryAcquire(nowMicros)) {
                return null;
            }
            refusalCount.increment();
            return refusal;
        }

        public void recordResult(String application, Result<?> result, long nowMicros) {
            // Only admission names a time for the retry.
            if (result instanceof Result.Failure<?>(Problem problem)
                    && problem.code() == ErrorCode.OVERLOADED
                    && problem.retryAfterMillis() > 0) {
                buckets.computeIfAbsent(application, _ -> new Bucket(nowMicros)).endMicros =
                        nowMicros + THROTTLE_MICROS;
                return;
            }
            Bucket bucket = buckets.get(application);
            if (bucket != null) {
                bucket.recordAcceptance();
            }
        }
    }

    private static final class Bucket {
        /** Until then, the bucket only measures the accepted rate. */
        private static final long MEASUREMENT_MICROS = 100_000;

        private final long startMicros;
        private volatile long endMicros;
        private long refillMicros;
        /** Both decay at the same rate, so their quotient is a moving average. */
        private double acceptedCount;

        private double measuredSeconds;
        private double tokenCount;

        Bucket(long nowMicros) {
            startMicros = nowMicros;
            refillMicros = nowMicros;
            endMicros = nowMicros + THROTTLE_MICROS;
        }

        synchronized void recordAcceptance() {
            acceptedCount++;
        }

        synchronized boolean tryAcquire(long nowMicros) {
            if (nowMicros > refillMicros) {
                double seconds = (nowMicros - refillMicros) / 1e6;
                refillMicros = nowMicros;
                double decay = 1 / (1 + seconds / AVERAGING_SECONDS);
                acceptedCount *= decay;
                measuredSeconds = (measuredSeconds + seconds) * decay;
                double rate = MIN_RATE + PASSED_TO_ACCEPTED_RATIO * acceptedCount / measuredSeconds;
                tokenCount = Math.min(rate * BURST_SECONDS, tokenCount + rate * seconds);
            }
            if (tokenCount < 1) {
                return nowMicros - startMicros < MEASUREMENT_MICROS;
            }
            tokenCount--;
            return true;
        }
    }
}

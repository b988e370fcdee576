package io.callswitch.client.transport;

import java.util.concurrent.ThreadLocalRandom;

/** Exponential backoff with jitter. */
public final class Backoff {
    private static final long BASE_MILLIS = 5;

    private Backoff() {}

    /** Returns the delay after {@code failureCount} consecutive failures, at most {@code maxMillis}. */
    public static long getDelayMillis(int failureCount, long maxMillis) {
        long ceiling = Math.min(maxMillis, BASE_MILLIS << Math.min(failureCount, 16));
        return ThreadLocalRandom.current().nextLong(ceiling / 2, ceiling + 1);
    }
}

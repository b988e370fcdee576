package io.callswitch.client.consumer;

import java.util.concurrent.TimeUnit;

/** The time during which a consumer may start handlers, because it knows that it holds its partition. Only its event loop changes it. */
final class HandlerLease {
    /** Below the 5 s without an acknowledgment after which a shared partition goes to another instance. */
    private static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(4500);

    private static final long UNLIMITED = Long.MAX_VALUE;

    private final boolean shared;
    private final long originNanos = System.nanoTime();

    /** Relative to {@link #originNanos}. */
    private volatile long deadlineNanos = UNLIMITED;

    HandlerLease(boolean shared) {
        this.shared = shared;
    }

    /** Thread-safe. */
    boolean isValid() {
        long deadline = deadlineNanos;
        return deadline == UNLIMITED || System.nanoTime() - originNanos < deadline;
    }

    /** Records that the cluster has confirmed a request that was sent at {@code sendNanos}. Only a shared partition has a session timeout. */
    void renewFrom(long sendNanos) {
        long previous = deadlineNanos;
        deadlineNanos = shared ? Math.max(previous, sendNanos - originNanos + LEASE_NANOS) : UNLIMITED;
    }

    /** Makes the lease end unless the request that was sent at {@code sendNanos} is confirmed. */
    void limitFrom(long sendNanos) {
        long previous = deadlineNanos;
        deadlineNanos = Math.min(previous, sendNanos - originNanos + LEASE_NANOS);
    }

    void revoke() {
        deadlineNanos = 0;
    }
}

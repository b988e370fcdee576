package io.callswitch.feed;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Environment;
import java.util.function.Consumer;

/** Decides whether the local replica may serve consumers. */
final class Availability {
    private final Environment environment;
    private final long leaderlessTimeoutMicros;
    private final FeedListener listener;
    private long deadlineMicros = Long.MIN_VALUE;
    private boolean available;

    Availability(Environment environment, long leaderlessTimeoutMicros, FeedListener listener) {
        this.environment = environment;
        this.leaderlessTimeoutMicros = leaderlessTimeoutMicros;
        this.listener = listener;
    }

    boolean isAvailable() {
        return available;
    }

    /** Returns true if the replica is available, and otherwise fails {@code callback}. */
    <T> boolean admitRequest(Consumer<Result<T>> callback) {
        if (available) {
            return true;
        }
        callback.accept(Result.ofError(
                ErrorCode.UNAVAILABLE,
                "Node " + environment.nodeId() + " has no feed leader or is catching up with the feed"));
        return false;
    }

    void update(boolean logCaughtUp, boolean storeComplete) {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        if (logCaughtUp) {
            deadlineMicros = nowMicros + leaderlessTimeoutMicros;
        }
        setAvailable(storeComplete && nowMicros <= deadlineMicros);
    }

    /** Makes the replica unavailable until its log has caught up again. */
    void reset() {
        deadlineMicros = Long.MIN_VALUE;
        setAvailable(false);
    }

    private void setAvailable(boolean value) {
        if (available != value) {
            available = value;
            listener.onAvailabilityChanged(value);
        }
    }
}

package io.callswitch.feed;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Environment;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether the local replica may serve consumers. */
final class Availability {
    /** A replica that is short of CPU time reads its leader's messages late, and takes that for the leader's loss. */
    private static final long OVERLOAD_TIMEOUT_MICROS = 15_000_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(Availability.class);

    private final Environment environment;
    private final long leaderlessTimeoutMicros;
    private final FeedListener listener;
    private long caughtUpMicros = Long.MIN_VALUE;
    private long lastBacklogIndex;
    private boolean overloaded;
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

    /**
     * A late replica has not caught up with a new leader, although it is no later than it was with the previous one. So one that serves
     * continues while it applies entries without a gap of its timeout. The health monitor moves its streams if it stays late.
     *
     * @param backlogIndex the applied index while the log is only behind its leader, and otherwise 0
     */
    void update(boolean logCaughtUp, long backlogIndex, boolean acceptsEntries, boolean storeComplete) {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        long timeoutMicros = overloaded && available ? OVERLOAD_TIMEOUT_MICROS : leaderlessTimeoutMicros;
        boolean following =
                available && backlogIndex > lastBacklogIndex && nowMicros - leaderlessTimeoutMicros <= caughtUpMicros;
        lastBacklogIndex = backlogIndex;
        if (acceptsEntries && (logCaughtUp || following)) {
            caughtUpMicros = nowMicros;
        }
        if (!storeComplete) {
            becomeUnavailable("its store misses events");
        } else if (nowMicros - timeoutMicros > caughtUpMicros) {
            becomeUnavailable("it has no leader, or its disk is full or behind");
        } else if (!available) {
            available = true;
            listener.onAvailabilityChanged(true);
        }
    }

    /** See {@link Feed#setGatewaysOverloaded}. */
    void setOverloaded(boolean newOverloaded) {
        overloaded = newOverloaded;
    }

    /** Reports that the replica reaches neither a leader nor a majority of the voters. */
    void onIsolated() {
        if (!overloaded) {
            reset("it reaches no majority of the sequencers");
        }
    }

    /** Makes the replica unavailable until its log has caught up again. */
    void reset(String cause) {
        caughtUpMicros = Long.MIN_VALUE;
        becomeUnavailable(cause);
    }

    private void becomeUnavailable(String cause) {
        if (available) {
            LOGGER.warn("{} stops serving the feed, because {}", environment.nodeId(), cause);
            available = false;
            listener.onAvailabilityChanged(false);
        }
    }
}

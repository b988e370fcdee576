package io.callswitch.shard.admission;

import io.callswitch.protocol.Problem;
import io.callswitch.shard.routing.Attempt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One sender's attempts in an {@link AdmissionQueue}. It decides their order, and what a long wait does. */
interface WaitingAttempts {
    int getLength();

    void addAttempt(Attempt attempt, long nowMicros);

    Attempt removeNextAttempt();

    /** Applies the timeouts of a lasting overload before any attempt has shown one. */
    default void shortenTimeouts(long nowMicros) {}

    /** Moves the attempts for {@code shard} to {@code removedAttempts}, if they must keep their order. */
    default void removeAttempts(int shard, List<Attempt> removedAttempts) {}

    /**
     * Applies the timeouts, and returns whether the queue shows a surge of its sender.
     *
     * @param quotaRefusal null, unless the attempts wait for a fixed limit instead of the load
     */
    boolean checkTimeouts(@Nullable Problem quotaRefusal, long nowMicros);
}

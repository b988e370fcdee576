package io.callswitch.shard.admission;

import io.callswitch.protocol.Problem;
import io.callswitch.shard.routing.Attempt;
import org.jspecify.annotations.Nullable;

/** One sender's attempts in an {@link AdmissionQueue}. It decides their order, and what a long wait does. */
interface WaitingAttempts {
    int getLength();

    void addAttempt(Attempt attempt, long nowMicros);

    Attempt removeNextAttempt();

    /**
     * Applies the timeouts, and returns whether the queue shows a surge of its sender.
     *
     * @param quotaRefusal null, unless the attempts wait for a fixed limit instead of the load
     */
    boolean checkTimeouts(@Nullable Problem quotaRefusal, long nowMicros);
}

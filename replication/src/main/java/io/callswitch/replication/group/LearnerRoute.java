package io.callswitch.replication.group;

import io.callswitch.replication.peer.Peer;
import org.jspecify.annotations.Nullable;

/** Selects one learner's route. A learner that is two ticks behind is served directly, since its relay may have failed. */
final class LearnerRoute {
    private static final int DIRECT_TICKS_AFTER_TIMEOUT = 10;

    private final NodeContext node;
    private final RelayRouter router;
    private int learnerIndex;
    private long previousTickSendLimit;
    private long dueIndex;
    private int remainingDirectTicks;
    private boolean relayed;

    LearnerRoute(NodeContext node, RelayRouter router) {
        this.node = node;
        this.router = router;
    }

    void setLearnerIndex(int learnerIndex) {
        this.learnerIndex = learnerIndex;
    }

    /** Returns the relay of the next append, or null for the direct route. */
    @Nullable
    Peer selectRelay() {
        Peer relay = remainingDirectTicks > 0 ? null : router.findRelay(learnerIndex);
        relayed = relay != null;
        return relay;
    }

    void onTick(long sendLimit, long matchIndex) {
        if (matchIndex >= dueIndex) {
            remainingDirectTicks = Math.max(0, remainingDirectTicks - 1);
        } else {
            remainingDirectTicks = DIRECT_TICKS_AFTER_TIMEOUT;
            if (relayed) {
                relayed = false;
                node.incrementCounter(Counter.RELAY_TIMEOUTS);
            }
        }
        dueIndex = previousTickSendLimit;
        previousTickSendLimit = sendLimit;
    }
}

package io.callswitch.replication.relay;

import io.callswitch.replication.raft.Counter;
import io.callswitch.replication.raft.NodeContext;
import io.callswitch.replication.raft.Replicator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One learner's relay, and the leader's judgment of why that learner is behind. */
final class LearnerRoute {
    /** The ticks with no progress after which a learner or its relay counts as failed. */
    private static final int STALL_TICKS = 3;

    /** The ticks that a learner has to catch up with its relay. */
    private static final int CATCH_UP_TICKS = 8;

    private static final int FAILED_RELAY_TICKS = 100;

    /** After this many, the leader serves the learner, since only the leader may reach it or have its next entry. */
    private static final int MAX_FAILED_RELAYS = 2;

    private final NodeContext node;
    private final Replicator learner;
    private final List<Replicator> failedRelays = new ArrayList<>();
    private @Nullable Replicator relay;
    private long previousMatchIndex;
    private long previousRelayMatchIndex;
    private boolean relayStalled;
    private boolean catchingUp;
    private boolean stalled;
    private int behindTicks;
    private int stalledTicks;
    private int relayStalledTicks;
    private int ticksSinceFailure;

    LearnerRoute(NodeContext node, Replicator learner) {
        this.node = node;
        this.learner = learner;
    }

    Replicator getLearner() {
        return learner;
    }

    @Nullable
    Replicator getRelay() {
        return relay;
    }

    /** Returns the relay's node id, or an empty string for the direct route. */
    String getRelayId() {
        return relay == null ? "" : relay.getPeer().getNodeId();
    }

    /** A learner that returns from an outage reports that it has caught up before it has reached the end of the log. */
    boolean canRelay() {
        return learner.canRelay() && !catchingUp;
    }

    /** Returns whether the learner made no progress in the last tick. */
    boolean isStalled() {
        return stalled;
    }

    void onRelayStalled() {
        relayStalled = true;
    }

    boolean hasFailedWith(@Nullable Replicator candidate) {
        return failedRelays.size() >= MAX_FAILED_RELAYS || failedRelays.contains(candidate);
    }

    /** Sets the relay, or the direct route for null. */
    void setRelay(@Nullable Replicator newRelay) {
        if (!Objects.equals(relay, newRelay)) {
            relay = newRelay;
            resetTicks();
            learner.setRelayed(newRelay != null);
        }
    }

    /** Returns whether the learner is too slow or too badly connected to relay. One whose relay is behind is not. */
    boolean onTick(long dueIndex, List<Replicator> voters) {
        if (++ticksSinceFailure == FAILED_RELAY_TICKS) {
            failedRelays.clear();
        }
        catchingUp = !learner.canRelay() || (catchingUp && learner.getMatchIndex() < dueIndex);
        boolean relayBehind = relay != null && relay.getMatchIndex() < dueIndex;
        // A learner that is behind as a relay is replaced through its own route, so its learners wait for that.
        boolean waiting = relay != null
                && relayBehind
                && !voters.contains(relay)
                && learner.getMatchIndex() >= previousRelayMatchIndex;
        previousRelayMatchIndex = relay == null ? 0 : relay.getMatchIndex();
        countTicks(learner.isReachable() && learner.getMatchIndex() < dueIndex && !waiting);
        if (stalledTicks < STALL_TICKS && behindTicks < CATCH_UP_TICKS) {
            return false;
        }
        boolean cutOff = relayStalledTicks >= STALL_TICKS - 1;
        boolean voterBehind = relayBehind && voters.contains(relay);
        resetTicks();
        if (relay == null || !(voterBehind || cutOff)) {
            return true;
        }
        node.incrementCounter(Counter.RELAY_TIMEOUTS);
        failedRelays.add(relay);
        ticksSinceFailure = 0;
        return !voterBehind;
    }

    private void countTicks(boolean behind) {
        stalled = learner.getMatchIndex() == previousMatchIndex;
        previousMatchIndex = learner.getMatchIndex();
        behindTicks = behind ? behindTicks + 1 : 0;
        stalledTicks = behind && stalled ? stalledTicks + 1 : 0;
        relayStalledTicks = behind && stalled && relayStalled ? relayStalledTicks + 1 : 0;
        relayStalled = false;
    }

    private void resetTicks() {
        behindTicks = 0;
        stalledTicks = 0;
        relayStalledTicks = 0;
    }
}

package io.callswitch.replication.relay;

import io.callswitch.replication.raft.Replicator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One learner's relay, and the relays that have failed to reach that learner. */
final class LearnerRoute {
    /** The consecutive ticks in which a relay has sent none of its entries, after which it counts as failed. */
    private static final int CUT_OFF_TICKS = 2;

    /** The timeout for a second relay is longer, because an overloaded one is slow to start. */
    private static final int SECOND_CUT_OFF_TICKS = 8;

    private static final int FAILED_RELAY_TICKS = 100;

    /** After this many, the leader serves the learner, since only the leader may reach it or have its next entry. */
    private static final int MAX_FAILED_RELAYS = 2;

    private final MemberDelay delay;
    private final List<MemberDelay> failedRelays = new ArrayList<>();
    private @Nullable MemberDelay relay;
    private boolean slowWithPreviousRelay;
    private long ageChecks;
    private long previousCommitIndex;
    private boolean relayStalled;
    private int cutOffTicks;
    private int ticksSinceFailure;

    LearnerRoute(Replicator learner) {
        this.delay = new MemberDelay(learner);
    }

    Replicator getLearner() {
        return delay.getMember();
    }

    MemberDelay getDelay() {
        return delay;
    }

    @Nullable
    MemberDelay getRelay() {
        return relay;
    }

    /** Returns the relay's node id, or an empty string for the direct route. */
    String getRelayId() {
        return relay == null ? "" : relay.getMember().getPeer().getNodeId();
    }

    boolean hasRelay(MemberDelay candidate) {
        return candidate.equals(relay) && getLearner().isReachable();
    }

    boolean wasSlowWithPreviousRelay() {
        return slowWithPreviousRelay;
    }

    /** Returns the number of checks since the relay was set. */
    int getAgeChecks() {
        return Math.clamp(ageChecks, 0, Integer.MAX_VALUE);
    }

    void onCheck() {
        ageChecks++;
    }

    void onRelayStalled() {
        relayStalled = true;
    }

    boolean hasFailedWith(@Nullable MemberDelay candidate) {
        return failedRelays.size() >= MAX_FAILED_RELAYS || failedRelays.contains(candidate);
    }

    /** Sets the relay, or the direct route for null. Returns whether that is a change. */
    boolean setRelay(@Nullable MemberDelay newRelay) {
        if (Objects.equals(relay, newRelay)) {
            return false;
        }
        relay = newRelay;
        ageChecks = 0;
        cutOffTicks = 0;
        slowWithPreviousRelay = delay.isSlowerThan(0);
        getLearner().setRelayed(newRelay != null);
        return true;
    }

    /**
     * Returns whether the relay has just failed: it has the learner's next entry or a snapshot of it, and sends nothing. A relay that is
     * only late never fails, since its learners would then add their load to the voters' links.
     */
    boolean onTick() {
        if (++ticksSinceFailure == FAILED_RELAY_TICKS) {
            failedRelays.clear();
        }
        long commitIndex = getLearner().getConfirmedCommitIndex();
        boolean cutOff = relayStalled
                && commitIndex == previousCommitIndex
                && relay != null
                && relay.getMember().getConfirmedCommitIndex() > commitIndex;
        previousCommitIndex = commitIndex;
        relayStalled = false;
        cutOffTicks = cutOff ? cutOffTicks + 1 : 0;
        if (relay == null || cutOffTicks < (failedRelays.isEmpty() ? CUT_OFF_TICKS : SECOND_CUT_OFF_TICKS)) {
            return false;
        }
        failedRelays.add(relay);
        ticksSinceFailure = 0;
        return true;
    }
}

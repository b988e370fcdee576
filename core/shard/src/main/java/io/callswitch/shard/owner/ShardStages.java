package io.callswitch.shard.owner;

import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.owner.task.Stage;

/** The three stages in which a loop's shards do nearly all of their work. */
public final class ShardStages {
    /** Owners turn their queued tasks into entries, at the end of a cycle. */
    public final Stage decision;

    /** Owners apply their committed entries and reply, once the events have left for the feed. */
    final Stage ownerApply;

    /** Followers apply their batches after {@link #ownerApply}, when the round is over, or else at the next tick. */
    final Stage followerApply;

    private final Scheduler scheduler;
    private final ActionClock clock;

    public ShardStages(Scheduler scheduler, ActionClock clock) {
        this.scheduler = scheduler;
        this.clock = clock;
        decision = new Stage(() -> scheduler.runAtCycleEnd(this::runDecision));
        ownerApply = new Stage(() -> scheduler.runAfterFlush(this::runOwnerApply));
        followerApply = new Stage(() -> {});
    }

    public void requestFollowerApply() {
        if (followerApply.hasJobs()) {
            scheduler.runAfterFlush(followerApply::runJobs);
        }
    }

    private void runDecision() {
        clock.readClocks();
        decision.runJobs();
    }

    private void runOwnerApply() {
        ownerApply.runJobs();
        requestFollowerApply();
    }
}

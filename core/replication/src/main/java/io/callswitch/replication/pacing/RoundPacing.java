package io.callswitch.replication.pacing;

import io.callswitch.replication.raft.Pacing;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;

/** Shares the messages and the sync of the node's round with all other groups. */
public record RoundPacing(Scheduler scheduler, Storage storage) implements Pacing {
    /** Entries that nobody waits for are applied together, to share cache misses. */
    private static final int APPLY_BATCH_SIZE = 64;

    @Override
    public void scheduleRelease(Runnable release) {
        scheduler.runAtRoundEnd(release);
    }

    @Override
    public void runAfterSync(Runnable callback) {
        storage.runAfterRoundSync(callback);
    }

    @Override
    public void offerCommitAnnouncement(Runnable announcement) {}

    @Override
    public int getApplyBatchSize() {
        return APPLY_BATCH_SIZE;
    }
}

package io.callswitch.replication.pacing;

import io.callswitch.replication.raft.Pacing;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;

/** Sends, syncs and applies at the end of each cycle, for a group whose entries all replicas wait for. */
public record ImmediatePacing(Scheduler scheduler, Storage storage) implements Pacing {
    @Override
    public void scheduleRelease(Runnable release) {
        scheduler.runAtCycleEnd(release);
    }

    @Override
    public void runAfterSync(Runnable callback) {
        storage.runAfterSync(callback);
    }

    @Override
    public void offerCommitAnnouncement(Runnable announcement) {
        announcement.run();
    }

    @Override
    public int getApplyBatchSize() {
        return 1;
    }
}

package io.callswitch.replication.pacing;

import io.callswitch.replication.raft.Pacing;
import io.callswitch.storage.Storage;

/** Releases a leader's entries at the end of the cycle, and has every replica apply each commit at once. */
public final class ImmediatePacing implements Pacing {
    private final Storage storage;

    public ImmediatePacing(Storage storage) {
        this.storage = storage;
    }

    @Override
    public void onProposed(Proposals proposals) {
        proposals.requestFlush();
    }

    @Override
    public void onFlush(Proposals proposals) {
        proposals.releaseAndSync();
    }

    @Override
    public void runAfterSync(Runnable callback) {
        storage.runAfterSync(callback);
    }

    @Override
    public boolean sendsCommitIndexAtOnce() {
        return true;
    }

    @Override
    public int getApplyBatchSize() {
        return 1;
    }
}

package io.callswitch.replication.pacing;

import io.callswitch.replication.raft.Pacing;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;
import java.util.ArrayList;
import java.util.List;

/**
 * Group commit for all leaders of a node: sends their new entries at the end of each round. One sync then covers
 * them and the entries that the node has received as a follower.
 */
public final class RoundPacing implements Pacing {
    /** Entries that nobody waits for are applied together, to share cache misses. */
    private static final int APPLY_BATCH_SIZE = 64;

    private final Scheduler scheduler;
    private final Storage storage;
    private final Runnable roundTask = this::finishRound;
    private final List<Proposals> waitingLeaders = new ArrayList<>();
    private boolean roundRequested;

    public RoundPacing(Scheduler scheduler, Storage storage) {
        this.scheduler = scheduler;
        this.storage = storage;
    }

    @Override
    public void onProposed(Proposals proposals) {
        if (proposals.getUnreleasedCount() == 1) {
            waitingLeaders.add(proposals);
            requestRound();
        }
    }

    @Override
    public boolean sendsCommitIndexAtOnce() {
        return false;
    }

    @Override
    public int getApplyBatchSize() {
        return APPLY_BATCH_SIZE;
    }

    private void requestRound() {
        if (!roundRequested) {
            roundRequested = true;
            scheduler.runAtRoundEnd(roundTask);
        }
    }

    private void finishRound() {
        roundRequested = false;
        for (Proposals proposals : waitingLeaders) {
            runAfterSync(proposals.releaseEntries());
        }
        waitingLeaders.clear();
    }

    @Override
    public void runAfterSync(Runnable callback) {
        storage.runAfterRoundSync(callback);
    }
}

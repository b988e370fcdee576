package io.callswitch.replication.pacing;

import io.callswitch.replication.raft.Pacing;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;
import java.util.ArrayList;
import java.util.List;

/**
 * Group commit for all leaders of a node: sends their new entries at the end of each round. A busy node leaves their sync
 * to the batch of the entries that it receives as a follower, or else to the next round. See {@code
 * journal/latency-breakdown.md}.
 */
public final class RoundPacing implements Pacing {
    /** After this long without a round, no other leader's entries are expected either. */
    private static final long IDLE_MICROS = 10_000;

    /** Entries that nobody waits for are applied together, to share cache misses. */
    private static final int APPLY_BATCH_SIZE = 64;

    private final Scheduler scheduler;
    private final Storage storage;
    private final Runnable roundTask = this::finishRound;
    private final List<Proposals> waitingLeaders = new ArrayList<>();
    private long idleAtMicros = Long.MIN_VALUE;
    private int unsyncedRoundCount;
    private boolean roundRequested;
    private boolean syncNeeded;

    public RoundPacing(Scheduler scheduler, Storage storage) {
        this.scheduler = scheduler;
        this.storage = storage;
    }

    @Override
    public void onProposed(Proposals proposals) {
        if (proposals.getUnreleasedCount() == 1) {
            waitingLeaders.add(proposals);
            syncNeeded |= proposals.needsLocalSync();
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
        long nowMicros = scheduler.getMonotonicMicros();
        boolean syncNow = syncNeeded || unsyncedRoundCount > 0 || nowMicros >= idleAtMicros;
        idleAtMicros = nowMicros + IDLE_MICROS;
        roundRequested = false;
        syncNeeded = false;
        if (!waitingLeaders.isEmpty()) {
            releaseEntries();
        }
        if (syncNow) {
            storage.runAfterSync(() -> {});
        } else if (unsyncedRoundCount > 0) {
            requestRound();
        }
    }

    private void releaseEntries() {
        List<Runnable> syncCallbacks = new ArrayList<>(waitingLeaders.size());
        for (Proposals proposals : waitingLeaders) {
            syncCallbacks.add(proposals.releaseEntries());
        }
        waitingLeaders.clear();
        unsyncedRoundCount++;
        storage.runAfterDeferredSync(() -> {
            unsyncedRoundCount--;
            syncCallbacks.forEach(Runnable::run);
        });
    }
}

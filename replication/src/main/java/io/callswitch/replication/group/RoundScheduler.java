package io.callswitch.replication.group;

import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;
import java.util.ArrayList;
import java.util.List;

/**
 * Group commit for all leaders of a node: sends their new entries at the end of each round. A busy node leaves their sync
 * to the batch of the entries that it receives as a follower, or else to the next round. See {@code
 * journal/latency-breakdown.md}.
 */
final class RoundScheduler {
    /** After this long without a round, no other leader's entries are expected either. */
    private static final long IDLE_MICROS = 10_000;

    private final Scheduler scheduler;
    private final Storage storage;
    private final Runnable roundTask = this::finishRound;
    private final List<Leader> waitingLeaders = new ArrayList<>();
    private long idleAtMicros = Long.MIN_VALUE;
    private int unsyncedRoundCount;
    private boolean roundRequested;
    private boolean syncNeeded;

    RoundScheduler(Scheduler scheduler, Storage storage) {
        this.scheduler = scheduler;
        this.storage = storage;
    }

    /** Adds {@code leader} to the next round. {@code needsLocalSync} is true if its followers alone are no majority. */
    void addLeader(Leader leader, boolean needsLocalSync) {
        waitingLeaders.add(leader);
        syncNeeded |= needsLocalSync;
        requestRound();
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
        Leader[] leaders = waitingLeaders.toArray(Leader[]::new);
        waitingLeaders.clear();
        long[] lastIndexes = new long[leaders.length];
        for (int i = 0; i < leaders.length; i++) {
            lastIndexes[i] = leaders[i].releaseEntries();
        }
        unsyncedRoundCount++;
        storage.runAfterDeferredSync(() -> {
            unsyncedRoundCount--;
            for (int i = 0; i < leaders.length; i++) {
                leaders[i].onSynced(lastIndexes[i]);
            }
        });
    }
}

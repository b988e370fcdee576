package io.callswitch.replication.health;

import io.callswitch.replication.raft.NodeHealth;
import io.callswitch.replication.raft.Replicator;
import io.callswitch.runtime.Scheduler;
import java.util.List;

/** Times a leader's proposals, one at a time, from the append until the entry is applied. */
final class CommitSampler implements NodeHealth.CommitObserver {
    /** An event needs two commits, so slower ones endanger a delivery within 200 ms. */
    private static final long SLOW_COMMIT_MICROS = 50_000;

    private final Scheduler scheduler;
    private final Runnable slownessListener;

    /** The entry that is being timed, or 0. */
    private long sampleIndex;

    private long proposedMicros;
    private boolean slowInTick;

    CommitSampler(Scheduler scheduler, Runnable slownessListener) {
        this.scheduler = scheduler;
        this.slownessListener = slownessListener;
    }

    @Override
    public void onProposed(long index) {
        if (sampleIndex == 0) {
            sampleIndex = index;
            proposedMicros = scheduler.getMonotonicMicros();
        }
    }

    @Override
    public void onApplied(long index) {
        if (index == sampleIndex) {
            slowInTick |= isSampleSlow();
            sampleIndex = 0;
        }
    }

    /** Reports a slow sample only while more than a majority is reachable. Otherwise one slow follower delays every commit. */
    @Override
    public void onTick(List<Replicator> voters) {
        if ((slowInTick || isSampleSlow())
                && voters.stream().filter(Replicator::isReachable).count() > (voters.size() + 1) / 2) {
            slownessListener.run();
        }
        slowInTick = false;
    }

    private boolean isSampleSlow() {
        return sampleIndex != 0 && scheduler.getMonotonicMicros() - proposedMicros >= SLOW_COMMIT_MICROS;
    }
}

package io.callswitch.replication.pacing;

import io.callswitch.replication.raft.Pacing;
import io.callswitch.runtime.Scheduler;

/** Releases a leader's entries as soon as the earlier ones are committed, and has every replica apply each commit at once. */
public final class ImmediatePacing implements Pacing {
    /** The least interval between releases of entries while earlier ones are uncommitted. */
    private static final long PIPELINE_INTERVAL_MICROS = 1_000;

    private final Scheduler scheduler;
    private long nextReleaseMicros = Long.MIN_VALUE;

    public ImmediatePacing(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void onProposed(Proposals proposals) {
        proposals.requestFlush();
    }

    /** Followers sync one batch at a time, so an earlier release would add messages and save no time. */
    @Override
    public void onFlush(Proposals proposals) {
        long nowMicros = scheduler.getMonotonicMicros();
        if (proposals.isPipelineEmpty() || nowMicros >= nextReleaseMicros) {
            nextReleaseMicros = nowMicros + PIPELINE_INTERVAL_MICROS;
            proposals.releaseAndSync();
        }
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

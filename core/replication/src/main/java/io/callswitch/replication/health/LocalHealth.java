package io.callswitch.replication.health;

import io.callswitch.replication.StateMachine;
import io.callswitch.replication.raft.NodeHealth;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;

/** Judges the local node by the duration of its running sync, and by the commits of the groups that need immediate ones. */
public final class LocalHealth implements NodeHealth {
    private static final CommitObserver NO_OBSERVER = new CommitObserver() {};

    private final Scheduler scheduler;
    private final Storage storage;
    private final long diskStallMicros;

    private boolean avoidLeadership;
    private boolean commitsSlow;

    public LocalHealth(Scheduler scheduler, Storage storage, long diskStallMicros) {
        this.scheduler = scheduler;
        this.storage = storage;
        this.diskStallMicros = diskStallMicros;
    }

    public void setAvoidLeadership(boolean avoidLeadership) {
        this.avoidLeadership = avoidLeadership;
    }

    /** Returns whether a commit was slow since the previous call. */
    public boolean pollSlowCommits() {
        boolean slow = commitsSlow;
        commitsSlow = false;
        return slow;
    }

    @Override
    public boolean isDiskStalled() {
        return storage.getSyncDelayMicros() > diskStallMicros;
    }

    @Override
    public boolean avoidsLeadership() {
        return avoidLeadership;
    }

    @Override
    public CommitObserver createCommitObserver(StateMachine stateMachine) {
        return stateMachine.needsImmediateCommits()
                ? new CommitSampler(scheduler, () -> commitsSlow = true)
                : NO_OBSERVER;
    }
}

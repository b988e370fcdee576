package io.callswitch.controller;

import io.callswitch.controller.proto.CommitSpeed;
import io.callswitch.replication.Replication;
import io.callswitch.storage.Storage;

/** Detects that this node is persistently slow, though no single delay is long enough to count as a failure. */
final class NodeSpeed {
    private static final long SLOW_SYNC_MICROS = 100_000;

    /** A node that leads nothing has no commits to time, so each end of a hold is a trial that may delay calls. */
    private static final long MAX_COMMIT_HOLD_MICROS = 900_000_000;

    private final Storage storage;
    private final Replication replication;
    private final SlownessDetector syncs = new SlownessDetector(SlownessDetector.MIN_HOLD_MICROS);
    private final SlownessDetector commits = new SlownessDetector(MAX_COMMIT_HOLD_MICROS);

    NodeSpeed(Storage storage, Replication replication) {
        this.storage = storage;
        this.replication = replication;
    }

    void onTick(long nowMicros) {
        syncs.addSample(storage.getSyncDelayMicros() >= SLOW_SYNC_MICROS, nowMicros);
        commits.addSample(replication.pollSlowCommits(), nowMicros);
    }

    boolean isDiskSlow(long nowMicros) {
        return syncs.isSlow(nowMicros);
    }

    CommitSpeed getCommitSpeed(long nowMicros) {
        if (commits.isSlow(nowMicros)) {
            return commits.isInSlowPeriod() ? CommitSpeed.SLOW : CommitSpeed.RECENTLY_SLOW;
        }
        return commits.hasSlowSample() ? CommitSpeed.OCCASIONALLY_SLOW : CommitSpeed.FAST;
    }
}

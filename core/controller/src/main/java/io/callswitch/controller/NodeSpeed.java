package io.callswitch.controller;

import io.callswitch.controller.proto.CommitSpeed;
import io.callswitch.replication.Replication;
import io.callswitch.storage.Storage;

/** Detects that this node is persistently slow, though no single delay is long enough to count as a failure. */
final class NodeSpeed {
    private static final long SLOW_SYNC_MICROS = 100_000;
    private static final int MIN_SLOW_SYNC_TICKS = 12;
    private static final int MIN_SLOW_COMMIT_TICKS = 7;

    /** A starved thread misses ticks, which count too. The cap keeps one long pause from being a slow period. */
    private static final int MAX_TICKS_PER_SAMPLE = 4;

    /** A node that does not lead has no commits to time, so its next leadership is a trial that may delay events. */
    private static final long MAX_COMMIT_HOLD_MICROS = 900_000_000;

    private final Storage storage;
    private final Replication replication;
    private final SlownessDetector syncs = new SlownessDetector(MIN_SLOW_SYNC_TICKS, SlownessDetector.MIN_HOLD_MICROS);
    private final SlownessDetector commits = new SlownessDetector(MIN_SLOW_COMMIT_TICKS, MAX_COMMIT_HOLD_MICROS);
    private final long tickMicros;
    private long previousTickMicros;
    private long uncountedMissedTicks;

    NodeSpeed(Storage storage, Replication replication, long tickMicros) {
        this.tickMicros = tickMicros;
        this.storage = storage;
        this.replication = replication;
    }

    void onTick(long nowMicros) {
        syncs.addSample(storage.getSyncDelayMicros() >= SLOW_SYNC_MICROS, nowMicros);
        boolean slow = replication.pollSlowCommits();
        long missedTicks = Math.max(0, (nowMicros - previousTickMicros - tickMicros / 2) / tickMicros);
        // After a pause, this tick can run before the leader has reported the commits that the pause delayed.
        long sampleCount = slow ? Math.min(1 + missedTicks + uncountedMissedTicks, MAX_TICKS_PER_SAMPLE) : 1;
        for (int index = 0; index < sampleCount; index++) {
            commits.addSample(slow, nowMicros);
        }
        uncountedMissedTicks = slow ? 0 : missedTicks;
        previousTickMicros = nowMicros;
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

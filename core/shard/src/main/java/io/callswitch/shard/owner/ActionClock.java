package io.callswitch.shard.owner;

import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Scheduler;

/** The time of the actions that a node is deciding. All actions of one stage share it. */
public final class ActionClock {
    private final Scheduler scheduler;
    private final LeaderView replication;
    private long monotonicMicros;
    private long wallMicros;

    public ActionClock(Scheduler scheduler, LeaderView replication) {
        this.scheduler = scheduler;
        this.replication = replication;
    }

    public void readClocks() {
        wallMicros = replication.getClusterTimeMicros();
        monotonicMicros = scheduler.getMonotonicMicros();
    }

    public long getMonotonicMicros() {
        return monotonicMicros;
    }

    public long getWallMicros() {
        return wallMicros;
    }
}

package io.callswitch.replication.peer;

import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A wall clock that a minority of wrong clocks cannot move: the local one while it is near the median of all nodes'. */
public final class ClusterClock {
    private static final long TOLERANCE_MICROS = 200_000;

    /** A delayed heartbeat understates its sender's clock, so the highest sample of the last two windows counts. */
    private static final int WINDOW_TICKS = 20;

    private final Scheduler scheduler;
    private final PeerTable peers;
    private final LongArrayList offsets = new LongArrayList();

    /** The median wall clock minus the local monotonic clock. */
    private volatile long medianOffsetMicros;

    private long tickCount;

    ClusterClock(Scheduler scheduler, PeerTable peers) {
        this.scheduler = scheduler;
        this.peers = peers;
        updateMedian();
    }

    /** Any thread may call this. */
    public long getWallMicros() {
        long localMicros = scheduler.getWallMicros();
        long medianMicros = getMedianMicros();
        return Math.abs(localMicros - medianMicros) <= TOLERANCE_MICROS ? localMicros : medianMicros;
    }

    double getSkewSeconds() {
        return (scheduler.getWallMicros() - getMedianMicros()) / 1e6;
    }

    void recordSample(Peer peer, long wallMicros) {
        long offsetMicros = wallMicros - scheduler.getMonotonicMicros();
        long window = tickCount / WINDOW_TICKS;
        Samples samples = peer.clockSamples;
        if (samples.window != window) {
            samples.previousOffsetMicros = samples.window == window - 1 ? samples.offsetMicros : offsetMicros;
            samples.offsetMicros = offsetMicros;
            samples.window = window;
        }
        samples.offsetMicros = Math.max(samples.offsetMicros, offsetMicros);
    }

    void onTick() {
        tickCount++;
        updateMedian();
    }

    /** Of two middle values it takes the earlier, because a late expiry is harmless and an early one is not. */
    void updateMedian() {
        offsets.clear();
        offsets.add(scheduler.getWallMicros() - scheduler.getMonotonicMicros());
        for (Peer peer : peers.getPeers()) {
            if (peer.hasRecentHeartbeat) {
                offsets.add(Math.max(peer.clockSamples.offsetMicros, peer.clockSamples.previousOffsetMicros));
            }
        }
        offsets.unstableSort(null);
        medianOffsetMicros = offsets.getLong((offsets.size() - 1) / 2);
    }

    private long getMedianMicros() {
        return scheduler.getMonotonicMicros() + medianOffsetMicros;
    }

    /** One peer's wall clock minus the local monotonic clock. */
    static final class Samples {
        private long window = Long.MIN_VALUE;
        private long offsetMicros;
        private long previousOffsetMicros;
    }
}

package io.callswitch.replication.peer;

import io.callswitch.replication.proto.Heartbeat;
import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A wall clock that a minority of wrong clocks cannot move: the local one while it is near the median of all nodes'.
 *
 * <p>The median combines samples of different ages, so errors that never overlapped could form a majority. To prevent that, a
 * clock that steps votes for the current median during {@code SETTLING_TICKS}, and its next heartbeat discards its earlier samples.
 * A counted sample is younger than the failure timeout, which is shorter than {@code SETTLING_TICKS}. So all clocks whose
 * samples move the median were wrong together, at the time of the oldest of those samples.
 *
 * <p>A heartbeat's time is only a lower bound, since it may have waited in a cut link for seconds. Its echo gives an upper bound. While
 * those are far apart, the peer votes for the current median if they allow it, so a delay alone never moves the clock back.
 */
public final class ClusterClock {
    private static final long TOLERANCE_MICROS = 200_000;

    /** A delayed heartbeat understates its sender's clock, so the highest sample of the last two windows counts. */
    private static final int WINDOW_TICKS = 20;

    private static final int SETTLING_TICKS = 50;

    private final Scheduler scheduler;
    private final PeerTable peers;
    private final LongArrayList offsets = new LongArrayList();

    /** The median wall clock minus the local monotonic clock. */
    private volatile long medianOffsetMicros;

    /** The same for the time that each peer uses. */
    private volatile Map<String, Long> offsetsByPeerId = Map.of();

    /** The local wall clock minus the local monotonic clock, after its latest step. */
    private long stepOffsetMicros;

    private int stepCount;
    private long settledTick;
    private long tickCount;

    ClusterClock(Scheduler scheduler, PeerTable peers) {
        this.scheduler = scheduler;
        this.peers = peers;
        stepOffsetMicros = scheduler.getWallMicros() - scheduler.getMonotonicMicros();
        updateMedian();
    }

    /** Any thread may call this. */
    public long getWallMicros() {
        long localMicros = scheduler.getWallMicros();
        long medianMicros = getMedianMicros();
        return Math.abs(localMicros - medianMicros) <= TOLERANCE_MICROS ? localMicros : medianMicros;
    }

    /** Estimates the result of {@link #getWallMicros} on {@code nodeId}. Any thread may call this. */
    public long estimateWallMicros(String nodeId) {
        Long offsetMicros = offsetsByPeerId.get(nodeId);
        return offsetMicros == null ? getWallMicros() : scheduler.getMonotonicMicros() + offsetMicros;
    }

    double getSkewSeconds() {
        return (scheduler.getWallMicros() - getMedianMicros()) / 1e6;
    }

    void writeSample(Heartbeat.Builder heartbeat) {
        heartbeat.setWallMicros(scheduler.getMonotonicMicros() + sampleLocalOffset());
        heartbeat.setClockStepCount(stepCount);
    }

    /** Must run before {@link Liveness} handles {@code heartbeat}. */
    void recordSample(Peer peer, Heartbeat heartbeat, boolean acknowledgesLocalNode) {
        boolean restarted = heartbeat.getIncarnation() != peer.incarnation;
        if (!restarted && heartbeat.getSequence() <= peer.heartbeatSequence) {
            return;
        }
        long offsetMicros = heartbeat.getWallMicros() - scheduler.getMonotonicMicros();
        long maxOffsetMicros = computeMaxOffset(heartbeat, acknowledgesLocalNode, offsetMicros);
        long window = tickCount / WINDOW_TICKS;
        Samples samples = peer.clockSamples;
        if (restarted || heartbeat.getClockStepCount() != samples.stepCount) {
            samples.stepCount = heartbeat.getClockStepCount();
            samples.window = Long.MIN_VALUE;
        }
        if (samples.window != window) {
            samples.previousOffsetMicros = samples.window == window - 1 ? samples.offsetMicros : offsetMicros;
            samples.previousMaxOffsetMicros = samples.window == window - 1 ? samples.maxOffsetMicros : maxOffsetMicros;
            samples.maxOffsetMicros = maxOffsetMicros;
            samples.offsetMicros = offsetMicros;
            samples.window = window;
        }
        samples.offsetMicros = Math.max(samples.offsetMicros, offsetMicros);
        samples.maxOffsetMicros = Math.min(samples.maxOffsetMicros, maxOffsetMicros);
    }

    /** Release 0.3.0 echoes nothing, so its heartbeats count as prompt. */
    private static long computeMaxOffset(Heartbeat heartbeat, boolean acknowledgesLocalNode, long offsetMicros) {
        if (!heartbeat.hasSentMicros()) {
            return offsetMicros;
        }
        return acknowledgesLocalNode && heartbeat.hasEchoedMicros()
                ? heartbeat.getWallMicros() - heartbeat.getEchoedMicros()
                : Long.MAX_VALUE;
    }

    void onTick() {
        tickCount++;
        updateMedian();
        if (tickCount % WINDOW_TICKS == 0) {
            offsetsByPeerId = peers.getPeers().stream()
                    .filter(peer -> peer.hasRecentHeartbeat)
                    .collect(Collectors.toMap(Peer::getNodeId, this::estimatePeerOffset));
        }
    }

    private long estimatePeerOffset(Peer peer) {
        long offsetMicros = peer.clockSamples.estimateOffset(medianOffsetMicros);
        return Math.abs(offsetMicros - medianOffsetMicros) <= TOLERANCE_MICROS
                ? offsetMicros + peer.roundTrip.getMicros() / 2
                : medianOffsetMicros;
    }

    /** Of two middle values it takes the earlier, because a late expiry is harmless and an early one is not. */
    void updateMedian() {
        offsets.clear();
        offsets.add(sampleLocalOffset());
        for (Peer peer : peers.getPeers()) {
            if (peer.hasRecentHeartbeat) {
                offsets.add(peer.clockSamples.estimateOffset(medianOffsetMicros));
            }
        }
        offsets.unstableSort(null);
        medianOffsetMicros = offsets.getLong((offsets.size() - 1) / 2);
    }

    /** Detects a step of the local wall clock, and returns this node's vote. */
    private long sampleLocalOffset() {
        long offsetMicros = scheduler.getWallMicros() - scheduler.getMonotonicMicros();
        if (Math.abs(offsetMicros - stepOffsetMicros) > TOLERANCE_MICROS) {
            stepOffsetMicros = offsetMicros;
            stepCount++;
            settledTick = tickCount + SETTLING_TICKS;
        }
        boolean counts = tickCount >= settledTick || Math.abs(offsetMicros - medianOffsetMicros) <= TOLERANCE_MICROS;
        return counts ? offsetMicros : medianOffsetMicros;
    }

    private long getMedianMicros() {
        return scheduler.getMonotonicMicros() + medianOffsetMicros;
    }

    /** One peer's wall clock minus the local monotonic clock. */
    static final class Samples {
        private int stepCount;
        private long window = Long.MIN_VALUE;
        private long offsetMicros;
        private long previousOffsetMicros;
        private long maxOffsetMicros;
        private long previousMaxOffsetMicros;

        private long estimateOffset(long medianOffsetMicros) {
            long lowerMicros = Math.max(offsetMicros, previousOffsetMicros);
            long upperMicros = Math.min(maxOffsetMicros, previousMaxOffsetMicros);
            return upperMicros <= lowerMicros + TOLERANCE_MICROS
                    ? lowerMicros
                    : Math.clamp(medianOffsetMicros, lowerMicros, upperMicros);
        }
    }
}

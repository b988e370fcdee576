package io.callswitch.shard.owner.signal;

import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.Trunks;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.proto.TrunkProgress;
import io.callswitch.shard.state.ShardState;

/**
 * The trunk {@code manual} reports no watermark. Instead its senders get a fixed period to retry after an outage of the owner.
 *
 * <p>A handoff is no outage, but can follow one. So an owner logs the end of an outage at once, as the start of that trunk.
 */
public final class ManualRetries {
    private static final long RETRY_PERIOD_MICROS = 3_000_000;

    /** Exceeds the duration of a handoff, during which no request fails. */
    private static final long MIN_OUTAGE_MICROS = 300_000;

    /** A shorter stall of the owner, as for a garbage collection, delays requests without failing them. */
    private static final long MAX_STALL_MICROS = 1_000_000;

    private final SwitchContext node;
    private boolean outageUnsaved;
    private long lastTickMicros;
    private long lastServingTickMicros;

    /** The monotonic time since which the owner has served without an interruption. */
    private long servingSinceMicros;

    /** A signal from before this monotonic time has had an uninterrupted retry period, which no later outage repeats. */
    private long retriedThroughMicros = Long.MIN_VALUE;

    /** The monotonic time at which the last failover, or stall of over {@link #MAX_STALL_MICROS}, ended. */
    private long outageEndMicros;

    public ManualRetries(SwitchContext node, ShardState state, boolean followsHandoff) {
        this.node = node;
        lastTickMicros = node.getMonotonicMicros();
        servingSinceMicros = lastTickMicros;
        lastServingTickMicros = lastTickMicros;
        outageEndMicros = lastTickMicros;
        outageUnsaved = !followsHandoff;
        if (followsHandoff) {
            TrunkProgress saved =
                    state.getTrunkProgress().findPrevious(createRecord().build());
            outageEndMicros -= saved == null
                    ? RETRY_PERIOD_MICROS
                    : Math.max(0, node.getWallMicros() - saved.getStartedAtMicros());
        }
    }

    public boolean hasUnsavedOutage() {
        return outageUnsaved;
    }

    /** Returns the record of the last outage, for the next entry. */
    public TrunkProgress takeRecord() {
        outageUnsaved = false;
        return createRecord()
                .setStartedAtMicros(node.actionClock().getWallMicros() - getMicrosSinceOutage())
                .build();
    }

    private static TrunkProgress.Builder createRecord() {
        return TrunkProgress.newBuilder().setTrunk(Trunks.MANUAL);
    }

    /** Runs once a tick. */
    public void checkTimeouts(long nowMicros, boolean serving) {
        if (!serving || wasPaused(nowMicros)) {
            servingSinceMicros = nowMicros;
        }
        if (isStalled(nowMicros)) {
            outageEndMicros = nowMicros;
            outageUnsaved = true;
        }
        if (serving) {
            lastServingTickMicros = nowMicros;
        }
        // A timer that fires before the next tick can stall the owner, so the period counts as complete one tick early.
        long retryStartMicros = nowMicros + node.settings().tickMicros() - RETRY_PERIOD_MICROS;
        if (retryStartMicros >= servingSinceMicros) {
            retriedThroughMicros = retryStartMicros;
        }
        lastTickMicros = nowMicros;
    }

    /** Returns for how long the owner has served without an interruption. */
    public long getServingMicros() {
        long nowMicros = node.actionClock().getMonotonicMicros();
        return wasPaused(nowMicros) ? 0 : nowMicros - servingSinceMicros;
    }

    /** Returns whether {@code timeMicros} precedes the end of an outage whose retry period still runs. */
    boolean mayRetrySignalBefore(long timeMicros) {
        long ageMicros = node.actionClock().getWallMicros() - timeMicros;
        long servingMicros = getServingMicros();
        return servingMicros < RETRY_PERIOD_MICROS
                && ageMicros > servingMicros + MIN_OUTAGE_MICROS
                && node.actionClock().getMonotonicMicros() - ageMicros > retriedThroughMicros;
    }

    /** Returns whether {@code leg} is on the manual trunk, and existed in an outage whose retry period still runs. */
    boolean isInRetryPeriod(WireLeg leg) {
        long elapsedMicros = getMicrosSinceOutage();
        return elapsedMicros < RETRY_PERIOD_MICROS
                && leg.hasTrunk(Trunks.MANUAL)
                && node.actionClock().getWallMicros() - leg.getCreatedAtMicros() > elapsedMicros + MIN_OUTAGE_MICROS;
    }

    public boolean isInRetryPeriod() {
        return getMicrosSinceOutage() < RETRY_PERIOD_MICROS;
    }

    private long getMicrosSinceOutage() {
        long nowMicros = node.actionClock().getMonotonicMicros();
        return isStalled(nowMicros) ? 0 : nowMicros - outageEndMicros;
    }

    private boolean isStalled(long nowMicros) {
        return nowMicros - lastServingTickMicros > node.settings().tickMicros() + MAX_STALL_MICROS;
    }

    private boolean wasPaused(long nowMicros) {
        return nowMicros - lastTickMicros > node.settings().tickMicros() + MIN_OUTAGE_MICROS;
    }
}

package io.callswitch.shard.state;

import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.Lifetimes;
import io.callswitch.shard.proto.ShardSnapshot;

/**
 * A shard's replicated clock, and the times before which its records have expired.
 *
 * <p>A <i>step</i> is a change of the clock, in either direction, that elapsed time does not explain. An owner cannot
 * tell wrong clocks from a long shutdown, so it follows them, and expiry is suspended for long enough to correct them.
 */
public final class ShardClock {
    /** After a step, creation ids do not expire for their lifetime divided by this. */
    private static final int CREATION_SUSPENSION_DIVISOR = 4;

    private final Lifetimes configuredLifetimes;
    private Lifetimes loggedLifetimes = Lifetimes.getDefaultInstance();

    /** Copies of {@link #getLifetimes}, which every entry reads. */
    private long outcomeLifetimeMicros;

    private long creationLifetimeMicros;
    private long clockMicros;

    /** The clock after its last step, or 0. */
    private long stepMicros;

    private boolean creationExpirySuspended;
    private long creationCutoffMicros;

    /** {@code retention} applies until an entry has lifetimes, which those of release 0.1.0 do not. */
    ShardClock(ShardSettings.Retention retention) {
        configuredLifetimes = Lifetimes.newBuilder()
                .setOutcomeMicros(retention.outcomeMicros())
                .setCreationMicros(retention.creationMicros())
                .build();
        setLoggedLifetimes(loggedLifetimes);
    }

    public boolean hasLoggedLifetimes() {
        return loggedLifetimes.getCreationMicros() != 0;
    }

    public Lifetimes getLifetimes() {
        return hasLoggedLifetimes() ? loggedLifetimes : configuredLifetimes;
    }

    /**
     * Returns the time through which creation ids may be forgotten once the clock, without a further step, reads {@code
     * nowMicros}. A longer lifetime does not lower it. A backward step lowers it to the new clock at most, since every
     * forgotten id was received before that step.
     */
    public long getCreationCutoffMicros(long nowMicros) {
        long cutoffMicros = creationExpirySuspended ? Math.min(creationCutoffMicros, stepMicros) : creationCutoffMicros;
        return isCreationExpirySuspended(nowMicros)
                ? cutoffMicros
                : Math.max(cutoffMicros, nowMicros - creationLifetimeMicros);
    }

    /** Returns the latest time that a new creation id may have: a lifetime ahead of the clock before or after a step. */
    public long getMaxIdTimeMicros(long nowMicros) {
        long lifetimeMicros = creationLifetimeMicros;
        return Math.max(nowMicros, creationCutoffMicros + lifetimeMicros) + lifetimeMicros;
    }

    long getClockMicros() {
        return clockMicros;
    }

    /** Returns the time from which a new creation id is retained. A recent backward step, which may be wrong, is ignored. */
    long getCreationStartMicros() {
        return creationExpirySuspended
                ? Math.max(clockMicros, creationCutoffMicros + creationLifetimeMicros)
                : clockMicros;
    }

    /** Returns the time through which closed calls and releases expire once the clock reads {@code nowMicros}. */
    long getOutcomeCutoffMicros(long nowMicros) {
        long cutoffMicros = nowMicros - outcomeLifetimeMicros;
        return cutoffMicros < stepMicros ? Long.MIN_VALUE : cutoffMicros;
    }

    /**
     * Returns the time from which a record with the time {@code recordMicros} is retained. That is earlier for a record
     * from before a backward step, which would otherwise block its queue.
     */
    long getRetentionStartMicros(long recordMicros) {
        return recordMicros > clockMicros ? stepMicros : recordMicros;
    }

    void applyEntry(long entryClockMicros, Control control) {
        if (control.hasLifetimes()) {
            setLoggedLifetimes(control.getLifetimes());
        }
        if (control.getClockStepped()) {
            clockMicros = entryClockMicros;
            stepMicros = entryClockMicros;
            creationExpirySuspended = true;
        }
        clockMicros = Math.max(clockMicros, entryClockMicros);
        if (!isCreationExpirySuspended(clockMicros)) {
            creationCutoffMicros = getCreationCutoffMicros(clockMicros);
            creationExpirySuspended = false;
        }
    }

    ShardSnapshot.Builder captureSnapshot() {
        return ShardSnapshot.newBuilder()
                .setClockMicros(clockMicros)
                .setLifetimes(loggedLifetimes)
                .setClockStepMicros(stepMicros)
                .setCreationExpirySuspended(creationExpirySuspended)
                .setCreationCutoffMicros(creationCutoffMicros);
    }

    void restoreSnapshot(ShardSnapshot snapshot) {
        setLoggedLifetimes(snapshot.getLifetimes());
        stepMicros = snapshot.getClockStepMicros();
        creationExpirySuspended = snapshot.getCreationExpirySuspended();
        creationCutoffMicros = snapshot.getCreationCutoffMicros();
        applyEntry(snapshot.getClockMicros(), Control.getDefaultInstance());
    }

    boolean isCreationExpirySuspended(long nowMicros) {
        return creationExpirySuspended && nowMicros - stepMicros < creationLifetimeMicros / CREATION_SUSPENSION_DIVISOR;
    }

    long getCreationLifetimeMicros() {
        return creationLifetimeMicros;
    }

    private void setLoggedLifetimes(Lifetimes lifetimes) {
        loggedLifetimes = lifetimes;
        outcomeLifetimeMicros = getLifetimes().getOutcomeMicros();
        creationLifetimeMicros = getLifetimes().getCreationMicros();
    }
}

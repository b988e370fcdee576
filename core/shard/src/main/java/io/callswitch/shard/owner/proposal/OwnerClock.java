package io.callswitch.shard.owner.proposal;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.shard.owner.ActionClock;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.Lifetimes;
import io.callswitch.shard.state.ShardClock;
import io.callswitch.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Decides the clock, the steps and the lifetimes that one epoch's entries give to the {@link ShardClock}. */
final class OwnerClock {
    /** The replicated clock may run faster than the monotonic clock by one part in this many. */
    private static final int CLOCK_DRIFT_DIVISOR = 1000;

    /** A smaller jump is ignored within an epoch. Between two epochs it cannot be told from an idle log. */
    private static final long MIN_STEP_MICROS = 20 * 60_000_000L;

    private final SwitchContext node;
    private final ShardClock appliedClock;
    private Lifetimes proposedLifetimes;

    /** Settings that have {@link #proposedLifetimes}, so that most entries compare one reference. */
    private @Nullable ClusterSettings matchingSettings;

    private long startMonotonicMicros;
    private long startClockMicros;
    private long wallMicros;
    private long clockMicros;
    private boolean stepPending;
    private int proposedStepCount;

    OwnerClock(SwitchContext node, ShardState state) {
        this.node = node;
        appliedClock = state.getClock();
        proposedLifetimes =
                appliedClock.hasLoggedLifetimes() ? appliedClock.getLifetimes() : Lifetimes.getDefaultInstance();
        startMonotonicMicros = node.getMonotonicMicros();
        startClockMicros = state.getClockMicros() == 0 ? node.getWallMicros() : state.getClockMicros();
        clockMicros = startClockMicros;
        node.actionClock().readClocks();
        updateClock();
        startClockMicros = Math.max(startClockMicros, wallMicros);
    }

    /** Takes the time of the next action from the {@link ActionClock}. */
    void updateClock() {
        wallMicros = node.actionClock().getWallMicros();
        long elapsedMicros = node.actionClock().getMonotonicMicros() - startMonotonicMicros;
        long maxClockMicros = startClockMicros + elapsedMicros + elapsedMicros / CLOCK_DRIFT_DIVISOR;
        clockMicros = Math.max(clockMicros, Math.min(wallMicros, maxClockMicros));
        if (Math.abs(wallMicros - clockMicros) >= MIN_STEP_MICROS) {
            startMonotonicMicros += elapsedMicros;
            startClockMicros = wallMicros;
            clockMicros = wallMicros;
            stepPending = true;
        }
    }

    /** Returns whether the next {@link #updateClock} finds a step, or no entry has the last one yet. */
    boolean hasUnloggedStep() {
        return stepPending || Math.abs(node.getWallMicros() - clockMicros) >= MIN_STEP_MICROS;
    }

    long getWallMicros() {
        return wallMicros;
    }

    long getClockMicros() {
        return clockMicros;
    }

    /** Returns the time through which a creation id that is not stored must not run. */
    long getCreationCutoffMicros() {
        return appliedClock.getCreationCutoffMicros(stepPending || proposedStepCount > 0 ? 0 : clockMicros);
    }

    boolean hasPendingChanges() {
        return stepPending || haveLifetimesChanged();
    }

    /** Returns the control of the next entry: {@code control} with the changes that no entry has yet. */
    Control addPendingChanges(Control control) {
        if (!hasPendingChanges()) {
            return control;
        }
        Control.Builder changed = control.toBuilder().setClockStepped(stepPending);
        proposedStepCount += stepPending ? 1 : 0;
        stepPending = false;
        if (haveLifetimesChanged()) {
            proposedLifetimes = toLifetimes(node.cluster().getSettings());
            matchingSettings = null;
            changed.setLifetimes(proposedLifetimes);
        }
        return changed.build();
    }

    void onControlApplied(Control control) {
        proposedStepCount -= control.getClockStepped() ? 1 : 0;
    }

    /** The first entry has lifetimes even if they are not current, so that replicas with unequal files agree. */
    private boolean haveLifetimesChanged() {
        ClusterSettings settings = node.cluster().getSettings();
        if (settings.equals(matchingSettings)) {
            return false;
        }
        if (proposedLifetimes.equals(toLifetimes(settings))) {
            matchingSettings = settings;
            return false;
        }
        return node.cluster().hasCurrentSettings() || proposedLifetimes.getCreationMicros() == 0;
    }

    private static Lifetimes toLifetimes(ClusterSettings settings) {
        return Lifetimes.newBuilder()
                .setOutcomeMicros(settings.getValue(ClusterSetting.REQUEST_ID_LIFETIME))
                .setCreationMicros(settings.getValue(ClusterSetting.CREATION_ID_LIFETIME))
                .build();
    }
}

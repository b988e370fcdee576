package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request that was delayed, as by a paused node, from undoing a later one.
 *
 * @param expectedVersion the state's version that the caller read before it sent the request
 * @param isCallerWaiting whether the caller is still connected
 */
public record ChangePrecondition(OptionalLong expectedVersion, BooleanSupplier isCallerWaiting) {
    static final ChangePrecondition NONE = new ChangePrecondition(OptionalLong.empty(), () -> true);

    /** Throws a {@link ProblemException}, which is final only if {@code state} is current. */
    void requireVersionReached(ControllerState state) {
        if (state.getVersion() < expectedVersion.orElse(0)) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "expected_version %d is above the cluster's state_version %d"
                            .formatted(expectedVersion.getAsLong(), state.getVersion()));
        }
    }

    /** Versions only rise, so a violation on a stale {@code state} is final. A change with no effect, such as a repeat, passes. */
    @Nullable
    Problem findViolation(
            ControllerState state, ControllerChange change, PauseDetector.@Nullable LongPause recentPause) {
        if (!isCallerWaiting.getAsBoolean()) {
            return new Problem(ErrorCode.INVALID_STATE, "the client disconnected before the change was proposed");
        }
        boolean outdated = expectedVersion.isPresent()
                ? state.getVersion() > expectedVersion.getAsLong()
                : canUndoLaterChange(change) && recentPause != null && recentPause.hasMissedChange(state.getVersion());
        if (!outdated
                || ControllerReplica.applyChange(state, change).toBuilder()
                        .setVersion(state.getVersion())
                        .build()
                        .equals(state)) {
            return null;
        }
        return new Problem(
                ErrorCode.INVALID_STATE,
                expectedVersion.isPresent()
                        ? "expected_version %d is outdated; the cluster's state_version is %d"
                                .formatted(expectedVersion.getAsLong(), state.getVersion())
                        : "the cluster changed while this node was paused, so the request may be outdated; repeat it");
    }

    /** Returns whether {@code change} is a client's, and replaces a value. */
    private boolean canUndoLaterChange(ControllerChange change) {
        return !equals(NONE)
                && (change.hasTopology() || change.getSettingsCount() > 0 || change.getPutTenantsCount() > 0);
    }
}

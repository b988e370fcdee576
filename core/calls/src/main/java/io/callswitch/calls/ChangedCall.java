package io.callswitch.calls;

import io.callswitch.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One call's part of a {@link Transition}.
 *
 * @param call the state after the action
 * @param patch the edits that turn the previous state into {@code call}, or null if {@code call} replaces it
 * @param deadlineChanged false if {@link WireCall#getNextTimerMicros} is the same as before
 * @param hasDirectives whether the transition has a directive for a leg of this call
 */
public record ChangedCall(
        WireCall call, @Nullable WireWriter patch, boolean created, boolean deadlineChanged, boolean hasDirectives) {
    /** Returns the change to the closed state {@code call}. */
    public static ChangedCall ofClosedCall(WireCall call) {
        return new ChangedCall(
                call, null, /* created= */ false, /* deadlineChanged= */ true, /* hasDirectives= */ false);
    }
}

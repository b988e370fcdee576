package io.callswitch.calls.signal;

import io.callswitch.calls.Transition;
import io.callswitch.protocol.InstanceKey;

/** What the owner must do with a signal. */
public sealed interface SignalResult {
    /** Save the events, then confirm the signal. */
    record Applied(Transition transition) implements SignalResult {}

    /** The signal has no event but consumes its number. Save that, then confirm the signal. */
    record Skipped(Transition transition) implements SignalResult {}

    /** Another instance has or had the leg, under {@code epoch}, so the signal has no effect. */
    record Fenced(long epoch) implements SignalResult {}

    /** The signal's sender adopts the leg from {@code previous}. Save that, which sends the leg's directive. */
    record Adopted(Transition transition, InstanceKey previous, long previousEpoch) implements SignalResult {}

    /** The number is consumed or the leg has hung up. Confirm the signal once the given state is committed. */
    record Duplicate() implements SignalResult {}

    /**
     * The leg was released before this signal arrived, so it is not saved.
     *
     * @param precedesRelease whether its time precedes the release; for a hangup or the end of a playback, by more than a race explains
     */
    record Discarded(boolean precedesRelease) implements SignalResult {}

    /** An earlier signal is missing. Do not confirm this one. */
    record Early(long expectedSequence) implements SignalResult {}

    /** The leg moved to the call {@code callId}. */
    record Forward(String callId) implements SignalResult {}

    /** The leg was never in the call, or a probe finds that it has hung up. */
    record UnknownLeg() implements SignalResult {}
}

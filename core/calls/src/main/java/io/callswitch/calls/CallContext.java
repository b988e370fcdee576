package io.callswitch.calls;

import io.callswitch.protocol.wire.WireWriter;

/** What a call's owner supplies to {@link CallEngine}. The values must not change during one engine call. */
public interface CallContext {
    /** Returns the time since the Unix epoch, for event times and deadlines. */
    long getNowMicros();

    /** Returns the time through which the owner has every signal of {@code leg}. By default, none is ever delayed. */
    default long getWatermarkMicros(WireLeg leg) {
        return getNowMicros();
    }

    /** Returns whether {@code leg} may have an unapplied signal that occurred before {@code timeMicros}. */
    default boolean mayLackSignals(WireLeg leg, long timeMicros) {
        return false;
    }

    /** Returns whether a gather that was due at {@code deadlineMicros} may no longer wait for the signals of other parties. */
    default boolean hasPeerWaitExpired(long deadlineMicros) {
        return false;
    }

    /** Returns whether a delayed signal of {@code leg} can be expected soon. */
    default boolean isReachable(WireLeg leg) {
        return true;
    }

    /** Returns whether the next signal of {@code leg} is a hangup before {@code timeMicros} that has arrived and waits. */
    default boolean hasPendingHangup(WireLeg leg, long timeMicros) {
        return false;
    }

    /** Returns the {@code instance_id} of a new leg of {@code trunk}. {@code requestedId} is 0 unless the command names an instance. */
    default long selectInstance(String trunk, long requestedId) {
        return requestedId;
    }

    /** Returns whether events and states may have the fields of format 4. */
    default boolean canWriteFormat4() {
        return true;
    }

    /** Returns whether the action is replayed for a correction, in which the joins, splits and departures before it are facts. */
    default boolean isReplay() {
        return false;
    }

    long getEpoch();

    /** Returns the owner's node id. */
    String getOwner();

    /** Returns the shard's next call id. It is called only after validation, so each id gets an event with sequence 1. */
    String allocateCallId();

    /**
     * Returns the buffer that an engine call overwrites with its events. If it is reused, a transition's event block is
     * valid until the next engine call.
     */
    default WireWriter getEventBuffer() {
        return new WireWriter(0);
    }
}

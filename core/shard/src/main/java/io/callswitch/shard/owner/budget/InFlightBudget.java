package io.callswitch.shard.owner.budget;

import io.callswitch.calls.Transition;

/**
 * Bounds what one owner's entries and reads in flight cost beyond the log, whose limits count only payloads. A small command to
 * a large call copies its state, and may encode a directive for each leg.
 */
public final class InFlightBudget {
    private static final long MAX_BYTES = 2 << 20;

    /** About what the leg or playback of one closing event adds to its call's state. */
    private static final long STATE_BYTES_PER_EVENT = 16;

    private long usedBytes;
    private Runnable resumeListener = () -> {};

    /**
     * Returns the size of the states and directives that the entry of {@code transition} retains, plus that of the state copies of its events. Those
     * make the end of a large call exhaust the budget, so that its entry commits before the next one is computed.
     */
    public static long estimateBytes(Transition transition) {
        long bytes = STATE_BYTES_PER_EVENT * transition.eventCount() * (transition.eventCount() - 1) / 2;
        for (int index = 0; index < transition.changes().size(); index++) {
            bytes += transition.changes().get(index).call().getSizeBytes();
        }
        for (int index = 0; index < transition.directives().size(); index++) {
            bytes += transition.directives().get(index).encoded().size();
        }
        return bytes;
    }

    /** {@code listener} runs each time that {@link #hasCapacity} becomes true. */
    public void setResumeListener(Runnable listener) {
        resumeListener = listener;
    }

    public boolean hasCapacity() {
        return usedBytes < MAX_BYTES;
    }

    public void reserveBytes(long bytes) {
        usedBytes += bytes;
    }

    public void releaseBytes(long bytes) {
        boolean wasFull = !hasCapacity();
        usedBytes -= bytes;
        if (wasFull && hasCapacity()) {
            resumeListener.run();
        }
    }
}

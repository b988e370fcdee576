package io.callswitch.network;

/**
 * Detects that a link has been inactive for longer than any recent gap between its messages. A busy link is thus suspected
 * after two ticks, and one that carries only slow heartbeats after their interval, with no message of the detector's own.
 */
final class InactivityDetector {
    private static final int WINDOW_TICKS = 30;
    private static final int MAX_GAP_TICKS = 25;
    private static final int MAX_BUSY_GAP_TICKS = 3;

    private int inactiveTicks;
    private int windowTicks;
    private int windowGapTicks = 1;
    private int expectedGapTicks = MAX_GAP_TICKS;

    void recordMessage() {
        if (inactiveTicks > windowGapTicks) {
            // An outage raises the expected gap by only one tick.
            windowGapTicks = Math.min(Math.min(inactiveTicks, expectedGapTicks + 1), MAX_GAP_TICKS);
            expectedGapTicks = Math.max(expectedGapTicks, windowGapTicks);
        }
        inactiveTicks = 0;
    }

    void onTick() {
        inactiveTicks++;
        if (++windowTicks >= WINDOW_TICKS && getOverdueTicks() == 0) {
            expectedGapTicks = Math.max(windowGapTicks, inactiveTicks);
            windowGapTicks = 1;
            windowTicks = 0;
        }
    }

    /** Returns whether messages have recently arrived on about every tick, and still do. */
    boolean isBusy() {
        return expectedGapTicks <= MAX_BUSY_GAP_TICKS && getOverdueTicks() == 0;
    }

    /** Returns the number of ticks by which the next message is late, or 0. */
    int getOverdueTicks() {
        return Math.max(0, inactiveTicks - expectedGapTicks);
    }
}

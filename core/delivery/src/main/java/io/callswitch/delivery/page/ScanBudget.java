package io.callswitch.delivery.page;

import io.callswitch.delivery.DeliverySettings;

/** The work that a loop's catch-up readers may still do in one cycle. */
public final class ScanBudget {
    /** Skipping this many events by their signatures costs about as much as matching one. */
    private static final int SKIPS_PER_MATCH = 64;

    private long eventCount;
    private long jsonByteCount;

    public ScanBudget(DeliverySettings settings, int multiplier) {
        eventCount = (long) multiplier * settings.catchUpEventsPerCycle();
        jsonByteCount = (long) multiplier * settings.catchUpJsonBytesPerCycle();
    }

    public boolean isSpent() {
        return eventCount <= 0 || jsonByteCount <= 0;
    }

    public void chargeScan(int inspectedCount, int skippedCount) {
        eventCount -= inspectedCount + skippedCount / SKIPS_PER_MATCH;
    }

    public void chargeSend(int byteCount) {
        jsonByteCount -= byteCount;
    }
}

package io.callswitch.delivery;

/** The work that a loop's catch-up readers may still do in one cycle. */
final class ScanBudget {
    /** Skipping this many events by their signatures costs about as much as matching one. */
    private static final int SKIPS_PER_MATCH = 64;

    private long eventCount;
    private long jsonByteCount;

    ScanBudget(DeliverySettings settings, int multiplier) {
        eventCount = (long) multiplier * settings.catchUpEventsPerCycle();
        jsonByteCount = (long) multiplier * settings.catchUpJsonBytesPerCycle();
    }

    boolean isSpent() {
        return eventCount <= 0 || jsonByteCount <= 0;
    }

    void chargeScan(int inspectedCount, int skippedCount) {
        eventCount -= inspectedCount + skippedCount / SKIPS_PER_MATCH;
    }

    void chargeSend(int byteCount) {
        jsonByteCount -= byteCount;
    }
}

package io.callswitch.client.consumer;

/** The latest offsets that heartbeats have shown not to match, over all connections of a stream. Acknowledgments repeat that to any gateway. */
final class UnmatchedRange {
    private long afterOffset;
    private long throughOffset;

    void addHeartbeat(long scannedOffset, long unmatchedEventCount) {
        if (unmatchedEventCount > 0) {
            long startOffset = scannedOffset - unmatchedEventCount;
            afterOffset = afterOffset <= startOffset && startOffset <= throughOffset ? afterOffset : startOffset;
            throughOffset = scannedOffset;
        }
    }

    /** Returns the number of consecutive events through {@code offset} that are known not to match. */
    long countEventsThrough(long offset) {
        return afterOffset < offset && offset <= throughOffset ? offset - afterOffset : 0;
    }
}

package io.callswitch.delivery.subscription;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/** The ranges of offsets in which one stream has found no matching event. Confined to that stream's loop. */
public final class UnmatchedRanges {
    private static final int MAX_RANGES = 32;

    /** The ranges that end at an offset that the consumer may acknowledge after later events were sent, ascending. */
    private final Deque<Range> announcedRanges = new ArrayDeque<>(2);

    private LongSupplier scannedOffset;

    /** No scanned event after this offset matches. */
    private long lastMatchOffset;

    /** Ends at the start of the stream. */
    private Range precedingRange = new Range(0, 0);

    private record Range(long afterOffset, long throughOffset) {
        boolean containsOffset(long offset) {
            return afterOffset <= offset && offset <= throughOffset;
        }
    }

    public UnmatchedRanges(LongSupplier scannedOffset) {
        this.scannedOffset = scannedOffset;
    }

    /** Records that the event at {@code offset} matches, or that the stream skips it. */
    public void recordPossibleMatch(long offset) {
        lastMatchOffset = Math.max(lastMatchOffset, offset);
    }

    /** Records that the consumer was sent the scanned offset. */
    public void recordAnnouncement() {
        long offset = scannedOffset.getAsLong();
        if (offset > lastMatchOffset) {
            if (!announcedRanges.isEmpty() && announcedRanges.getLast().afterOffset() == lastMatchOffset) {
                announcedRanges.removeLast();
            } else if (announcedRanges.size() == MAX_RANGES) {
                announcedRanges.removeFirst();
            }
            announcedRanges.addLast(new Range(lastMatchOffset, offset));
        }
    }

    public void recordPrecedingRange(long afterOffset, long startOffset) {
        precedingRange = new Range(afterOffset, startOffset);
    }

    /** Drops the reference to the stream. */
    void freezeScannedOffset() {
        long offset = scannedOffset.getAsLong();
        scannedOffset = () -> offset;
    }

    /** Returns the number of consecutive events through {@code offset} that are known not to match. */
    public long countUnmatchedEvents(long offset) {
        var range = new Range(lastMatchOffset, scannedOffset.getAsLong());
        for (var earlier = announcedRanges.descendingIterator(); offset < range.afterOffset() && earlier.hasNext(); ) {
            range = earlier.next();
        }
        if (!range.containsOffset(offset)) {
            return 0;
        }
        return offset - (range.afterOffset() == precedingRange.throughOffset() ? precedingRange : range).afterOffset();
    }
}

package io.callswitch.feed.segment;

/** Reports a record of a segment file that is incomplete or fails its checksum. */
public final class CorruptSegmentException extends RuntimeException {
    private final long firstOffset;

    CorruptSegmentException(long firstOffset, long position) {
        super("The event store's file for offset " + firstOffset + " has no valid record at position " + position);
        this.firstOffset = firstOffset;
    }

    long getFirstOffset() {
        return firstOffset;
    }
}

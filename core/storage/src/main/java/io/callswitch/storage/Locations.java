package io.callswitch.storage;

/** Packs a segment number and an offset into one {@code long}, which ascends in the order of writing. */
final class Locations {
    private static final int OFFSET_BITS = 30;

    static final int MAX_OFFSET = (1 << OFFSET_BITS) - 1;

    private Locations() {}

    static long createLocation(long segmentNumber, int offset) {
        if (offset < 0 || offset > MAX_OFFSET) {
            throw new IllegalStateException("offset " + offset + " of segment " + segmentNumber + " is out of range");
        }
        return segmentNumber << OFFSET_BITS | offset;
    }

    static long getSegmentNumber(long location) {
        return location >> OFFSET_BITS;
    }

    static int getOffset(long location) {
        return (int) (location & MAX_OFFSET);
    }

    static String formatLocation(long location) {
        return DataDirectory.getSegmentPath(getSegmentNumber(location)) + " offset " + getOffset(location);
    }
}

package io.callswitch.checker;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Summarizes the offsets and contents of a division's events. If a checker that reads only that division has the same digest as
 * one that reads the whole feed, it has judged every event of the division, as the feed has it.
 *
 * @param firstOffset the lowest offset, or 0 if there is no event
 */
public record EventDigest(long eventCount, long firstOffset, long lastOffset, long hash) {
    public static final EventDigest EMPTY = new EventDigest(0, 0, 0, 0);

    /** {@code offset} must be above {@code lastOffset}. */
    EventDigest addEvent(long offset, int contentHash) {
        return new EventDigest(
                eventCount + 1,
                eventCount == 0 ? offset : firstOffset,
                offset,
                HashCommon.murmurHash3(HashCommon.murmurHash3(hash + offset) + contentHash));
    }
}

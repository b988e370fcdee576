package io.callswitch.feed;

/**
 * The highest time of the expired events.
 *
 * @param maxMicros 0 if no expired event is known
 * @param complete false if it omits events that an earlier release has deleted, or that every replica has lost
 */
public record ExpiredTime(long maxMicros, boolean complete) {}

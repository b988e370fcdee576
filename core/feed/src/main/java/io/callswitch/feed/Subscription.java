package io.callswitch.feed;

import io.callswitch.feed.proto.Filter;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * An immutable view of a subscription.
 *
 * @param consumerEpoch 0 until the first connect or seek
 * @param ackedOffset the cursor: every offset up to it is acknowledged or filtered out
 * @param ackedOffsetsAboveCursor the individually acknowledged offsets, ascending
 * @param lagEvents the feed's end offset minus the cursor
 * @param lagMicros the approximate age of the first event after the cursor, or 0 if there is none
 * @param expired whether retention has removed an event after the cursor
 */
public record Subscription(
        SubscriptionKey key,
        Filter filter,
        long consumerEpoch,
        long ackedOffset,
        LongList ackedOffsetsAboveCursor,
        long lagEvents,
        long lagMicros,
        boolean expired) {}

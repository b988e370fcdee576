package io.callswitch.delivery;

import io.callswitch.delivery.subscription.UnmatchedRangeTable;
import io.callswitch.runtime.Scheduler;

/** What the parts of one {@link DeliveryLoop} have in common. */
public record LoopContext(
        Scheduler scheduler,
        FeedClient feedClient,
        DeliverySettings settings,
        GatewayLimits limits,
        UnmatchedRangeTable unmatchedRanges,
        DeliveryMetrics metrics) {
    /** Returns this loop's current part of a limit that applies to the whole gateway. */
    public int divideLimit(int gatewayLimit) {
        return Math.ceilDiv(gatewayLimit, limits.getShareCount());
    }
}

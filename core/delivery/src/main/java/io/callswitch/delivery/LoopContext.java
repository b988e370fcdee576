package io.callswitch.delivery;

import io.callswitch.runtime.Scheduler;

/** What the parts of one {@link DeliveryLoop} have in common. */
record LoopContext(
        Scheduler scheduler,
        FeedClient feedClient,
        DeliverySettings settings,
        GatewayLimits limits,
        UnmatchedRangeTable unmatchedRanges,
        DeliveryMetrics metrics) {
    /** Returns this loop's current part of a limit that applies to the whole gateway. */
    int divideLimit(int gatewayLimit) {
        return Math.ceilDiv(gatewayLimit, limits.getShareCount());
    }
}

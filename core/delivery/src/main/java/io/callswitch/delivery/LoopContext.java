package io.callswitch.delivery;

import io.callswitch.delivery.filter.Filters;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.subscription.UnmatchedRangeTable;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.Scheduler;
import java.util.function.BooleanSupplier;

/** What the parts of one {@link DeliveryLoop} have in common. */
public record LoopContext(
        Scheduler scheduler,
        FeedClient feedClient,
        DeliverySettings settings,
        GatewayLimits limits,
        UnmatchedRangeTable unmatchedRanges,
        DeliveryMetrics metrics,
        BooleanSupplier hasTenants) {
    /** Returns whether a cursor of that filter and partition never has to pass an unmatched offset. No selection of events may rely on this. */
    public boolean matchesEveryOffset(Filter filter, Partition partition) {
        return Filters.matchesWholeTenant(filter)
                && partition.hasAllShards()
                && (filter.getTenant().equals(Tenants.ALL)
                        || (filter.getTenant().equals(Tenants.DEFAULT) && !hasTenants.getAsBoolean()));
    }

    /** Returns this loop's current part of a limit that applies to the whole gateway. */
    public int divideLimit(int gatewayLimit) {
        return Math.ceilDiv(gatewayLimit, limits.getShareCount());
    }
}

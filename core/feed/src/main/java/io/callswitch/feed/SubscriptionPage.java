package io.callswitch.feed;

import java.util.List;

/** Subscriptions in the order of their positions, which use about {@code byteCount} bytes of memory. */
public record SubscriptionPage(List<Subscription> subscriptions, boolean hasMore, long byteCount) {
    /** A page ends with the subscription that reaches this size. */
    public static final int MAX_BYTES = 1 << 20;
}

package io.callswitch.feed;

/**
 * Identifies a subscription, or one of its partitions. Each application has its own names.
 *
 * @param partition an index from 0, or {@link #NO_PARTITION}. The two are equivalent for a subscription with one partition.
 */
public record SubscriptionKey(String application, String name, int partition) {
    public static final int NO_PARTITION = -1;

    public SubscriptionKey(String application, String name) {
        this(application, name, NO_PARTITION);
    }

    public SubscriptionKey withPartition(int index) {
        return index == partition ? this : new SubscriptionKey(application, name, index);
    }

    public SubscriptionKey withoutPartition() {
        return withPartition(NO_PARTITION);
    }

    /** Returns the value that orders a list of subscriptions. */
    public String formatPosition() {
        return application + "/" + name;
    }
}

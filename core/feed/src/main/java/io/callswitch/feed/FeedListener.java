package io.callswitch.feed;

/** Observes the local replica of the feed. Called on the core thread, so each method must return quickly. */
public interface FeedListener {
    /**
     * Receives applied events in offset order, also while the feed is unavailable. Offsets are skipped only while it is
     * unavailable, and {@link Feed#readEvents} serves them once it is available again.
     */
    default void onEvents(EventBatch batch) {}

    /**
     * Reports a change of {@link Feed#isAvailable}. Streams must close when it turns false, because subscriptions may
     * then change with no notification.
     */
    default void onAvailabilityChanged(boolean available) {}

    /**
     * Reports that every stream of the subscription or partition {@code key} with an epoch below {@code consumerEpoch} has lost the subscription. It
     * precedes the callback of the operation that caused it.
     */
    default void onSuperseded(SubscriptionKey key, long consumerEpoch, Cause cause) {}

    /** Reports an applied acknowledgment, claim, seek or pending change, whichever replica received it. It precedes all later events. */
    default void onPartitionChanged(SubscriptionKey key) {}

    /**
     * Replaces {@link #onPartitionChanged} for an acknowledgment that moves only the cursor of an unpartitioned subscription. Every replica
     * applies those of all streams, and finds its own faster by {@code consumerEpoch} than by {@code key}.
     */
    default void onCursorMoved(SubscriptionKey key, long consumerEpoch, long cursor) {
        onPartitionChanged(key);
    }

    /** Reports that a pending change of the subscription {@code key} is finished or cancelled. Its streams must reconnect. */
    default void onDefinitionChanged(SubscriptionKey key) {}

    /** The operation that ended a consumer epoch. */
    enum Cause {
        CONNECT,
        SEEK,
        DELETE
    }
}

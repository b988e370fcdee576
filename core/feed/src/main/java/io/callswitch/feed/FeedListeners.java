package io.callswitch.feed;

import io.callswitch.feed.FeedListener.Cause;
import java.util.ArrayList;
import java.util.List;

/** Passes each notification to several listeners. */
final class FeedListeners implements FeedListener {
    private final List<FeedListener> listeners = new ArrayList<>();

    void addListener(FeedListener listener) {
        listeners.add(listener);
    }

    @Override
    public void onEvents(EventBatch batch) {
        listeners.forEach(listener -> listener.onEvents(batch));
    }

    @Override
    public void onAvailabilityChanged(boolean available) {
        listeners.forEach(listener -> listener.onAvailabilityChanged(available));
    }

    @Override
    public void onDefinitionChanged(SubscriptionKey key) {
        listeners.forEach(listener -> listener.onDefinitionChanged(key));
    }

    @Override
    public void onPartitionChanged(SubscriptionKey key) {
        listeners.forEach(listener -> listener.onPartitionChanged(key));
    }

    @Override
    public void onCursorMoved(SubscriptionKey key, long consumerEpoch, long cursor) {
        listeners.forEach(listener -> listener.onCursorMoved(key, consumerEpoch, cursor));
    }

    @Override
    public void onSuperseded(SubscriptionKey key, long consumerEpoch, Cause cause) {
        listeners.forEach(listener -> listener.onSuperseded(key, consumerEpoch, cause));
    }
}

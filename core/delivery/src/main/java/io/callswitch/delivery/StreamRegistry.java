package io.callswitch.delivery;

import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The core thread's record of which streams may run. It passes changes of subscriptions on to their streams. */
final class StreamRegistry implements FeedListener {
    private static final Problem DRAINING =
            new Problem(ErrorCode.UNAVAILABLE, "This gateway is draining. Connect to another one.");
    private static final Problem FEED_LOST = new Problem(
            ErrorCode.UNAVAILABLE, "This gateway is not following the feed. Retry, or connect to another one.");

    private final Feed feed;
    private final Consumer<Problem> closeStreams;
    private final Consumer<Problem> drainStreams;
    private final Map<SubscriptionKey, Registration> registrations = new HashMap<>();
    private boolean draining;

    private record Registration(long consumerEpoch, EventStream stream) {}

    StreamRegistry(Feed feed, Consumer<Problem> closeStreams, Consumer<Problem> drainStreams) {
        this.feed = feed;
        this.closeStreams = closeStreams;
        this.drainStreams = drainStreams;
    }

    /** Returns why the gateway accepts no stream now, if that is so. */
    @Nullable
    Problem findRefusal() {
        if (draining) {
            return DRAINING;
        }
        return feed.isAvailable() ? null : FEED_LOST;
    }

    void setDraining(boolean draining) {
        if (draining && !this.draining) {
            drainStreams.accept(DRAINING);
        }
        this.draining = draining;
    }

    /** Registers the stream whose connect returned {@code connected}. */
    void addStream(Subscription connected, EventStream stream) {
        Subscription current = feed.getSubscriptions().findLocal(connected.key());
        if (current != null && current.consumerEpoch() == connected.consumerEpoch()) {
            registrations.put(connected.key(), new Registration(connected.consumerEpoch(), stream));
        } else {
            supersedeStream(stream, current == null ? Cause.DELETE : Cause.CONNECT);
        }
    }

    void removeStream(SubscriptionKey key, EventStream stream) {
        Registration registration = registrations.get(key);
        if (registration != null && registration.stream().equals(stream)) {
            registrations.remove(key);
        }
    }

    @Override
    public void onAvailabilityChanged(boolean available) {
        if (!available) {
            closeStreams.accept(FEED_LOST);
        }
    }

    @Override
    public void onSuperseded(SubscriptionKey key, long consumerEpoch, Cause cause) {
        Registration registration = registrations.get(key);
        if (registration != null && registration.consumerEpoch() < consumerEpoch) {
            registrations.remove(key);
            supersedeStream(registration.stream(), cause);
        }
    }

    @Override
    public void onAcknowledged(SubscriptionKey key) {
        Registration registration = registrations.get(key);
        if (registration == null) {
            return;
        }
        Subscription subscription = feed.getSubscriptions().findLocal(key);
        if (subscription != null && subscription.consumerEpoch() == registration.consumerEpoch()) {
            EventStream stream = registration.stream();
            stream.getScheduler().execute(() -> stream.setAckedOffsets(AckedOffsets.of(subscription)));
        }
    }

    private static void supersedeStream(EventStream stream, Cause cause) {
        stream.getScheduler().execute(() -> stream.closeAsSuperseded(cause));
    }
}

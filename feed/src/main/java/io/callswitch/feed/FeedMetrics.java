package io.callswitch.feed;

import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.feed.store.EventStore;
import io.callswitch.runtime.Metrics;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Publishes the feed's replicated state as metrics. */
final class FeedMetrics {
    private FeedMetrics() {}

    static void register(Metrics metrics, FeedStateMachine machine, EventStore store, Availability availability) {
        metrics.registerGauge(
                "feed_available", "1 if this replica serves consumers.", () -> availability.isAvailable() ? 1 : 0);
        metrics.registerGauge(
                "feed_end_offset",
                "The last applied offset.",
                () -> machine.getState().getEndOffset());
        metrics.registerGauge(
                "feed_floor_offset",
                "The last offset that retention has removed.",
                () -> machine.getState().getFloorOffset());
        metrics.registerGauge(
                "feed_holdback_events",
                "Events that wait for a join's source.",
                () -> machine.getState().getSequencer().getHeldEventCount());
        metrics.registerGauge(
                "feed_holdback_bytes",
                "The size of the events that wait for a join's source.",
                () -> machine.getState().getSequencer().getHeldBytes());
        metrics.registerGauge(
                "feed_paused_shards", "Shards that a full holdback queue pauses; 0 except on the leader.", () -> {
                    FeedLeader leader = machine.getLeader();
                    return leader == null ? 0 : leader.getIntake().getPausedShardCount();
                });
        registerPerSubscription(
                metrics, machine, "subscription_lag_events", "Offsets after the cursor.", Subscription::lagEvents);
        registerPerSubscription(
                metrics,
                machine,
                "subscription_lag_seconds",
                "The age of the first event after the cursor.",
                subscription -> subscription.lagMicros() / 1e6);
        registerPerSubscription(
                metrics,
                machine,
                "subscription_retention_used_ratio",
                "The lag as a part of the events that the size cap retains; 1 or more means that the cursor expires.",
                subscription -> subscription.expired() ? 1 : store.estimateCapacityRatio(subscription.lagEvents()));
    }

    private static void registerPerSubscription(
            Metrics metrics, FeedStateMachine machine, String name, String help, ToDoubleFunction<Subscription> value) {
        metrics.register(Metrics.Type.GAUGE, name, help, List.of("application", "subscription"), samples -> {
            FeedState state = machine.getState();
            for (SubscriptionState subscription : state.getSubscriptionTable().getSubscriptions()) {
                samples.add(
                        value.applyAsDouble(state.describeSubscription(subscription)),
                        subscription.getApplication(),
                        subscription.getName());
            }
        });
    }
}

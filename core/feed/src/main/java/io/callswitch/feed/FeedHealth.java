package io.callswitch.feed;

import io.callswitch.feed.store.EventStore;
import io.callswitch.feed.subscription.SubscriptionRows.Row;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterView;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Reports the feed's state to operators, as metrics and warnings. */
final class FeedHealth {
    private static final double RETENTION_WARNING_RATIO = 0.5;
    /** With a stream for each agent, all series would be over 10 MB in every scrape of every replica. */
    private static final int MAX_SUBSCRIPTION_SERIES = 1_000;

    private static final int MAX_SUBSCRIPTION_WARNINGS = 16;

    /** Every change of a token queries each node's warnings. Reusing those of a scan for this long keeps scans under 1% of the core thread. */
    private static final long WARNING_REUSE_MICROS_PER_SUBSCRIPTION = 20;

    private final Scheduler scheduler;
    private final FeedStateMachine machine;
    private final ClusterView cluster;
    private final EventStore store;
    private final FeedSpace space;
    private final Availability availability;
    private List<String> subscriptionWarnings = List.of();
    private long nextScanMicros = Long.MIN_VALUE;

    FeedHealth(
            Scheduler scheduler,
            FeedStateMachine machine,
            ClusterView cluster,
            EventStore store,
            FeedSpace space,
            Availability availability) {
        this.scheduler = scheduler;
        this.machine = machine;
        this.cluster = cluster;
        this.store = store;
        this.space = space;
        this.availability = availability;
    }

    void registerMetrics(Metrics metrics) {
        metrics.registerGauge(
                "feed_available", "1 if this replica serves consumers.", () -> availability.isAvailable() ? 1 : 0);
        metrics.registerCounter(
                "feed_events",
                "Events so far.",
                () -> machine.getState()
                        .getOffsets()
                        .toStored(machine.getState().getEndOffset()));
        metrics.registerGauge(
                "feed_end_offset",
                "The last applied offset.",
                () -> machine.getState().getEndOffset());
        metrics.registerGauge(
                "feed_floor_offset",
                "The offset before the first retained event.",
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
                "feed_paused_shards",
                "Shards that a full holdback queue pauses; 0 except on the leader.",
                this::getPausedShardCount);
        metrics.registerGauge(
                "feed_refusing_events",
                "1 on a leader that takes no events for lack of disk space.",
                () -> isRefusingEvents() ? 1 : 0);
        registerPerSubscription(
                metrics, "subscription_lag_events", "Offsets after the cursor.", () -> Subscription::lagEvents);
        registerPerSubscription(
                metrics,
                "subscription_lag_seconds",
                "The age of the first event after the cursor.",
                () -> subscription -> subscription.lagMicros() / 1e6);
        registerPerSubscription(
                metrics,
                "subscription_retention_used_ratio",
                "The part of the size cap that the events after the cursor use. The cursor expires near 1.",
                this::captureRetentionRatio);
    }

    List<String> getWarnings() {
        List<String> warnings = new ArrayList<>();
        if (isRefusingEvents()) {
            warnings.add(
                    "The feed takes no new events, because its sequencers lack disk space; lower max_event_storage or add space");
        } else if (store.isRunningOutOfSpace()) {
            warnings.add(
                    "The disk will fill before events reach the retention size cap; lower max_event_storage or add space");
        }
        if (getPausedShardCount() > 0) {
            warnings.add("The holdback queue is full and pauses " + getPausedShardCount()
                    + " shards; restore the shard that has no owner");
        }
        FeedState state = machine.getState();
        TenantRetention.findWarning(
                        cluster.getTenants().values(),
                        cluster.getSettings().getValue(ClusterSetting.EVENT_RETENTION),
                        space.computeMaxStoredBytes(),
                        store.estimateCapacityRatio(state.getEndOffset() - state.getFloorOffset())
                                >= RETENTION_WARNING_RATIO)
                .ifPresent(warnings::add);
        long nowMicros = scheduler.getMonotonicMicros();
        if (nowMicros >= nextScanMicros) {
            subscriptionWarnings = findSubscriptionWarnings();
            nextScanMicros = nowMicros
                    + WARNING_REUSE_MICROS_PER_SUBSCRIPTION
                            * state.getSubscriptionTable().listRows().size();
        }
        warnings.addAll(subscriptionWarnings);
        return warnings;
    }

    private List<String> findSubscriptionWarnings() {
        List<String> warnings = new ArrayList<>();
        List<Subscription> lagging = streamLaggingSubscriptions()
                .sorted(Comparator.comparing(Subscription::expired).thenComparingLong(Subscription::ackedOffset))
                .toList();
        lagging.stream().limit(MAX_SUBSCRIPTION_WARNINGS).map(this::describeLag).forEach(warnings::add);
        if (lagging.size() > MAX_SUBSCRIPTION_WARNINGS) {
            warnings.add((lagging.size() - MAX_SUBSCRIPTION_WARNINGS)
                    + " more subscriptions are near or past the retention floor");
        }
        return warnings;
    }

    private String describeLag(Subscription subscription) {
        String subject = "Subscription '" + subscription.key().name() + "' of application '"
                + subscription.key().application() + "'";
        return subscription.expired()
                ? subject + " has an expired cursor; seek or delete it"
                : subject + " is " + subscription.lagEvents() + " events behind, "
                        + Math.round(100 * getRetentionRatio(subscription)) + "% of the retention size cap";
    }

    private double getRetentionRatio(Subscription subscription) {
        return captureRetentionRatio().applyAsDouble(subscription);
    }

    private ToDoubleFunction<Subscription> captureRetentionRatio() {
        double ratioPerEvent = store.estimateCapacityRatio(1);
        return subscription -> subscription.expired() ? 1 : ratioPerEvent * subscription.lagEvents();
    }

    private boolean isRefusingEvents() {
        return machine.getLeader() != null && space.isRefusingEvents();
    }

    private int getPausedShardCount() {
        FeedLeader leader = machine.getLeader();
        return leader == null ? 0 : leader.getIntake().getPausedShardCount();
    }

    private Stream<Subscription> streamLaggingSubscriptions() {
        FeedState state = machine.getState();
        return state.getSubscriptionTable().listRows().stream()
                .filter(row -> row.cursor() < state.getFloorOffset()
                        || store.estimateCapacityRatio(state.getEndOffset() - row.cursor()) >= RETENTION_WARNING_RATIO)
                .map(Row::toState)
                .map(state.getViews()::describeSubscription);
    }

    private void registerPerSubscription(
            Metrics metrics, String name, String help, Supplier<ToDoubleFunction<Subscription>> captureValue) {
        metrics.registerCaptured(Metrics.Type.GAUGE, name, help, List.of("application", "subscription"), () -> {
            Stream<Subscription> subscriptions = machine.getState().captureSubscriptions(MAX_SUBSCRIPTION_SERIES);
            ToDoubleFunction<Subscription> value = captureValue.get();
            return samples -> subscriptions.forEach(subscription -> samples.add(
                    value.applyAsDouble(subscription),
                    subscription.key().application(),
                    subscription.key().name()));
        });
    }
}

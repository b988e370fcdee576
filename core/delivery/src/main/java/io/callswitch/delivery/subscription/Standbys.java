package io.callswitch.delivery.subscription;

import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one gateway that wait for a partition, on the core thread. They are not replicated: each one polls the local replica,
 * and the feed's log decides between those that find a partition free.
 */
public final class Standbys {
    private static final long POLL_INTERVAL_MICROS = 100_000;

    /** How long a released partition is reserved for its successor. */
    private static final long RESERVATION_MICROS = 400_000;

    /** A silent instance loses its standbys before its partitions. Otherwise they would claim others, each for a session timeout. */
    private static final long SILENT_INSTANCE_MICROS = Subscriptions.SESSION_TIMEOUT_MICROS * 3 / 5;

    private final Scheduler core;
    private final Subscriptions subscriptions;
    private final Map<EventStream, Standby> standbys = new LinkedHashMap<>();
    private final Map<EventStream, ResetWatcher> resetWatchers = new LinkedHashMap<>();
    private boolean pollScheduled;

    private record ResetWatcher(SubscriptionKey key, Runnable onReset) {}

    public Standbys(Scheduler core, Subscriptions subscriptions) {
        this.core = core;
        this.subscriptions = subscriptions;
    }

    /** Passes the partition to {@code callback} once {@code request} may take it. Returns false if that has already happened. */
    public boolean waitForPartition(
            EventStream stream, StreamRequest.Durable request, Consumer<Result<Subscription>> callback) {
        var standby = new Standby(request.key(), request.consumer(), callback);
        if (standby.tryFinish(subscriptions.findLocal(request.key().withoutPartition()))) {
            return false;
        }
        standbys.put(stream, standby);
        schedulePoll();
        return true;
    }

    /** Runs {@code onReset} at each seek or deletion of the partition {@code key}, until {@code stream} ends. */
    public void watchCursorResets(EventStream stream, SubscriptionKey key, Runnable onReset) {
        resetWatchers.put(stream, new ResetWatcher(key, onReset));
    }

    public void reportCursorReset(SubscriptionKey key) {
        for (ResetWatcher watcher : resetWatchers.values()) {
            if (watcher.key().withoutPartition().equals(key.withoutPartition())
                    && (key.partition() == SubscriptionKey.NO_PARTITION
                            || key.partition() == Math.max(0, watcher.key().partition()))) {
                watcher.onReset().run();
            }
        }
    }

    public void removeStream(EventStream stream) {
        resetWatchers.remove(stream);
        standbys.remove(stream);
    }

    private void schedulePoll() {
        if (!pollScheduled && !standbys.isEmpty()) {
            pollScheduled = true;
            core.schedule(POLL_INTERVAL_MICROS, () -> {
                pollScheduled = false;
                Map<SubscriptionKey, Subscription> views = new HashMap<>();
                standbys.values()
                        .removeIf(standby -> standby.tryFinish(
                                views.computeIfAbsent(standby.key.withoutPartition(), subscriptions::findLocal)));
                schedulePoll();
            });
        }
    }

    /** The values of a partition that change while its consumer is alive, and when it disconnects. */
    private record Activity(long consumerEpoch, boolean connected, long lastAckMicros) {
        Activity(Subscription partition) {
            this(
                    partition.consumerEpoch(),
                    partition.holder().connection() != null,
                    partition.holder().lastAckMicros());
        }
    }

    /** Uses only the local monotonic clock, so that wrong wall clocks take no partition from its consumer. */
    private final class IdleTimer {
        private List<Activity> activities = List.of();
        private long changeMicros;

        /** Returns how long {@code current} has been the same, or 0 if it is empty. */
        long measureIdleMicros(List<Activity> current) {
            long nowMicros = core.getMonotonicMicros();
            if (current.isEmpty() || !current.equals(activities)) {
                activities = current;
                changeMicros = nowMicros;
            }
            return nowMicros - changeMicros;
        }
    }

    private final class Standby {
        private final SubscriptionKey key;
        private final ConsumerIdentity consumer;
        private final Consumer<Result<Subscription>> callback;
        private final IdleTimer holderTimer = new IdleTimer();
        private final IdleTimer instanceTimer = new IdleTimer();
        private boolean claiming;
        private long releasedEpoch;

        Standby(SubscriptionKey key, ConsumerIdentity consumer, Consumer<Result<Subscription>> callback) {
            this.key = key;
            this.consumer = consumer;
            this.callback = callback;
        }

        /** {@code subscription} is the view of all partitions. */
        boolean tryFinish(@Nullable Subscription subscription) {
            Problem refusal = subscription == null
                    ? new Problem(ErrorCode.SUBSCRIPTION_NOT_FOUND, "Subscription '" + key.name() + "' was deleted.")
                    : subscription.partitioning().validateKey(key);
            if (subscription == null || refusal != null) {
                callback.accept(new Result.Failure<>(Objects.requireNonNull(refusal)));
                return true;
            }
            if (isInstanceSilent(subscription)) {
                callback.accept(Result.ofError(
                        ErrorCode.UNAVAILABLE,
                        "instance_id '" + consumer.instanceId() + "' has stopped acknowledging its partitions."));
                return true;
            }
            Subscription partition = Objects.requireNonNull(subscriptions.findLocal(key));
            if (isFree(partition)) {
                callback.accept(Result.of(partition));
                return true;
            }
            reportIfReleased(partition);
            if (consumer.balanced() && !claiming) {
                claiming = true;
                subscriptions.claimPartition(key, consumer.instanceId(), () -> claiming = false);
            }
            return false;
        }

        /** A closed connection may have been reset, but a holder that returns as a standby has finished its release. */
        private void reportIfReleased(Subscription partition) {
            Subscription.Holder holder = partition.holder();
            if (holder.connection() != null
                    && !holder.successorId().isEmpty()
                    && holder.instanceId().equals(consumer.instanceId())
                    && consumer.attempt() > holder.attempt()
                    && releasedEpoch != partition.consumerEpoch()) {
                releasedEpoch = partition.consumerEpoch();
                subscriptions.reportConnection(key, releasedEpoch, null, _ -> {});
            }
        }

        private boolean isFree(Subscription partition) {
            Subscription.Holder holder = partition.holder();
            long idleMicros = holderTimer.measureIdleMicros(List.of(new Activity(partition)));
            if (holder.connection() == null) {
                return holder.successorId().isEmpty()
                        || holder.successorId().equals(consumer.instanceId())
                        || idleMicros >= RESERVATION_MICROS;
            }
            boolean reconnects = !consumer.instanceId().isEmpty()
                    && consumer.instanceId().equals(holder.instanceId())
                    && consumer.attempt() >= holder.attempt();
            return (reconnects && holder.successorId().isEmpty())
                    || (holder.connection().getBalanced() && idleMicros >= Subscriptions.SESSION_TIMEOUT_MICROS);
        }

        private boolean isInstanceSilent(Subscription subscription) {
            List<Activity> held = new ArrayList<>();
            for (Subscription partition : subscription.partitions()) {
                if (consumer.balanced()
                        && partition.holder().connection() != null
                        && partition.holder().instanceId().equals(consumer.instanceId())) {
                    held.add(new Activity(partition));
                }
            }
            return instanceTimer.measureIdleMicros(held) >= SILENT_INSTANCE_MICROS;
        }
    }
}

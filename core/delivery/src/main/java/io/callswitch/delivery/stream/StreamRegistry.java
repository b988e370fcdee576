package io.callswitch.delivery.stream;

import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.subscription.ConnectionReporter;
import io.callswitch.delivery.subscription.Standbys;
import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.FeedListener.Cause;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The core thread's record of which streams may run. It passes changes of subscriptions on to their streams. */
public final class StreamRegistry implements FeedListener {
    public static final Problem DEGRADED =
            new Problem(ErrorCode.UNAVAILABLE, "This gateway is much slower than the others. Connect to another one.");

    private static final Problem DRAINING =
            new Problem(ErrorCode.UNAVAILABLE, "This gateway is draining. Connect to another one.");
    private static final Problem FEED_LOST = new Problem(
            ErrorCode.UNAVAILABLE, "This gateway is not following the feed. Retry, or connect to another one.");

    private static final Problem REDEFINED =
            new Problem(ErrorCode.UNAVAILABLE, "The subscription's filter or partitions have changed. Reconnect.");

    private static final long REPORT_INTERVAL_MICROS = 500_000;

    private final Feed feed;
    private final PeerFormats formats;
    private final Consumer<Problem> closeStreams;
    private final Consumer<Problem> drainStreams;
    private final Standbys standbys;
    private final ConnectionReporter reporter;

    /** The local streams of each subscription, at most one for each partition. */
    private final Map<SubscriptionKey, List<Registration>> registrations = new HashMap<>();

    /** The streams of unpartitioned subscriptions. The partitions of one subscription may share an epoch. */
    private final Long2ObjectMap<EventStream> streamsByEpoch = new Long2ObjectOpenHashMap<>();

    private final Set<SubscriptionKey> partitionedKeys = new LinkedHashSet<>();
    private volatile String gatewayUrl = "";
    private volatile boolean saturated;
    private volatile boolean peersSaturated;
    private boolean draining;
    private boolean degraded;

    private record Registration(long consumerEpoch, int partition, EventStream stream) {
        boolean isNamedBy(SubscriptionKey key) {
            return key.partition() == partition || key.partition() == SubscriptionKey.NO_PARTITION;
        }
    }

    public StreamRegistry(
            Scheduler core,
            Feed feed,
            PeerFormats formats,
            Consumer<Problem> closeStreams,
            Consumer<Problem> drainStreams) {
        this.feed = feed;
        this.formats = formats;
        this.closeStreams = closeStreams;
        this.drainStreams = drainStreams;
        standbys = new Standbys(core, feed.getSubscriptions());
        reporter = new ConnectionReporter(core, feed.getSubscriptions());
        core.scheduleRepeating(REPORT_INTERVAL_MICROS, () -> {
            if (feed.isAvailable()) {
                reporter.reportChanges();
                // The expiry of one partition ends the streams of the others, and has no notification.
                partitionedKeys.forEach(this::onPartitionChanged);
            }
        });
    }

    Standbys getStandbys() {
        return standbys;
    }

    boolean canWriteFormat4() {
        return formats.canWriteFormat4();
    }

    /** Returns why the gateway accepts no stream now, if that is so. */
    public @Nullable Problem findRefusal() {
        if (draining || degraded) {
            return draining ? DRAINING : DEGRADED;
        }
        return feed.isAvailable() ? null : FEED_LOST;
    }

    /** Returns this gateway's own URL, or an empty string until it is known. Thread-safe. */
    public String getGatewayUrl() {
        return gatewayUrl;
    }

    public void setGatewayUrl(String url) {
        gatewayUrl = url;
    }

    /** Returns whether this gateway is short of CPU time. Thread-safe. */
    public boolean isSaturated() {
        return saturated;
    }

    public void setSaturated(boolean saturated) {
        this.saturated = saturated;
    }

    /** Returns whether many other gateways are short of CPU time, so that a refused or closed stream has no better one. Thread-safe. */
    public boolean arePeersSaturated() {
        return peersSaturated;
    }

    public void setPeersSaturated(boolean saturated) {
        peersSaturated = saturated;
        feed.setGatewaysOverloaded(saturated);
    }

    public void setDegraded(boolean degraded) {
        this.degraded = degraded;
    }

    public void setDraining(boolean draining) {
        if (draining && !this.draining) {
            drainStreams.accept(DRAINING);
        }
        this.draining = draining;
    }

    /** Registers the stream whose connect returned {@code connected}. */
    void addStream(Subscription connected, EventStream stream) {
        Subscription current = feed.getSubscriptions().findLocal(connected.key());
        if (current != null && current.consumerEpoch() == connected.consumerEpoch()) {
            // A change may have followed the connect in the same entry of the log.
            if (!current.filter().equals(connected.filter())
                    || !current.partitioning().equals(connected.partitioning())) {
                closeAsRedefined(stream);
                return;
            }
            SubscriptionKey key = connected.key().withoutPartition();
            registrations
                    .computeIfAbsent(key, _ -> new ArrayList<>(1))
                    .add(new Registration(
                            connected.consumerEpoch(), Partition.of(connected).index(), stream));
            reporter.addStream(connected.consumerEpoch(), stream);
            if (connected.partitioning().count() > 1) {
                partitionedKeys.add(key);
            } else {
                streamsByEpoch.put(connected.consumerEpoch(), stream);
            }
            if (connected.partitioning().count() > 1 || current.pendingChange() != null) {
                onPartitionChanged(connected.key());
            }
        } else if (current == null
                && feed.getSubscriptions().findLocal(connected.key().withoutPartition()) != null) {
            // Such a change has removed the partition, and not the subscription.
            closeAsRedefined(stream);
        } else {
            supersedeStream(stream, current == null ? Cause.DELETE : Cause.CONNECT);
        }
    }

    public void removeStream(SubscriptionKey key, EventStream stream, boolean closedByConsumer) {
        standbys.removeStream(stream);
        for (Registration registration :
                removeRegistrations(key, candidate -> candidate.stream().equals(stream))) {
            reporter.removeStream(registration.consumerEpoch(), closedByConsumer);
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
        if (cause != Cause.CONNECT) {
            standbys.reportCursorReset(key);
        }
        for (Registration registration : removeRegistrations(
                key, candidate -> candidate.isNamedBy(key) && candidate.consumerEpoch() < consumerEpoch)) {
            reporter.removeStream(registration.consumerEpoch(), /* closedByConsumer= */ false);
            supersedeStream(registration.stream(), cause);
        }
    }

    @Override
    public void onDefinitionChanged(SubscriptionKey key) {
        for (Registration registration : removeRegistrations(key, _ -> true)) {
            reporter.removeStream(registration.consumerEpoch(), /* closedByConsumer= */ false);
            closeAsRedefined(registration.stream());
        }
    }

    /** A stream needs its cursor only to skip events, so one that has already sent the event at the cursor needs no update. */
    @Override
    public void onCursorMoved(SubscriptionKey key, long consumerEpoch, long cursor) {
        EventStream stream = streamsByEpoch.get(consumerEpoch);
        if (stream != null && cursor > stream.getReader().getLastSentOffset()) {
            onPartitionChanged(key);
        }
    }

    @Override
    public void onPartitionChanged(SubscriptionKey key) {
        List<Registration> streams = registrations.get(key.withoutPartition());
        Subscription subscription =
                streams == null ? null : feed.getSubscriptions().findLocal(key.withoutPartition());
        if (streams == null || subscription == null) {
            return;
        }
        List<Subscription> partitions = subscription.listPartitions();
        for (Registration registration : streams) {
            // A replica that has installed a snapshot may still have registrations of an earlier subscription of this
            // name.
            if ((registration.isNamedBy(key) || subscription.partitioning().hasBarriers())
                    && registration.partition() < partitions.size()
                    && partitions.get(registration.partition()).consumerEpoch() == registration.consumerEpoch()) {
                registration.stream().submitUpdate(subscription);
            }
        }
    }

    private List<Registration> removeRegistrations(SubscriptionKey partitionKey, Predicate<Registration> condition) {
        SubscriptionKey key = partitionKey.withoutPartition();
        List<Registration> streams = registrations.getOrDefault(key, List.of());
        List<Registration> removed = streams.stream().filter(condition).toList();
        removed.forEach(registration -> streamsByEpoch.remove(registration.consumerEpoch(), registration.stream()));
        if (removed.size() == streams.size()) {
            registrations.remove(key);
            partitionedKeys.remove(key);
        } else {
            streams.removeAll(removed);
        }
        return removed;
    }

    /** The stream's loop may get later events before it runs the close. */
    private void closeAsRedefined(EventStream stream) {
        stream.getReader().limitTo(feed.getEndOffset());
        stream.getScheduler().execute(() -> stream.closeWithProblem(REDEFINED));
    }

    private static void supersedeStream(EventStream stream, Cause cause) {
        stream.getScheduler().execute(() -> stream.closeAsSuperseded(cause));
    }
}

package io.callswitch.bench.consumers;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.client.Subscriptions;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The subscriptions of one process's consumers. */
final class RunSubscriptions {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSubscriptions.class);
    private static final int SHARED_DELETION_TIMEOUT_SECONDS = 60;

    private final TargetCluster cluster;
    private final Subscriptions subscriptions;
    private final Map<StreamSpecification, Long> startOffsets = new ConcurrentHashMap<>();

    RunSubscriptions(TargetCluster cluster) {
        this.cluster = cluster;
        subscriptions = cluster.getClient().getSubscriptions();
    }

    /** Returns the feed's present offset, at which it creates the stream's subscription if it has one. */
    CompletableFuture<Long> createCursor(StreamSpecification stream) {
        ConsumerGroup group = stream.group();
        if (group.ephemeral()) {
            return cluster.getClient()
                    .getSnapshot(Filter.ALL.withQueues(cluster.getRunId()))
                    .thenApply(snapshot -> snapshot.offset());
        }
        return subscriptions
                .createSubscription(
                        stream.name(), stream.filter(), Subscription.Start.LATEST, group.partitions(), group.order())
                .thenApply(created ->
                        startOffsets.computeIfAbsent(stream, _ -> created.getAckedOffset(stream.partitionIndex())));
    }

    long getStartOffset(StreamSpecification stream, long defaultOffset) {
        return startOffsets.getOrDefault(stream, defaultOffset);
    }

    CompletableFuture<Long> readCursor(StreamSpecification stream) {
        return subscriptions
                .getSubscription(stream.name())
                .thenApply(stored -> stored.getAckedOffset(stream.partitionIndex()));
    }

    /** Returns partition 0 of each created subscription. The process that has it deletes the subscription. */
    List<StreamSpecification> listOwnedSubscriptions() {
        return startOffsets.keySet().stream()
                .filter(stream -> stream.partitionIndex() == 0)
                .toList();
    }

    CompletableFuture<?> deleteWhenUnused(StreamSpecification stream) {
        return waitForDisconnects(stream.name(), stream.shared() ? SHARED_DELETION_TIMEOUT_SECONDS : 0)
                .thenCompose(_ -> deleteSubscription(stream.name()));
    }

    private CompletableFuture<Boolean> waitForDisconnects(String name, int timeoutSeconds) {
        if (timeoutSeconds == 0) {
            return CompletableFuture.completedFuture(true);
        }
        return subscriptions
                .getSubscription(name)
                .handle((stored, failure) -> failure == null && stored.json().findValue("gateway") != null)
                .thenComposeAsync(
                        connected -> waitForDisconnects(name, connected ? timeoutSeconds - 1 : 0),
                        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    }

    /** The client does not retry a deletion that a stale connection lost, and a failure must not discard the run's result. */
    private CompletableFuture<?> deleteSubscription(String name) {
        return subscriptions
                .deleteSubscription(name)
                .exceptionallyCompose(_ -> subscriptions.deleteSubscription(name))
                .exceptionally(failure -> {
                    LOGGER.warn("Cannot delete the subscription {}: {}", name, failure.getMessage());
                    return null;
                });
    }
}

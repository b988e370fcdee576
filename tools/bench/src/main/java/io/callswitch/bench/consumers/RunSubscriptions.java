package io.callswitch.bench.consumers;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** The subscriptions of one process's consumers. */
final class RunSubscriptions {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSubscriptions.class);
    private static final int SHARED_DELETION_TIMEOUT_SECONDS = 60;

    private final TargetCluster cluster;
    private final boolean hasTenants;
    private final Map<StreamSpecification, Long> startOffsets = new ConcurrentHashMap<>();

    RunSubscriptions(TargetCluster cluster, boolean hasTenants) {
        this.hasTenants = hasTenants;
        this.cluster = cluster;
    }

    /** Returns the feed's present offset, at which it creates the stream's subscription if it has one. */
    CompletableFuture<Long> createCursor(StreamSpecification stream, CallswitchClient client) {
        ConsumerGroup group = stream.group();
        if (group.ephemeral()) {
            return cluster.getClient()
                    .getSnapshot(Filter.ALL.withQueues(cluster.getRunId()))
                    .thenApply(snapshot -> snapshot.offset());
        }
        return client.getSubscriptions()
                .createSubscription(
                        stream.name(), stream.filter(), Subscription.Start.LATEST, group.partitions(), group.order())
                .thenApply(created ->
                        startOffsets.computeIfAbsent(stream, _ -> created.getAckedOffset(stream.partitionIndex())));
    }

    CompletableFuture<Long> readCursor(StreamSpecification stream) {
        return sendRequest("GET", stream)
                .thenApply(stored -> new Subscription(stored).getAckedOffset(stream.partitionIndex()));
    }

    /** Returns partition 0 of each created subscription. The process that has it deletes the subscription. */
    List<StreamSpecification> listOwnedSubscriptions() {
        return startOffsets.keySet().stream()
                .filter(stream -> stream.partitionIndex() == 0)
                .toList();
    }

    CompletableFuture<?> deleteWhenUnused(StreamSpecification stream) {
        return waitForDisconnects(stream, stream.shared() ? SHARED_DELETION_TIMEOUT_SECONDS : 0)
                .thenCompose(_ -> deleteSubscription(stream));
    }

    private CompletableFuture<Boolean> waitForDisconnects(StreamSpecification stream, int timeoutSeconds) {
        if (timeoutSeconds == 0) {
            return CompletableFuture.completedFuture(true);
        }
        return sendRequest("GET", stream)
                .handle((stored, failure) -> failure == null && stored.findValue("gateway") != null)
                .thenComposeAsync(
                        connected -> waitForDisconnects(stream, connected ? timeoutSeconds - 1 : 0),
                        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    }

    /** The client does not retry a deletion that a stale connection lost, and a failure must not discard the run's result. */
    private CompletableFuture<?> deleteSubscription(StreamSpecification stream) {
        return sendRequest("DELETE", stream)
                .exceptionallyCompose(_ -> sendRequest("DELETE", stream))
                .exceptionally(failure -> {
                    LOGGER.warn("Cannot delete the subscription {}: {}", stream.name(), failure.getMessage());
                    return null;
                });
    }

    private CompletableFuture<JsonNode> sendRequest(String method, StreamSpecification stream) {
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        if (stream.group().ownApplications()) {
            query.add("application=" + stream.name());
        }
        if (hasTenants) {
            query.add("tenant=" + stream.tenant());
        }
        return cluster.getClient().sendGatewayRequest(method, "/v1/subscriptions/" + stream.name() + query, null);
    }
}

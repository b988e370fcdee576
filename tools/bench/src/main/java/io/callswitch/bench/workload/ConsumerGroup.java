package io.callswitch.bench.workload;

import static io.callswitch.server.config.InvalidKeyException.checkKey;
import static io.callswitch.server.config.InvalidKeyException.checkRange;

import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Subscription;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consumers whose latency is reported together.
 *
 * @param consumersPerValue how many of the group's filters name each queue, agent or type
 * @param transports the protocols that the consumers take in turn
 * @param compression whether the streams are compressed
 * @param ephemeral whether the consumers have no subscription, and so acknowledge nothing
 * @param gateway the node id to which all of them connect first; by default they are spread evenly
 * @param partitions the partitions of each consumer's subscription, each with its own stream
 */
public record ConsumerGroup(
        int count,
        FilterKind filter,
        Integer consumersPerValue,
        List<StreamTransport> transports,
        boolean compression,
        Integer ackIntervalMs,
        boolean ephemeral,
        @Nullable String gateway,
        Integer partitions,
        Subscription.Order order) {
    public static final int MAX_PARTITION_COUNT = 64;

    public ConsumerGroup {
        filter = Objects.requireNonNullElse(filter, FilterKind.NONE);
        consumersPerValue = Objects.requireNonNullElse(consumersPerValue, 1);
        transports = Objects.requireNonNullElse(transports, List.of(StreamTransport.values()));
        ackIntervalMs = Objects.requireNonNullElse(ackIntervalMs, 1_000);
        partitions = Objects.requireNonNullElse(partitions, 1);
        order = Objects.requireNonNullElse(order, Subscription.Order.CAUSAL);
        checkRange(partitions, 1, MAX_PARTITION_COUNT, "partitions");
        checkKey(partitions == 1 || !ephemeral, "partitions", "needs a subscription, but the group is ephemeral");
        checkRange(count, 0, 100_000, "count");
        checkRange(consumersPerValue, 1, 100_000, "consumers_per_value");
        checkRange(ackIntervalMs, 1, 86_400_000, "ack_interval_ms");
        checkKey(!transports.isEmpty(), "transports", "needs at least one transport");
    }

    /** What the group's consumers divide among themselves. */
    public enum FilterKind {
        NONE,
        QUEUE,
        AGENT,
        TYPE,
        /** One consumer for each agent, whatever the count. */
        EACH_AGENT
    }

    /** Returns whether one stream of the group has every event. */
    public boolean receivesAllEvents() {
        return filter == FilterKind.NONE && count > 0 && partitions == 1;
    }

    ConsumerGroup withSubscriptions(int subscriptionCount, int partitionCount) {
        return new ConsumerGroup(
                subscriptionCount,
                filter,
                consumersPerValue,
                transports,
                compression,
                ackIntervalMs,
                /* ephemeral= */ false,
                gateway,
                partitionCount,
                order);
    }
}

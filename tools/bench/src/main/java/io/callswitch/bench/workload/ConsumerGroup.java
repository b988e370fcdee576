package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkRange;

import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Subscription;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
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
 * @param lagSeconds unless null, the group waits for the fault {@code connect_consumers}, and then starts this far behind
 * @param ownApplications whether each consumer is an application with its own token and client
 * @param handler the work for each event, or null if there is none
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
        Subscription.Order order,
        @Nullable Double lagSeconds,
        boolean ownApplications,
        @Nullable Handler handler) {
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
        checkKey(handler == null || !ephemeral, "handler", "needs a subscription, but the group is ephemeral");
        checkKey(lagSeconds == null || lagSeconds >= 0, "lag_seconds", "must not be negative");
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
        /** One queue each. Every company has consumers in proportion to its size. */
        COMPANY,
        /** {@code consumersPerValue} consumers for each agent, whatever the count. */
        EACH_AGENT
    }

    /**
     * A handler that blocks for a uniformly random time.
     *
     * @param slowOneIn one call in this many takes {@code slowMs} instead, or none if it is 0
     * @param parallelism how many handler calls of each stream may run at once
     */
    public record Handler(double minMs, double maxMs, int slowOneIn, double slowMs, Integer parallelism) {
        public Handler {
            parallelism = Objects.requireNonNullElse(parallelism, 1);
            checkKey(0 <= minMs && minMs <= maxMs, "min_ms", "must be from 0 to max_ms");
            checkRange(slowOneIn, 0, 1_000_000_000, "slow_one_in");
            checkKey(slowOneIn == 0 ? slowMs == 0 : slowMs > 0, "slow_ms", "must be positive, and needs slow_one_in");
            checkRange(parallelism, 1, 100_000, "parallelism");
        }

        public Duration drawDuration(RandomGenerator random) {
            double millis = slowOneIn > 0 && random.nextInt(slowOneIn) == 0
                    ? slowMs
                    : minMs + random.nextDouble() * (maxMs - minMs);
            return Duration.ofNanos((long) (millis * 1e6));
        }
    }

    public boolean connectsLate() {
        return lagSeconds != null;
    }

    /** Returns whether the group is behind by design, at least at times. */
    public boolean isDelayed() {
        return connectsLate() || handler != null;
    }

    /** Returns whether one stream of the group has every event, with no delay of its own. */
    public boolean receivesAllEvents() {
        return filter == FilterKind.NONE && count > 0 && partitions == 1 && !isDelayed();
    }

    /** Describes the one stream from which a process checks its own queues, if it does not read the whole feed. */
    public static ConsumerGroup createReference(boolean compression) {
        return new ConsumerGroup(
                1,
                FilterKind.QUEUE,
                1,
                List.of(StreamTransport.WEBSOCKET),
                compression,
                1_000,
                /* ephemeral= */ false,
                null,
                1,
                Subscription.Order.CAUSAL,
                null,
                /* ownApplications= */ false,
                null);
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
                order,
                lagSeconds,
                ownApplications,
                handler);
    }
}

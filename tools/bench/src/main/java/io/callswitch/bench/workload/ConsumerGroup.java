package io.callswitch.bench.workload;

import static io.callswitch.server.config.InvalidKeyException.checkKey;
import static io.callswitch.server.config.InvalidKeyException.checkRange;

import io.callswitch.client.consumer.StreamTransport;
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
 */
public record ConsumerGroup(
        int count,
        FilterKind filter,
        Integer consumersPerValue,
        List<StreamTransport> transports,
        boolean compression,
        Integer ackIntervalMs,
        boolean ephemeral,
        @Nullable String gateway) {
    public ConsumerGroup {
        filter = Objects.requireNonNullElse(filter, FilterKind.NONE);
        consumersPerValue = Objects.requireNonNullElse(consumersPerValue, 1);
        transports = Objects.requireNonNullElse(transports, List.of(StreamTransport.values()));
        ackIntervalMs = Objects.requireNonNullElse(ackIntervalMs, 1_000);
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

    public boolean receivesAllEvents() {
        return filter == FilterKind.NONE && count > 0;
    }
}

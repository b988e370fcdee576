package io.callswitch.client.consumer;

import io.callswitch.client.model.Filter;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The values of a {@link ConsumerBuilder}. Without a {@code subscriptionName}, the stream has no stored cursor. */
record ConsumerOptions(
        @Nullable String subscriptionName,
        Filter filter,
        long afterOffset,
        @Nullable Instant afterTime,
        boolean startsAtEarliest,
        StreamTransport transport,
        boolean usesCompression,
        Duration ackInterval,
        Executor executor,
        boolean handlesInPlace,
        HandlerRunner.RangeHandler handler,
        int parallelism,
        int maxBatchSize,
        Duration maxBatchDelay,
        FailurePolicy failurePolicy,
        int partition,
        boolean standby,
        @Nullable OffsetLoader offsetLoader,
        boolean manualAck,
        @Nullable URI preferredGateway,
        boolean movable,
        ConsumerListener listener) {
    /** Returns whether the consumer names neither a partition nor a position, which would differ between partitions. */
    boolean canSharePartitions() {
        return subscriptionName != null
                && partition == Assignment.NO_PARTITION
                && afterOffset == EventConsumer.UNKNOWN_OFFSET
                && afterTime == null;
    }
}

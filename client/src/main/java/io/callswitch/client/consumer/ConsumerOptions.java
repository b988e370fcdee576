package io.callswitch.client.consumer;

import io.callswitch.client.model.Filter;
import io.callswitch.client.transport.Endpoint;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The values of a {@link ConsumerBuilder}. Without a {@code subscriptionName}, the stream has no stored cursor. */
record ConsumerOptions(
        @Nullable String subscriptionName,
        Filter filter,
        long afterOffset,
        StreamTransport transport,
        Predicate<Endpoint> usesCompression,
        Duration ackInterval,
        Executor executor,
        int parallelism,
        @Nullable URI preferredGateway,
        ConsumerListener listener) {}

package io.callswitch.archive.writer;

import io.callswitch.archive.format.Commit.Cause;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks a cluster's gateways. */
record ClusterFeed(CallswitchClient client, String subscriptionName) implements Feed {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFeed.class);
    private static final long TIMEOUT_SECONDS = 30;

    /** A stream's {@code ready} message has the current value of its start offset. The type is only to keep that stream almost empty. */
    @Override
    public Translation translateOffset(long offset) {
        try (EventConsumer probe = client.consumeEvents(Filter.ALL.withTypes("call.resynchronized"))
                .afterOffset(offset)
                .start(_ -> {})) {
            long currentOffset = probe.getReadiness()
                    .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            return new Translation(currentOffset, currentOffset == offset ? null : Cause.RENUMBERED);
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof CallswitchException refusal
                    && refusal.getCode().equals("cursor_expired")) {
                boolean lost = refusal.getProblem().path("offset_lost").asBoolean(false);
                return new Translation(offset, lost ? Cause.OFFSET_LOST : Cause.EXPIRED);
            }
            throw exception;
        }
    }

    /** Also removes a filter, because each change of the subscription reconnects its streams. */
    @Override
    public int readPartitionCount() {
        Subscription subscription =
                client.getSubscriptions().getSubscription(subscriptionName).join();
        if (subscription.json().path("filter").valueStream().anyMatch(values -> !values.isEmpty())) {
            LOGGER.error("Removing the filter of {}. The events that it has excluded are missing", subscriptionName);
            client.getSubscriptions().changeFilter(subscriptionName, Filter.ALL).join();
        }
        return subscription.getPartitionCount();
    }
}

package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.List;

/** Processes a consumer's events in batches. */
@FunctionalInterface
public interface BatchHandler {
    /** Processes consecutive events of one partition. By default, throwing stops the consumer before the first of them. */
    void handleBatch(List<Event> events, PartitionContext context) throws Exception;
}

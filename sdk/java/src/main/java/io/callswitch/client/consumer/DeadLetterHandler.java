package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.List;

/** Takes the events for which every attempt of the handler has failed. */
@FunctionalInterface
public interface DeadLetterHandler {
    /**
     * Stores one event, or one batch, for later. Returning counts {@code events} as handled, and throwing stops the consumer before them.
     *
     * @param failure the failure of the last attempt
     */
    void handleDeadLetters(List<Event> events, Throwable failure, PartitionContext context) throws Exception;
}

package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;

/** Processes a consumer's events. */
@FunctionalInterface
public interface EventHandler {
    /** Processes one event. Returning lets it be acknowledged; by default, throwing stops the consumer without acknowledging it. */
    void handleEvent(Event event) throws Exception;
}

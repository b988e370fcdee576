package io.callswitch.client.model;

import tools.jackson.databind.JsonNode;

/**
 * A subscription's state.
 *
 * @param json the whole state, including its filter and lag
 */
public record Subscription(JsonNode json) {
    /** Where a new subscription's cursor starts. */
    public enum Start {
        LATEST,
        EARLIEST
    }

    public String getName() {
        return json.path("name").asString();
    }

    public long getAckedOffset() {
        return json.path("acked_offset").asLong();
    }

    public long getConsumerEpoch() {
        return json.path("consumer_epoch").asLong(0);
    }
}

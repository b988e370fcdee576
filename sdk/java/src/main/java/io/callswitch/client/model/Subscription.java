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

    /** Whether an event waits until its ancestors in other partitions are acknowledged, or only each call's own order holds. */
    public enum Order {
        CAUSAL,
        CALL
    }

    public int getPartitionCount() {
        return json.path("partitions").asInt(1);
    }

    /** Returns whether the subscription has or had several partitions, so that its instances wait for each other. */
    public boolean isShared() {
        return json.path("shared").asBoolean(false);
    }

    /** Returns whether a change of the filter or the partitions waits for the acknowledgment of earlier events. */
    public boolean hasPendingChange() {
        return json.has("pending_change");
    }

    public String getTenant() {
        return json.path("tenant").asString(Event.DEFAULT_TENANT);
    }

    public String getName() {
        return json.path("name").asString();
    }

    public long getAckedOffset(int partition) {
        return getPartitionCount() == 1
                ? getAckedOffset()
                : json.path("partition_states")
                        .required(partition)
                        .path("acked_offset")
                        .asLong();
    }

    /** Returns the lowest cursor of the partitions. */
    public long getAckedOffset() {
        return json.path("acked_offset").asLong();
    }

    public long getConsumerEpoch() {
        return json.path("consumer_epoch").asLong(0);
    }
}

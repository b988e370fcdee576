package io.callswitch.feed;

/**
 * The client of one connection to a partition.
 *
 * @param instanceId identifies one consumer process, or is empty
 * @param attempt orders the connections of that process
 * @param address the client's network address, for operators
 * @param standby whether the connection waits until the partition is free, instead of superseding its consumer
 * @param balanced whether the instance shares the subscription evenly with others. Without {@code standby}, it can only resume a partition that it holds.
 */
public record ConsumerIdentity(String instanceId, long attempt, String address, boolean standby, boolean balanced) {
    public ConsumerIdentity(String instanceId, long attempt) {
        this(instanceId, attempt, "", /* standby= */ false, /* balanced= */ false);
    }
}

package io.callswitch.feed;

/**
 * The client of one connection to a partition.
 *
 * @param instanceId identifies one consumer process, or is empty
 * @param attempt orders the connections of that process
 * @param address the client's network address, for operators
 * @param standby whether the connection waits until the partition is free, instead of superseding its consumer
 * @param balanced whether the instance shares the subscription evenly with others. Without {@code standby}, it can only resume a partition that it holds.
 * @param resumedEpoch the epoch of the instance's connection that this one continues, or 0
 */
public record ConsumerIdentity(
        String instanceId, long attempt, String address, boolean standby, boolean balanced, long resumedEpoch) {
    public ConsumerIdentity(String instanceId, long attempt, String address, boolean standby, boolean balanced) {
        this(instanceId, attempt, address, standby, balanced, /* resumedEpoch= */ 0);
    }

    public ConsumerIdentity(String instanceId, long attempt) {
        this(instanceId, attempt, "", /* standby= */ false, /* balanced= */ false);
    }
}

package io.callswitch.client.consumer;

/** One period in which a consumer holds a partition. A stream with no partitions has the partition 0. Thread-safe. */
public interface PartitionContext {
    int getPartition();

    /** Returns an offset through which the handler has returned for every matching event of the partition. */
    long getProcessedOffset();

    /**
     * With {@link ConsumerBuilder#manualAck}, marks the partition's events up to {@code offset} as finished. It has no effect once
     * the partition is released.
     */
    void acknowledge(long offset);
}

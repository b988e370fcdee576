package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import java.net.URI;

/** Observes a consumer's connections. The methods run on an I/O thread and must not block. */
public interface ConsumerListener {
    /** Returns the listener of one attempt to hold {@code partition}. The other methods each describe a single partition. */
    default ConsumerListener forPartition(int partition) {
        return this;
    }

    /** Called when a gateway starts to stream the events after {@code afterOffset}. */
    default void onConnected(URI gatewayUrl, long consumerEpoch, long afterOffset) {}

    /** Called when a connection, or an attempt to connect, fails and the consumer is about to try again. */
    default void onDisconnected(CallswitchException cause) {}

    /** Called at a heartbeat if the handler has processed every matching event through {@code scannedOffset}. */
    default void onCaughtUp(long scannedOffset) {}

    /** Called when the cluster has saved the cursor {@code ackedOffset}. */
    default void onAcknowledged(long ackedOffset) {}

    /** Called when another partition, a release or a stop waits for the acknowledgment of events that the handler has received. */
    default void onAckRequested(PartitionContext context) {}

    /** Called when the consumer no longer holds the partition, and no handler of it is running. */
    default void onReleased() {}
}

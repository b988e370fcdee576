package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import java.net.URI;

/** Observes a consumer's connections. The methods run on an I/O thread and must not block. */
public interface ConsumerListener {
    /** Called when a gateway starts to stream the events after {@code afterOffset}. */
    default void onConnected(URI gatewayUrl, long consumerEpoch, long afterOffset) {}

    /** Called when a connection, or an attempt to connect, fails and the consumer is about to try again. */
    default void onDisconnected(CallswitchException cause) {}

    /** Called at a heartbeat if the handler has processed every matching event through {@code scannedOffset}. */
    default void onCaughtUp(long scannedOffset) {}

    /** Called when the cluster has saved the cursor {@code ackedOffset}. */
    default void onAcknowledged(long ackedOffset) {}
}

package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.OptionalLong;

/** Passes received events to the handler and tracks which are unhandled. Confined to the consumer's event loop. */
interface Dispatcher {
    /** The stream is not read while this much is pending. */
    long MAX_PENDING_BYTES = 2 << 20;

    /** Creates the dispatcher of each stream of a consumer. */
    interface Factory {
        Dispatcher createDispatcher(EventLoop loop, PartitionContext context, Listener listener);
    }

    /** Receives a dispatcher's results on the event loop. */
    interface Listener {
        /** Returns whether the consumer still holds its partition. Any thread may call it. */
        boolean canStartHandler();

        void onProgress();

        void onHandlerFailure(Throwable failure);
    }

    void addEvent(Event event);

    /** Starts handlers for the events that are ready. */
    void dispatchEvents();

    /** Stops waiting for a fuller batch, for the events up to {@code offset}. */
    default void flushThrough(long offset) {}

    /** Returns the highest offset for which the handler has returned, or 0. */
    long getLastHandledOffset();

    /** Returns each call's last handled sequence, among the events after the first pending one. */
    default Map<String, Long> getHandledSequences() {
        return Map.of();
    }

    /** Starts no further handler. */
    void stop();

    /** Returns the lowest offset whose handler has not succeeded. */
    OptionalLong findFirstPendingOffset();

    /** Returns the size of the events from the first pending one on. */
    long getPendingBytes();

    boolean isHandlerRunning();
}

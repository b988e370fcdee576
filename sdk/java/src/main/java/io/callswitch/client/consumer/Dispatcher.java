package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.Map;
import java.util.OptionalLong;

/** Passes received events to the handler and tracks which are unhandled. Confined to the consumer's event loop. */
interface Dispatcher {
    /** The size of the unhandled events at which a dispatcher is full. */
    long MAX_PENDING_BYTES = 2 << 20;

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

    /** Returns the offset through which a stop should still handle events, because too many later ones are handled to acknowledge them by call. */
    default long findDrainOffset() {
        return 0;
    }

    /** Returns the lowest offset whose handler has not succeeded. */
    OptionalLong findFirstPendingOffset();

    /** Returns whether the stream should not be read. */
    boolean isFull();

    boolean isHandlerRunning();
}

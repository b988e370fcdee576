package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.OptionalLong;

/** Passes received events to the handler and tracks which are unhandled. Confined to the consumer's event loop. */
interface Dispatcher {
    /** Receives a dispatcher's results on the event loop. */
    interface Listener {
        void onProgress();

        void onHandlerFailure(Throwable failure);
    }

    void addEvent(Event event);

    /** Starts handlers for the events that are ready. */
    void dispatchEvents();

    /** Starts no further handler. */
    void stop();

    /** Returns the lowest offset whose handler has not succeeded. */
    OptionalLong findFirstPendingOffset();

    /** Returns the size of the events from the first pending one on. */
    long getPendingBytes();

    boolean isHandlerRunning();
}

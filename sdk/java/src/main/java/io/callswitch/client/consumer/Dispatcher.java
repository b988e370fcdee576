package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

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

    /** Reports that another partition waits for events up to {@code throughOffset}, among them the last ones of {@code callIds}. */
    void onAckRequested(long throughOffset, List<String> callIds);

    /** Replaces the calls whose events must not start. The list says nothing about the events after {@code completeOffset} that wait already. */
    default void setBarriers(Set<String> callIds, long completeOffset) {}

    /** Returns the last handled sequence of up to {@code maxCount} of the requested calls, once for each change. */
    default Map<String, Long> takeAwaitedSequences(int maxCount) {
        return Map.of();
    }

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

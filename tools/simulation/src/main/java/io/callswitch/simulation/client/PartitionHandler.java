package io.callswitch.simulation.client;

import io.callswitch.delivery.page.FeedEvent;
import java.util.List;

/** How one instance processes the events of one partition, and records that for the checker. */
interface PartitionHandler {
    /** Returns whether the handler delays calls at barriers itself. */
    boolean delaysCalls();

    void recordConnection(long consumerEpoch, long afterOffset);

    void addEvent(FeedEvent event);

    default void setBarriers(List<String> callIds, long completeOffset) {}

    default void addAwaitedCalls(List<String> callIds) {}

    /** Processes and acknowledges what it can. Every matching event up to {@code position} has been added. */
    void processEvents(long consumerEpoch, long position);

    /** Drops the unprocessed events, which the next connection gets again. */
    void dropEvents();
}

package io.callswitch.server.http;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Assigns connections to as few schedulers as they need. Each scheduler that has a stream wakes for every commit and
 * matches every event, so a few hundred streams cost least on one.
 */
final class SchedulerSelector {
    static final int CONNECTIONS_PER_SCHEDULER = 512;

    private final AtomicIntegerArray connectionCounts;

    SchedulerSelector(int schedulerCount) {
        connectionCounts = new AtomicIntegerArray(schedulerCount);
    }

    /** Returns the index of the first scheduler that is not full, or else of the one with the fewest connections. */
    int addConnection() {
        int selectedIndex = 0;
        for (int index = 1; index < connectionCounts.length(); index++) {
            int selectedCount = connectionCounts.get(selectedIndex);
            if (selectedCount >= CONNECTIONS_PER_SCHEDULER && connectionCounts.get(index) < selectedCount) {
                selectedIndex = index;
            }
        }
        connectionCounts.incrementAndGet(selectedIndex);
        return selectedIndex;
    }

    /** Thread-safe. */
    void removeConnection(int schedulerIndex) {
        connectionCounts.decrementAndGet(schedulerIndex);
    }
}

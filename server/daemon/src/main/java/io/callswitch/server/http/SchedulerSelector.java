package io.callswitch.server.http;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntPredicate;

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

    /** Returns the index of the first scheduler that is neither full nor busy, or else of the one with the fewest connections. */
    int addConnection(IntPredicate isBusy) {
        int selectedIndex = 0;
        for (int index = 0; index < connectionCounts.length(); index++) {
            if (connectionCounts.get(index) < CONNECTIONS_PER_SCHEDULER && !isBusy.test(index)) {
                selectedIndex = index;
                break;
            }
            if (connectionCounts.get(index) < connectionCounts.get(selectedIndex)) {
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

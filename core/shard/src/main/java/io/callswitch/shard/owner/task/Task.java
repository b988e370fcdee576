package io.callswitch.shard.owner.task;

import io.callswitch.protocol.Problem;

/** Work that needs a serving owner. It runs when an entry can be proposed, and proposes at most one. */
public interface Task {
    void run();

    /** Returns the number of the call that the task will probably use, or 0. */
    default long getCallNumber() {
        return 0;
    }

    /** Called instead of {@link #run} if the node stops serving the shard. */
    default void onNotServed() {}

    /** Called instead of {@link #run} if a queue is full or a lock outlasts its timeout. */
    default void onRefused(Problem refusal) {}
}

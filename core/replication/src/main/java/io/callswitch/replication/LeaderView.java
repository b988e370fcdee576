package io.callswitch.replication;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What a node's heartbeats tell it about the leaders of all groups, and about the time. */
public interface LeaderView {
    /** Returns the reachable node believed to lead a group, also one with no local replica. It may be out of date. */
    @Nullable
    String getLeaderId(int groupId);

    /**
     * Adds a listener that gets the group id whenever the result of {@link #getLeaderId}, or its term, changes, and again
     * once that leader's state machine takes input.
     */
    void addLeaderListener(IntConsumer listener);

    /** Returns the time since the Unix epoch. It is right while a majority of the reachable nodes' wall clocks are. Thread-safe. */
    long getClusterTimeMicros();
}

package io.callswitch.replication.raft;

import java.util.function.IntPredicate;

/** Disaster recovery's control over which replicas run. After a change, it calls {@link ReplicaHost#refreshReplicas}. */
public interface ReplicaGate {
    /** Returns whether {@code term} is of the latest generation that this node knows for the group. */
    boolean isCurrent(int groupId, long term);

    /** Returns whether the node may open replicas. If it becomes false after one was opened, the node stops. */
    boolean canOpenReplicas();

    /** Starts the new generation in each stored log that is a seed, if {@code isClosed} holds for its group id. */
    void seedLogs(IntPredicate isClosed);
}

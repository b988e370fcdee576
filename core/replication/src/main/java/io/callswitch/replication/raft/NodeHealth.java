package io.callswitch.replication.raft;

import io.callswitch.replication.StateMachine;
import java.util.List;

/** Judges whether the local node is fast enough to lead. */
public interface NodeHealth {
    /** While true, the node's leaders step down and its replicas do not campaign. */
    boolean isDiskStalled();

    /** While true, the node's replicas campaign later than their peers. */
    boolean avoidsLeadership();

    /** Creates the observer of one term of leadership over {@code stateMachine}. */
    CommitObserver createCommitObserver(StateMachine stateMachine);

    /** Sees the progress of one leader's proposals. */
    interface CommitObserver {
        default void onProposed(long index) {}

        default void onApplied(long index) {}

        /** Called on each tick of a busy leader, with the replicators of the other voters. */
        default void onTick(List<Replicator> voters) {}
    }
}

package io.callswitch.replication.raft;

/** Judges whether the local node is fast enough to lead. */
public interface NodeHealth {
    /** While true, the node's leaders step down and its replicas do not campaign. */
    boolean isDiskStalled();

    /** While true, the node's replicas campaign later than their peers. */
    boolean avoidsLeadership();
}

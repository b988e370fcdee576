package io.callswitch.replication.raft;

/** The decisions that affect only the speed and the cost of replication. No safety argument depends on them. */
public interface Policies {

    Relaying createRelaying(GroupContext group);

    NodeHealth getHealth();
}

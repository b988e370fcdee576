package io.callswitch.replication.raft;

import io.callswitch.replication.StateMachine;

/** The decisions that affect only the speed and the cost of replication. No safety argument depends on them. */
public interface Policies {

    Pacing getPacing(StateMachine stateMachine);

    Relaying createRelaying(GroupContext group);

    NodeHealth getHealth();
}

package io.callswitch.replication;

import io.callswitch.replication.health.LocalHealth;
import io.callswitch.replication.pacing.ImmediatePacing;
import io.callswitch.replication.pacing.RoundPacing;
import io.callswitch.replication.raft.GroupContext;
import io.callswitch.replication.raft.Pacing;
import io.callswitch.replication.raft.Policies;
import io.callswitch.replication.raft.Relaying;
import io.callswitch.replication.relay.TreeRelaying;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;

/** The pacing, relaying and health rules that one node's replicas use. */
final class NodePolicies implements Policies {
    private final LocalHealth health;
    private final Pacing roundPacing;
    private final Pacing immediatePacing;

    NodePolicies(Scheduler scheduler, Storage storage, ReplicationSettings settings) {
        this.roundPacing = new RoundPacing(scheduler, storage);
        this.immediatePacing = new ImmediatePacing(scheduler, storage);
        this.health = new LocalHealth(storage, settings.timing().diskStallMicros());
    }

    @Override
    public Pacing getPacing(StateMachine stateMachine) {
        return stateMachine.needsImmediateCommits() ? immediatePacing : roundPacing;
    }

    @Override
    public Relaying createRelaying(GroupContext group) {
        return new TreeRelaying(group);
    }

    @Override
    public LocalHealth getHealth() {
        return health;
    }
}

package io.callswitch.replication;

import io.callswitch.replication.health.LocalHealth;
import io.callswitch.replication.raft.GroupContext;
import io.callswitch.replication.raft.Policies;
import io.callswitch.replication.raft.Relaying;
import io.callswitch.replication.relay.TreeRelaying;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;

/** The relaying and health rules that one node's replicas use. */
final class NodePolicies implements Policies {
    private final LocalHealth health;

    NodePolicies(Scheduler scheduler, Storage storage, ReplicationSettings settings) {
        this.health = new LocalHealth(scheduler, storage, settings.timing().diskStallMicros());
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

package io.callswitch.shard.owner;

import io.callswitch.protocol.ClusterView;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.publication.FeedChannel;
import io.callswitch.shard.state.EntryEncoder;
import io.callswitch.shard.trunk.TrunkEndpoint;

/** What all shard owners of one node share. */
public record NodeContext(
        String nodeId,
        Scheduler scheduler,
        Replication replication,
        ClusterView cluster,
        ShardSettings settings,
        OwnerCounters counters,
        EntryEncoder encoder,
        JoinChannel joins,
        TrunkEndpoint trunks,
        FeedChannel feed,
        NodeBudget budget) {

    /** Returns whether this node may propose call entries and answer reads. */
    public boolean isServing() {
        return cluster.isOnline() && (!cluster.isDraining() || cluster.isHandingOff());
    }

    long getMonotonicMicros() {
        return scheduler.getMonotonicMicros();
    }

    long getWallMicros() {
        return replication.getClusterTimeMicros();
    }

    void incrementCounter(OwnerCounters.Name name) {
        counters.incrementCounter(name);
    }
}

package io.callswitch.shard.owner;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.owner.budget.NodeBudget;
import io.callswitch.shard.owner.join.JoinChannel;
import io.callswitch.shard.publication.FeedChannel;
import io.callswitch.shard.tenant.LoopLeases;
import io.callswitch.shard.trunk.TrunkEndpoint;

/** What all shard owners of one loop share. */
public record SwitchContext(
        String nodeId,
        Scheduler scheduler,
        LeaderView replication,
        ClusterView cluster,
        PeerFormats formats,
        ShardSettings settings,
        OwnerCounters counters,
        WireWriter eventBuffer,
        WireWriter entryBuffer,
        ShardStages stages,
        ActionClock actionClock,
        JoinChannel joins,
        TrunkEndpoint trunks,
        FeedChannel feed,
        NodeBudget budget,
        LoopLeases leases) {

    /** Returns whether this node may propose call entries and answer reads. */
    public boolean isServing() {
        return cluster.isOnline() && (!cluster.isDraining() || cluster.isHandingOff());
    }

    public long getMonotonicMicros() {
        return scheduler.getMonotonicMicros();
    }

    public long getWallMicros() {
        return replication.getClusterTimeMicros();
    }

    public void incrementCounter(OwnerCounters.Name name) {
        counters.incrementCounter(name);
    }
}

package io.callswitch.replication.raft;

import io.callswitch.replication.ReplicationSettings;
import io.callswitch.replication.peer.LeaderDirectory;
import io.callswitch.replication.peer.Liveness;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.peer.PeerExchange;
import io.callswitch.replication.peer.PeerOutbox;
import io.callswitch.replication.peer.PeerTable;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.Storage;
import java.util.EnumMap;
import java.util.Map;

/** What the replicas of one node share. */
public final class NodeContext {
    private static final int MAX_CATCH_UP_READS = 4;
    private static final int MAX_REPLAY_READS = 8;
    private static final int MAX_SNAPSHOT_TRANSFERS = 3;

    public final ReplicationSettings settings;
    public final PeerTable peers;
    final String nodeId;
    public final Scheduler scheduler;
    final Storage storage;

    final PeerOutbox outbox;
    final LeaderDirectory directory;
    final Liveness liveness;
    final ReplicaScheduler replicaScheduler;
    final Policies policies;
    final NodeHealth health;
    final PeerFormats formats;
    final JobQueue snapshotJobs;
    final JobQueue snapshotTransfers;
    final JobQueue catchUpReads;
    final JobQueue replayReads;
    final CatchUpBudget catchUpBudget;

    int replicaCount;
    /** The time before which no follower reads its log to apply it. */
    long followerReplayMicros = Long.MIN_VALUE;

    private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);

    NodeContext(
            Environment environment,
            Storage storage,
            ReplicationSettings settings,
            PeerExchange exchange,
            Policies policies) {
        this.nodeId = environment.nodeId();
        this.scheduler = environment.scheduler();
        this.storage = storage;
        this.settings = settings;
        this.peers = exchange.getPeers();
        this.outbox = exchange.getOutbox();
        this.directory = exchange.getDirectory();
        this.liveness = exchange.getLiveness();
        this.replicaScheduler =
                new ReplicaScheduler(scheduler, settings.timing().tickMicros());
        this.policies = policies;
        this.health = policies.getHealth();
        this.formats = environment.network().getFormats();
        this.snapshotJobs = new JobQueue(scheduler, 1, settings.snapshots().spacingMicros());
        this.snapshotTransfers = new JobQueue(scheduler, MAX_SNAPSHOT_TRANSFERS, 0);
        this.catchUpReads = new JobQueue(scheduler, MAX_CATCH_UP_READS, 0);
        this.replayReads = new JobQueue(scheduler, MAX_REPLAY_READS, 0);
        this.catchUpBudget = new CatchUpBudget(scheduler);
        for (Counter counter : Counter.values()) {
            environment
                    .metrics()
                    .registerCounter(
                            counter.getMetricName(), counter.getHelp(), () -> counts.getOrDefault(counter, 0L));
        }
        environment
                .metrics()
                .registerGauge(
                        "replication_active_groups",
                        "Local replicas that are not idle.",
                        replicaScheduler::getActiveCount);
    }

    public void incrementCounter(Counter counter) {
        counts.merge(counter, 1L, Long::sum);
    }

    boolean isLocal(GroupMember member) {
        return member.getStorageId() == storage.getStorageId()
                && member.getNodeId().equals(nodeId);
    }

    /** Returns the storage id under which a node is reachable, or 0 if it is unreachable. */
    long getReachableStorageId(String memberNodeId) {
        if (memberNodeId.equals(nodeId)) {
            return storage.getStorageId();
        }
        Peer peer = peers.findPeer(memberNodeId);
        return peer != null && peer.isReachable() ? peer.getStorageId() : 0;
    }

    boolean isReachable(GroupMember member) {
        return getReachableStorageId(member.getNodeId()) == member.getStorageId();
    }
}

package io.callswitch.phones;

import io.callswitch.protocol.proto.ShardOwnership;
import io.callswitch.protocol.proto.TrunkHeartbeat;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A trunk's connections to the switch nodes: which node owns which shard, and one batch per node and cycle. */
final class TrunkLinks {
    static final Channel<TrunkMessage> CHANNEL = new Channel<>(Channel.Id.TRUNK, TrunkMessage.parser());

    private static final int MAX_SIGNALS_PER_MESSAGE = 128;

    private static final int MAX_UNANSWERED_HEARTBEATS = 2;
    private static final int MAX_ACKS_PER_MESSAGE = 1024;

    private final Scheduler scheduler;
    private final Network network;
    private final List<String> nodeIds;
    private final TrunkHeartbeat heartbeat;
    private final Map<Integer, Owner> ownersByShard = new HashMap<>();
    private final Map<String, TrunkMessage.Builder> batches = new LinkedHashMap<>();
    private final Map<String, Integer> unansweredHeartbeats = new HashMap<>();
    private final Map<String, TrunkMessage.Builder> delayedAcks = new LinkedHashMap<>();
    private final long ackDelayMicros;
    private final CycleEndTask flushTask;

    TrunkLinks(Scheduler scheduler, Network network, Collection<String> nodeIds, long ackDelayMicros) {
        this.ackDelayMicros = ackDelayMicros;
        this.scheduler = scheduler;
        this.network = network;
        this.nodeIds = new ArrayList<>(nodeIds);
        heartbeat = TrunkHeartbeat.newBuilder()
                .setInstanceId(scheduler.getRandom().nextLong())
                .build();
        flushTask = new CycleEndTask(scheduler, () -> flushBatches(batches));
    }

    long getInstanceId() {
        return heartbeat.getInstanceId();
    }

    TrunkMessage.Builder obtainBatch(String nodeId) {
        flushTask.requestRun();
        TrunkMessage.Builder batch = batches.computeIfAbsent(nodeId, _ -> TrunkMessage.newBuilder());
        if (batch.getSignalsCount() >= MAX_SIGNALS_PER_MESSAGE) {
            network.send(nodeId, CHANNEL, batch.build());
            batch.clear();
        }
        return batch;
    }

    /** Nothing waits for an acknowledgment, so many share one message and one wake-up of the node. */
    TrunkMessage.Builder obtainDelayedAcks(String nodeId) {
        if (delayedAcks.isEmpty()) {
            scheduler.schedule(ackDelayMicros, () -> flushBatches(delayedAcks));
        }
        TrunkMessage.Builder batch = delayedAcks.computeIfAbsent(nodeId, _ -> TrunkMessage.newBuilder());
        if (batch.getDirectiveAcksCount() + batch.getDirectiveBatchAcksCount() >= MAX_ACKS_PER_MESSAGE) {
            network.send(nodeId, CHANNEL, batch.build());
            batch.clear();
        }
        return batch;
    }

    void sendHeartbeats() {
        for (String nodeId : nodeIds) {
            unansweredHeartbeats.merge(nodeId, 1, Integer::sum);
            sendHeartbeat(nodeId);
        }
    }

    void onMessageReceived(String nodeId) {
        unansweredHeartbeats.remove(nodeId);
    }

    void sendHeartbeat(String nodeId) {
        obtainBatch(nodeId).setHeartbeat(heartbeat);
    }

    void addNode(String nodeId, String address) {
        network.addPeer(nodeId, address);
        if (!nodeIds.contains(nodeId)) {
            nodeIds.add(nodeId);
        }
    }

    /** Returns the shard's owner if it is known and connected, and otherwise any node. */
    String selectOwner(int shard) {
        Owner owner = ownersByShard.get(shard);
        return owner != null && isUsable(owner.nodeId) ? owner.nodeId : selectRandomNode();
    }

    String selectRandomNode() {
        int firstIndex = scheduler.getRandom().nextInt(nodeIds.size());
        for (int step = 0; step < nodeIds.size(); step++) {
            String nodeId = nodeIds.get((firstIndex + step) % nodeIds.size());
            if (isUsable(nodeId)) {
                return nodeId;
            }
        }
        return nodeIds.get(firstIndex);
    }

    /** Returns the shards that have a new epoch. */
    BitSet updateOwnership(String nodeId, ShardOwnership ownership) {
        BitSet movedShards = new BitSet();
        for (int index = 0; index < ownership.getShardsCount(); index++) {
            int shard = ownership.getShards(index);
            Owner owner = ownersByShard.get(shard);
            if (owner == null || ownership.getEpochs(index) > owner.epoch) {
                ownersByShard.put(shard, new Owner(nodeId, ownership.getEpochs(index)));
                movedShards.set(shard);
            }
        }
        return movedShards;
    }

    private boolean isUsable(String nodeId) {
        return network.isWritable(nodeId) && unansweredHeartbeats.getOrDefault(nodeId, 0) <= MAX_UNANSWERED_HEARTBEATS;
    }

    private void flushBatches(Map<String, TrunkMessage.Builder> batchesByNodeId) {
        batchesByNodeId.forEach((nodeId, batch) -> network.send(nodeId, CHANNEL, batch.build()));
        batchesByNodeId.clear();
    }

    private record Owner(String nodeId, long epoch) {}
}

package io.callswitch.trunkclient;

import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.InstanceStatus;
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
public final class TrunkLinks {
    public static final Channel<TrunkMessage> CHANNEL = new Channel<>(Channel.Id.TRUNK, TrunkMessage.parser());

    private static final int MAX_SIGNALS_PER_MESSAGE = 128;

    private static final int MAX_UNANSWERED_HEARTBEATS = 2;
    private static final int MAX_ACKS_PER_MESSAGE = 1024;

    /** A node that has been silent for longer may be down, or only idle. */
    private static final long MAX_LOCAL_SILENCE_MICROS = 400_000;

    private final Scheduler scheduler;
    private final Network network;
    private final List<String> nodeIds;
    private final long instanceId;
    private final Map<Integer, Owner> ownersByShard = new HashMap<>();
    private final Map<String, TrunkMessage.Builder> batches = new LinkedHashMap<>();
    private final Map<String, Integer> unansweredHeartbeats = new HashMap<>();
    private final Map<String, TrunkMessage.Builder> delayedAcks = new LinkedHashMap<>();
    private final long ackDelayMicros;
    private final String site;

    /** The time of the last message from each node of {@code site}. */
    private final Map<String, Long> localMessageMicros = new LinkedHashMap<>();

    private final CycleEndTask flushTask;

    TrunkLinks(Scheduler scheduler, Network network, Collection<String> nodeIds, TrunkSettings settings) {
        this.ackDelayMicros = settings.ackDelayMicros();
        this.site = settings.site();
        this.scheduler = scheduler;
        this.network = network;
        this.nodeIds = new ArrayList<>(nodeIds);
        instanceId = InstanceKey.createId(settings.instanceName(), scheduler.getRandom());
        flushTask = new CycleEndTask(scheduler, () -> flushBatches(batches));
    }

    long getInstanceId() {
        return instanceId;
    }

    boolean knowsNode(String nodeId) {
        return nodeIds.contains(nodeId);
    }

    TrunkMessage.Builder obtainBatch(String nodeId) {
        flushTask.requestRun();
        TrunkMessage.Builder batch = batches.computeIfAbsent(nodeId, _ -> TrunkMessage.newBuilder());
        if (batch.getSignalsCount() + batch.getHandoffsCount() >= MAX_SIGNALS_PER_MESSAGE) {
            sendBatch(nodeId, batch);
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
            sendBatch(nodeId, batch);
            batch.clear();
        }
        return batch;
    }

    void sendHeartbeats(InstanceStatus status) {
        for (String nodeId : nodeIds) {
            unansweredHeartbeats.merge(nodeId, 1, Integer::sum);
            sendHeartbeat(nodeId, status);
        }
    }

    void onMessageReceived(String nodeId) {
        unansweredHeartbeats.remove(nodeId);
        localMessageMicros.replace(nodeId, scheduler.getMonotonicMicros());
    }

    /** Sends a change of {@code status} at once, with the acknowledgments that wait. */
    void announceStatus(InstanceStatus status) {
        flushBatches(delayedAcks);
        nodeIds.forEach(nodeId -> sendHeartbeat(nodeId, status));
    }

    void sendHeartbeat(String nodeId, InstanceStatus status) {
        obtainBatch(nodeId)
                .setHeartbeat(TrunkHeartbeat.newBuilder().setInstanceId(instanceId))
                .setStatus(status);
    }

    void addNode(ClusterNode node) {
        String nodeId = node.getId();
        network.addPeer(nodeId, node.getPeerAddress());
        if (Sites.getSite(node).equals(site)) {
            localMessageMicros.putIfAbsent(nodeId, Long.MIN_VALUE);
        } else {
            localMessageMicros.remove(nodeId);
        }
        if (!nodeIds.contains(nodeId)) {
            nodeIds.add(nodeId);
        }
    }

    /** Returns the shard's owner if it is known and connected, and otherwise a node that forwards. */
    String selectOwner(int shard) {
        Owner owner = ownersByShard.get(shard);
        return owner != null && isUsable(owner.nodeId) ? owner.nodeId : selectLocalNode();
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

    /** Prefers a running node of the trunk's site, since a node of a third site would add a long hop. */
    private String selectLocalNode() {
        long minMessageMicros = scheduler.getMonotonicMicros() - MAX_LOCAL_SILENCE_MICROS;
        List<String> localIds = localMessageMicros.entrySet().stream()
                .filter(local -> local.getValue() >= minMessageMicros && isUsable(local.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        return localIds.isEmpty()
                ? selectRandomNode()
                : localIds.get(scheduler.getRandom().nextInt(localIds.size()));
    }

    private boolean isUsable(String nodeId) {
        return network.isWritable(nodeId) && unansweredHeartbeats.getOrDefault(nodeId, 0) <= MAX_UNANSWERED_HEARTBEATS;
    }

    private void flushBatches(Map<String, TrunkMessage.Builder> batchesByNodeId) {
        batchesByNodeId.forEach(this::sendBatch);
        batchesByNodeId.clear();
    }

    private void sendBatch(String nodeId, TrunkMessage.Builder batch) {
        network.send(nodeId, CHANNEL, batch.setInstanceId(instanceId).build());
    }

    private record Owner(String nodeId, long epoch) {}
}

package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.client.model.Event;
import io.callswitch.protocol.CallIds;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** For each second and switch node, the highest latency of the actions that do not involve that node. */
final class OtherCallsStalls {
    /** How long a call involves a node after the node's ownership, or after a join with one of its calls. */
    private static final long INVOLVEMENT_MICROS = RunClock.toMicros(30);

    private static final int UNKNOWN_NODE = -1;

    private final List<String> nodeIds;
    private final Map<String, Integer> nodeIndexesById = new HashMap<>();
    private final Int2ObjectMap<Ownership> ownershipsByShard = new Int2ObjectOpenHashMap<>();
    private final SequencedMap<String, Successor> successorsByCallId = new LinkedHashMap<>();
    private final Int2ObjectMap<Second> seconds = new Int2ObjectOpenHashMap<>();

    private record Successor(long createdMicros, BitSet sourceNodes) {}

    /** A shard's present owner, and when each earlier one lost it. */
    private static final class Ownership {
        final Map<Integer, Long> endMicrosByNode = new HashMap<>();
        int ownerIndex = UNKNOWN_NODE;
    }

    private final class Second {
        final long[] stallMicrosByNode = new long[nodeIds.size()];
        long minStallMicros;
    }

    /** A node's index in {@code nodeIds} is its entry node index. */
    OtherCallsStalls(List<String> nodeIds) {
        this.nodeIds = nodeIds;
        nodeIds.forEach(nodeId -> nodeIndexesById.put(nodeId, nodeIndexesById.size()));
    }

    void recordOwner(String callId, String ownerId, long nowMicros) {
        Ownership ownership = getOwnership(callId);
        int ownerIndex = nodeIndexesById.getOrDefault(ownerId, UNKNOWN_NODE);
        if (ownership.ownerIndex != ownerIndex && ownership.ownerIndex != UNKNOWN_NODE) {
            ownership.endMicrosByNode.put(ownership.ownerIndex, nowMicros);
        }
        ownership.ownerIndex = ownerIndex;
    }

    /** Follows a join or split, because a successor's events wait for those of its sources. */
    void recordSuccessors(List<String> sourceIds, List<String> targetIds, long nowMicros) {
        var successor = new Successor(nowMicros, new BitSet());
        sourceIds.forEach(sourceId -> successor.sourceNodes.or(findInvolvedNodes(sourceId, nowMicros)));
        targetIds.forEach(targetId -> successorsByCallId.put(targetId, successor));
        while (!successorsByCallId.isEmpty()
                && successorsByCallId.firstEntry().getValue().createdMicros < nowMicros - INVOLVEMENT_MICROS) {
            successorsByCallId.pollFirstEntry();
        }
    }

    /** Parses {@code event} only if its latency can raise a stall. */
    void recordAction(Event event, long actionTag, long nowMicros) {
        long scheduledMicros = ActionTagCodec.getScheduledMicros(actionTag);
        long latencyMicros = nowMicros - scheduledMicros;
        Second second = getSecond(RunClock.toSecondIndex(scheduledMicros));
        if (latencyMicros <= second.minStallMicros) {
            return;
        }
        var fields = new EventFields(event);
        BitSet involvedNodes = findInvolvedNodes(fields.getCallId(), scheduledMicros);
        int ownerIndex = nodeIndexesById.getOrDefault(fields.getOwner(), UNKNOWN_NODE);
        second.minStallMicros = Long.MAX_VALUE;
        for (int index = 0; index < nodeIds.size(); index++) {
            if (index != ActionTagCodec.getEntryNodeIndex(actionTag)
                    && index != ownerIndex
                    && !involvedNodes.get(index)) {
                second.stallMicrosByNode[index] = Math.max(second.stallMicrosByNode[index], latencyMicros);
            }
            second.minStallMicros = Math.min(second.minStallMicros, second.stallMicrosByNode[index]);
        }
    }

    /** Returns the stall in milliseconds by node id, for the actions scheduled in the given seconds. */
    Map<String, Double> getStalls(int firstSecond, int lastSecond) {
        Map<String, Double> stalls = new LinkedHashMap<>();
        for (int second = firstSecond; second <= lastSecond; second++) {
            for (int index = 0; index < nodeIds.size(); index++) {
                stalls.merge(nodeIds.get(index), getSecond(second).stallMicrosByNode[index] / 1e3, Math::max);
            }
        }
        return stalls;
    }

    private BitSet findInvolvedNodes(String callId, long timeMicros) {
        var involvedNodes = new BitSet();
        Successor successor = successorsByCallId.get(callId);
        if (successor != null && successor.createdMicros >= timeMicros - INVOLVEMENT_MICROS) {
            involvedNodes.or(successor.sourceNodes);
        }
        Ownership ownership = getOwnership(callId);
        if (ownership.ownerIndex != UNKNOWN_NODE) {
            involvedNodes.set(ownership.ownerIndex);
        }
        ownership.endMicrosByNode.forEach((nodeIndex, endMicros) -> {
            if (endMicros > timeMicros - INVOLVEMENT_MICROS) {
                involvedNodes.set(nodeIndex);
            }
        });
        return involvedNodes;
    }

    private Ownership getOwnership(String callId) {
        return ownershipsByShard.computeIfAbsent(CallIds.parseShard(callId), _ -> new Ownership());
    }

    private Second getSecond(int secondIndex) {
        return seconds.computeIfAbsent(secondIndex, _ -> new Second());
    }
}

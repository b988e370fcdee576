package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.EventType;
import io.callswitch.protocol.CallIds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** For each second and switch node, the highest latency of the actions that do not involve that node. */
final class OtherCallsStalls {
    /** How long a call involves a node after the node's ownership, or after a join with one of its calls. */
    private static final long INVOLVEMENT_MICROS = RunClock.toMicros(30);

    private final List<String> nodeIds;
    private final Map<Integer, Map<String, Long>> ownershipEndsByShard = new HashMap<>();
    private final SequencedMap<String, Successor> successorsByCallId = new LinkedHashMap<>();
    private final Map<Integer, Second> seconds = new HashMap<>();

    private record Successor(long createdMicros, Set<String> sourceNodeIds) {}

    private final class Second {
        final long[] stallMicrosByNode = new long[nodeIds.size()];
        long minStallMicros;
    }

    /** A node's index in {@code nodeIds} is its entry node index. */
    OtherCallsStalls(List<String> nodeIds) {
        this.nodeIds = nodeIds;
    }

    /** Follows owners, and also joins and splits, because a successor's events wait for those of its sources. */
    void recordCallEvent(Event event, long nowMicros) {
        Map<String, Long> ownershipEnds = getOwnershipEnds(event.getCallId());
        ownershipEnds.replaceAll((_, endMicros) -> Math.min(endMicros, nowMicros));
        ownershipEnds.put(event.getOwner(), Long.MAX_VALUE);
        if (event.getType() == EventType.CALL_JOINED || event.getType() == EventType.CALL_SPLIT) {
            var successor = new Successor(nowMicros, new HashSet<>());
            event.getSources()
                    .forEach(source -> successor.sourceNodeIds.addAll(findInvolvedNodes(source.callId(), nowMicros)));
            event.getTargets().forEach(target -> successorsByCallId.put(target.callId(), successor));
        }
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
        Set<String> involvedIds = findInvolvedNodes(event.getCallId(), scheduledMicros);
        involvedIds.add(event.getOwner());
        for (int index = 0; index < nodeIds.size(); index++) {
            if (index != ActionTagCodec.getEntryNodeIndex(actionTag) && !involvedIds.contains(nodeIds.get(index))) {
                second.stallMicrosByNode[index] = Math.max(second.stallMicrosByNode[index], latencyMicros);
            }
        }
        second.minStallMicros = Arrays.stream(second.stallMicrosByNode).min().orElseThrow();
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

    private Set<String> findInvolvedNodes(String callId, long timeMicros) {
        Successor successor = successorsByCallId.get(callId);
        Set<String> involvedIds = new HashSet<>(successor == null ? Set.of() : successor.sourceNodeIds);
        getOwnershipEnds(callId).forEach((nodeId, endMicros) -> {
            if (endMicros > timeMicros - INVOLVEMENT_MICROS) {
                involvedIds.add(nodeId);
            }
        });
        return involvedIds;
    }

    private Map<String, Long> getOwnershipEnds(String callId) {
        return ownershipEndsByShard.computeIfAbsent(CallIds.parseShard(callId), _ -> new HashMap<>());
    }

    private Second getSecond(int secondIndex) {
        return seconds.computeIfAbsent(secondIndex, _ -> new Second());
    }
}

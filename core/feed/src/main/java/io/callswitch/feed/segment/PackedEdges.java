package io.callswitch.feed.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.feed.proto.LineageState.Edge;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;

/**
 * The joins and splits of earlier segments. A filter may name any ancestor of a live call, so they accumulate for as long as a
 * lineage lives. Each is therefore only three pairs of longs: its sources' call keys, the hashes of their interaction ids, and its
 * targets' call keys. A pair with one member repeats it.
 */
final class PackedEdges {
    private static final int SOURCES = 0;
    private static final int INTERACTIONS = 2;
    private static final int TARGETS = 4;
    private static final int EDGE_LENGTH = 6;

    private PackedEdges() {}

    /** Returns the edges of {@code state} that lead to one of {@code liveCallIds}, all packed. */
    static LineageState.Builder packRequiredEdges(LineageState state, Collection<String> liveCallIds) {
        LineageState.Builder unpacked = LineageState.newBuilder();
        for (Edge edge : state.getEdgesList()) {
            addPair(unpacked, edge.getSourceCallIdsList(), CallKeys::toCallKey);
            addPair(unpacked, edge.getSourceInteractionIdsList(), PackedEdges::hashInteractionId);
            addPair(unpacked, edge.getTargetCallIdsList(), CallKeys::toCallKey);
        }
        LineageState later = unpacked.build();
        LongSet requiredKeys = toCallKeys(liveCallIds);
        BitSet laterTargets = findRequiredTargets(later, requiredKeys);
        LineageState.Builder packed = LineageState.newBuilder();
        copyEdges(state, findRequiredTargets(state, requiredKeys), packed);
        copyEdges(later, laterTargets, packed);
        return packed;
    }

    /** Returns the calls that {@code callIds}, and sources with one of {@code interactionIds}, have become after the packed edges. */
    static Set<String> findSuccessors(LineageState state, List<String> callIds, List<String> interactionIds) {
        LongSet callKeys = toCallKeys(callIds);
        LongSet hashes = LongOpenHashSet.toSet(interactionIds.stream().mapToLong(PackedEdges::hashInteractionId));
        int length = callKeys.isEmpty() && hashes.isEmpty() ? 0 : state.getPackedEdgesCount();
        for (int start = 0; start < length; start += EDGE_LENGTH) {
            boolean followed = false;
            for (int member = 0; member < 2; member++) {
                followed |= callKeys.remove(state.getPackedEdges(start + SOURCES + member));
                followed |= hashes.contains(state.getPackedEdges(start + INTERACTIONS + member));
            }
            if (followed) {
                callKeys.add(state.getPackedEdges(start + TARGETS));
                callKeys.add(state.getPackedEdges(start + TARGETS + 1));
            }
        }
        Set<String> successorIds = new LinkedHashSet<>();
        callKeys.forEach(callKey -> successorIds.add(CallKeys.toCallId(callKey)));
        return successorIds;
    }

    /** Returns the indexes of the required targets, and replaces each of them in {@code requiredKeys} with its sources. */
    private static BitSet findRequiredTargets(LineageState state, LongSet requiredKeys) {
        var indexes = new BitSet();
        for (int start = state.getPackedEdgesCount() - EDGE_LENGTH; start >= 0; start -= EDGE_LENGTH) {
            for (int index = start + TARGETS; index < start + EDGE_LENGTH; index++) {
                if (requiredKeys.remove(state.getPackedEdges(index))) {
                    indexes.set(index);
                    requiredKeys.add(state.getPackedEdges(start + SOURCES));
                    requiredKeys.add(state.getPackedEdges(start + SOURCES + 1));
                }
            }
        }
        return indexes;
    }

    private static void copyEdges(LineageState state, BitSet requiredTargets, LineageState.Builder output) {
        for (int first = TARGETS; first < state.getPackedEdgesCount(); first += EDGE_LENGTH) {
            int second = first + 1;
            if (requiredTargets.get(first) || requiredTargets.get(second)) {
                for (int index = first - TARGETS; index < first; index++) {
                    output.addPackedEdges(state.getPackedEdges(index));
                }
                output.addPackedEdges(state.getPackedEdges(requiredTargets.get(first) ? first : second))
                        .addPackedEdges(state.getPackedEdges(requiredTargets.get(second) ? second : first));
            }
        }
    }

    private static void addPair(LineageState.Builder output, List<String> ids, ToLongFunction<String> toKey) {
        output.addPackedEdges(toKey.applyAsLong(ids.getFirst())).addPackedEdges(toKey.applyAsLong(ids.getLast()));
    }

    private static LongSet toCallKeys(Collection<String> callIds) {
        return LongOpenHashSet.toSet(
                callIds.stream().filter(CallKeys::hasCallKey).mapToLong(CallKeys::toCallKey));
    }

    /** Part of the file format. */
    private static long hashInteractionId(String interactionId) {
        return UUID.nameUUIDFromBytes(interactionId.getBytes(UTF_8)).getLeastSignificantBits();
    }
}

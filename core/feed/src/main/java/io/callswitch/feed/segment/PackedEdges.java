package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.codec.WireRelatedCall;
import io.callswitch.feed.proto.LineageState;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Joins and splits, in offset order. A filter may name any ancestor of a live call, so they accumulate for as long as a
 * lineage lives. Each is therefore only three pairs of longs: its sources' call keys, the hashes of their interaction ids, and its
 * targets' call keys. A pair with one member repeats it.
 */
final class PackedEdges {
    private static final int SOURCES = 0;
    private static final int INTERACTIONS = 2;
    private static final int TARGETS = 4;
    private static final int EDGE_LENGTH = 6;

    private final LongArrayList values = new LongArrayList();

    /** The end of the edges that precede the segment. The calls that they close are of no interest to its readers. */
    private int inheritedLength;

    static PackedEdges decodeEdges(LineageState state) {
        var edges = new PackedEdges();
        edges.addEncoded(state.getPackedEdges());
        edges.inheritedLength = edges.values.size();
        for (LineageState.Edge edge : state.getEdgesList()) {
            edges.addPair(edge.getSourceCallIdsList(), CallKeys::toCallKey);
            edges.addPair(edge.getSourceInteractionIdsList(), PackedEdges::hashInteractionId);
            edges.addPair(edge.getTargetCallIdsList(), CallKeys::toCallKey);
        }
        edges.addEncoded(state.getSegmentEdges());
        return edges;
    }

    void addEdge(List<WireRelatedCall> sources, List<WireRelatedCall> targets) {
        addPair(sources, WireRelatedCall::getCallKey);
        addPair(sources, source -> hashInteractionId(source.getInteractionId()));
        addPair(targets, WireRelatedCall::getCallKey);
    }

    ByteString encodeEdges() {
        return encodeRange(values.elements(), 0, values.size());
    }

    /** Returns the edges before the only one of {@code boundary}, or all edges if none equals it. */
    ByteString encodeEdgesBefore(PackedEdges boundary) {
        int end = 0;
        while (end < values.size() && !values.subList(end, end + EDGE_LENGTH).equals(boundary.values)) {
            end += EDGE_LENGTH;
        }
        return encodeRange(values.elements(), 0, end);
    }

    /** Returns the edges that lead to one of {@code liveKeys}, each with only the targets that do. */
    ByteString encodeRequiredEdges(LongOpenHashSet liveKeys) {
        LongSet requiredKeys = liveKeys.clone();
        long[] edges = values.toLongArray();
        int keptStart = edges.length;
        for (int start = edges.length - EDGE_LENGTH; start >= 0; start -= EDGE_LENGTH) {
            long firstTarget = edges[start + TARGETS];
            long secondTarget = edges[start + TARGETS + 1];
            boolean firstRequired = requiredKeys.remove(firstTarget);
            boolean secondRequired = requiredKeys.remove(secondTarget);
            if (firstRequired || secondRequired) {
                requiredKeys.add(edges[start + SOURCES]);
                requiredKeys.add(edges[start + SOURCES + 1]);
                keptStart -= EDGE_LENGTH;
                System.arraycopy(edges, start, edges, keptStart, TARGETS);
                edges[keptStart + TARGETS] = firstRequired ? firstTarget : secondTarget;
                edges[keptStart + TARGETS + 1] = secondRequired ? secondTarget : firstTarget;
            }
        }
        return encodeRange(edges, keptStart, edges.length);
    }

    /** Returns the calls that were passed to {@link #encodeRequiredEdges} for the inherited edges. */
    LongOpenHashSet findInheritedLiveKeys() {
        var liveKeys = new LongOpenHashSet();
        for (int start = 0; start < inheritedLength; start += EDGE_LENGTH) {
            for (int member = 0; member < 2; member++) {
                liveKeys.remove(values.getLong(start + SOURCES + member));
                liveKeys.add(values.getLong(start + TARGETS + member));
            }
        }
        return liveKeys;
    }

    /**
     * Returns the calls that {@code callIds}, and sources with one of {@code interactionIds}, have become by the segment's start or
     * within it. One pass finds them all, because an edge follows the edges that created its sources.
     */
    Set<String> findSuccessors(List<String> callIds, List<String> interactionIds) {
        LongSet callKeys = LongOpenHashSet.toSet(
                callIds.stream().filter(CallKeys::hasCallKey).mapToLong(CallKeys::toCallKey));
        LongSet hashes = LongOpenHashSet.toSet(interactionIds.stream().mapToLong(PackedEdges::hashInteractionId));
        int length = callKeys.isEmpty() && hashes.isEmpty() ? 0 : values.size();
        for (int start = 0; start < length; start += EDGE_LENGTH) {
            boolean followed = false;
            for (int member = 0; member < 2; member++) {
                long sourceKey = values.getLong(start + SOURCES + member);
                followed |= start < inheritedLength ? callKeys.remove(sourceKey) : callKeys.contains(sourceKey);
                followed |= hashes.contains(values.getLong(start + INTERACTIONS + member));
            }
            if (followed) {
                callKeys.add(values.getLong(start + TARGETS));
                callKeys.add(values.getLong(start + TARGETS + 1));
            }
        }
        Set<String> successorIds = new LinkedHashSet<>();
        callKeys.forEach(callKey -> successorIds.add(CallKeys.toCallId(callKey)));
        return successorIds;
    }

    private void addEncoded(ByteString encoded) {
        LongBuffer source =
                encoded.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        int start = values.size();
        values.size(start + source.remaining());
        source.get(values.elements(), start, source.remaining());
    }

    private <T> void addPair(List<T> members, ToLongFunction<T> toValue) {
        values.add(toValue.applyAsLong(members.getFirst()));
        values.add(toValue.applyAsLong(members.getLast()));
    }

    private static ByteString encodeRange(long[] edges, int start, int end) {
        ByteBuffer encoded = ByteBuffer.allocate((end - start) * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        encoded.asLongBuffer().put(edges, start, end - start);
        return UnsafeByteOperations.unsafeWrap(encoded.array());
    }

    /** Part of the file format. */
    private static long hashInteractionId(String interactionId) {
        long hash = interactionId.length();
        for (int index = 0; index < interactionId.length(); index++) {
            hash = HashCommon.mix(hash) + interactionId.charAt(index);
        }
        return hash;
    }
}

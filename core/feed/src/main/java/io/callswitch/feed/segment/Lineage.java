package io.callswitch.feed.segment;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.WireRelatedCall;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.feed.proto.LineageState.Edge;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The joins and splits of one segment, and the ancestry of the calls that were live when it began. */
final class Lineage {
    private static final int FORMAT_VERSION = 3;

    private final LineageState packedEdges;
    private final List<Edge> edges;
    private final LongSet liveTargetKeys = new LongOpenHashSet();

    Lineage() {
        this(LineageState.getDefaultInstance());
    }

    private Lineage(LineageState state) {
        packedEdges = state.toBuilder().clearEdges().clearLiveTargetCallIds().build();
        edges = new ArrayList<>(state.getEdgesList());
        state.getLiveTargetCallIdsList().forEach(callId -> liveTargetKeys.add(CallKeys.toCallKey(callId)));
    }

    static Lineage restoreLineage(Checkpoint checkpoint) {
        if (checkpoint.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("The segment that begins at offset " + checkpoint.getFirstOffset()
                    + " has format version " + checkpoint.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        return new Lineage(checkpoint.getLineage());
    }

    /** One pass finds every descendant, because an edge follows the edges that created its sources. */
    static Descendants findDescendants(LineageState state, Filter filter) {
        Set<String> interactionIds = new HashSet<>(filter.getInteractionIdsList());
        Set<String> ofCallIds = PackedEdges.findSuccessors(state, filter.getCallIdsList(), List.of());
        ofCallIds.addAll(filter.getCallIdsList());
        Set<String> ofInteractionIds = PackedEdges.findSuccessors(state, List.of(), filter.getInteractionIdsList());
        for (Edge edge : state.getEdgesList()) {
            if (!Collections.disjoint(ofCallIds, edge.getSourceCallIdsList())) {
                ofCallIds.addAll(edge.getTargetCallIdsList());
            }
            if (!Collections.disjoint(interactionIds, edge.getSourceInteractionIdsList())
                    || !Collections.disjoint(ofInteractionIds, edge.getSourceCallIdsList())) {
                ofInteractionIds.addAll(edge.getTargetCallIdsList());
            }
        }
        return new Descendants(ofCallIds, ofInteractionIds);
    }

    void applyEvent(EventHeader event) {
        if (event.isEnd()) {
            liveTargetKeys.remove(event.getCallKey());
        } else if (event.isJoin() || event.isSplit()) {
            var edge = Edge.newBuilder();
            for (WireRelatedCall source : event.readSources()) {
                edge.addSourceCallIds(source.getCallId()).addSourceInteractionIds(source.getInteractionId());
                liveTargetKeys.remove(source.getCallKey());
            }
            for (WireRelatedCall target : event.readTargets()) {
                edge.addTargetCallIds(target.getCallId());
                liveTargetKeys.add(target.getCallKey());
            }
            edges.add(edge.build());
        }
    }

    LineageState captureEdges() {
        return packedEdges.toBuilder().addAllEdges(edges).build();
    }

    /** Returns the first record of the segment at {@code firstOffset}, with only the edges that lead to a live call. */
    Checkpoint createCheckpoint(long firstOffset) {
        List<String> liveTargetCallIds = liveTargetKeys
                .longStream()
                .sorted()
                .mapToObj(CallKeys::toCallId)
                .toList();
        return Checkpoint.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setFirstOffset(firstOffset)
                .setLineage(PackedEdges.packRequiredEdges(captureEdges(), liveTargetCallIds)
                        .addAllLiveTargetCallIds(liveTargetCallIds))
                .build();
    }
}
